package com.caravel.adrollup.testing.simulation.billing;

import com.caravel.adrollup.backup.BackupService;
import com.caravel.adrollup.backup.ClusterStorage;
import com.caravel.adrollup.backup.DocumentCopies;
import com.caravel.adrollup.billing.BillingServices;
import com.caravel.adrollup.billing.DeletionMonitor;
import com.caravel.adrollup.billing.StatementRequest;
import com.caravel.adrollup.control.TopologyService;
import com.caravel.adrollup.export.raw.RawEventService;
import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.metadata.catalog.AdvertiserCatalog;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.query.RequestValue;
import com.caravel.adrollup.model.topology.AutomaticSuccessors;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.reconcile.SnapshotOperation;
import com.caravel.adrollup.testing.simulation.cluster.CentralProcess;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedNode;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.ObjectStorage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** The billing, reconciliation and backups of one process of a central node. */
record BillingProcess(
    NodeEnvironment environment,
    TopologyService topologyService,
    DocumentStore documents,
    BillingServices billing,
    BackupService backups,
    DeletionMonitor deletionMonitor,
    ObjectStorage storage) {

  /** A request's handler. */
  interface Request<T> {
    T execute(BillingProcess process) throws IOException, InterruptedException;
  }

  static BillingProcess start(SimulatedNode node, ObjectStorage storage) throws IOException {
    NodeEnvironment environment = Objects.requireNonNull(node.getEnvironment());
    CentralProcess central = Objects.requireNonNull(node.getCentral());
    TopologyService topologyService = Objects.requireNonNull(node.getTopologyService());
    DocumentStore documents =
        new DocumentStore(environment, Objects.requireNonNull(node.getMetadataLog()));
    BillingServices billing =
        BillingServices.startServices(
            central.getReplica(),
            central.getMirror().getDiskRegistry(),
            central.getQueryService(),
            topologyService,
            documents,
            new AdvertiserCatalog(documents, environment.clock()),
            new RawEventService(environment.loop(), central.getQueryService())::countConflicts);
    BackupService backups =
        new BackupService(environment, central.getReplica(), documents, _ -> storage);
    backups.start();
    DeletionMonitor deletionMonitor =
        new DeletionMonitor(
            topologyService,
            billing.openVoids(),
            () -> uploadDocuments(environment, documents, storage));
    return new BillingProcess(
        environment, topologyService, documents, billing, backups, deletionMonitor, storage);
  }

  /**
   * Runs request on a new thread of this process. The result never completes if the process ends.
   */
  <T> CompletableFuture<T> sendRequest(Request<T> request) {
    return SnapshotOperation.runTask(
        environment.loop(),
        task -> environment.threads().startThread("request", task),
        () -> request.execute(this));
  }

  /** Works like {@code POST /v1/statements}, and returns the id. */
  String createStatement(Map<String, Object> body) throws IOException, InterruptedException {
    String id = billing.statements().createStatement(new StatementRequest(parseBody(body)));
    uploadDocuments(environment, documents, storage);
    return id;
  }

  /** Works like {@code POST /v1/open-voids}, and returns false for days that are expiring. */
  boolean addVoid(Map<String, Object> body) throws IOException, InterruptedException {
    try {
      var _ = billing.openVoids().addVoid(parseBody(body));
    } catch (ServiceException e) {
      if (e.getCode().equals("data_expired")) {
        return false;
      }
      throw e;
    }
    uploadDocuments(environment, documents, storage);
    return true;
  }

  /** Works like {@code PUT /v1/topology/lease}. Simulated nodes verify no signature. */
  void renewLease(Topology topology) throws IOException, InterruptedException {
    int successorCount = AutomaticSuccessors.listSuccessors(topology).size();
    if (successorCount > 0) {
      deletionMonitor.renewLease(topology, Collections.nCopies(successorCount, ""));
    }
  }

  private static RequestValue parseBody(Map<String, Object> body) {
    return RequestValue.parseTrustedBody(ByteBuffer.wrap(Json.toBytes(body)));
  }

  private static void uploadDocuments(
      NodeEnvironment environment, DocumentStore documents, ObjectStorage storage)
      throws InterruptedException {
    DocumentCopies.uploadDocuments(
        environment,
        new ClusterStorage(environment.topology(), _ -> storage),
        documents,
        "The change");
  }
}
