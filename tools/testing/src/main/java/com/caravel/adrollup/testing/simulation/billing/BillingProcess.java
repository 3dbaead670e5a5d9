package com.caravel.adrollup.testing.simulation.billing;

import com.caravel.adrollup.backup.BackupService;
import com.caravel.adrollup.backup.ClusterStorage;
import com.caravel.adrollup.backup.DocumentCopies;
import com.caravel.adrollup.billing.BillingServices;
import com.caravel.adrollup.billing.StatementRequest;
import com.caravel.adrollup.control.TopologyService;
import com.caravel.adrollup.export.raw.RawEventService;
import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.metadata.catalog.AdvertiserCatalog;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.query.RequestValue;
import com.caravel.adrollup.reconcile.SnapshotOperation;
import com.caravel.adrollup.testing.simulation.cluster.CentralProcess;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedNode;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.ObjectStorage;
import java.io.IOException;
import java.nio.ByteBuffer;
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
    return new BillingProcess(environment, topologyService, documents, billing, backups, storage);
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
    String id =
        billing
            .statements()
            .createStatement(
                new StatementRequest(
                    RequestValue.parseTrustedBody(ByteBuffer.wrap(Json.toBytes(body)))));
    DocumentCopies.uploadDocuments(
        environment,
        new ClusterStorage(environment.topology(), _ -> storage),
        documents,
        "The statement");
    return id;
  }
}
