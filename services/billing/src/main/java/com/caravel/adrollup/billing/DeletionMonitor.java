package com.caravel.adrollup.billing;

import com.caravel.adrollup.control.TopologyService;
import com.caravel.adrollup.metadata.DocumentId;
import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.settings.RetentionState;
import com.caravel.adrollup.model.topology.AutomaticSuccessors;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.reconcile.OpenVoids;
import com.caravel.adrollup.reconcile.VersionedDocuments;
import com.caravel.adrollup.transport.Access;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.Endpoint;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a purge or an expiry without its command. After an expiry it trims the open voids, and it
 * releases a fence whose lease no command renews. Thread-safe; methods block.
 *
 * <p>Only the operator can sign a topology, so a command stores the signatures of a version's
 * {@link AutomaticSuccessors} before it publishes that version. They are in the metadata log, where
 * no site node sees them. The log still decides between such a successor and any other, so an early
 * release only makes a running command publish its fence again.
 */
public final class DeletionMonitor implements AutoCloseable {
  /** Exceeds the time for which a command waits for an unresponsive node. */
  public static final long LEASE_MS = 60_000;

  private static final Logger LOGGER = LoggerFactory.getLogger(DeletionMonitor.class);

  /** A document has the signature of the successor of the topology whose digest is its name. */
  private static final String DOCUMENT_KIND = "successor";

  private static final int FORMAT_VERSION = 1;
  private static final long POLL_INTERVAL_MS = 500;
  private static final long RENEWAL_TIMEOUT_MS = 5_000;

  /** The delay between the first shard's replicas, and after a failure. */
  private static final long RETRY_DELAY_MS = 3_000;

  private static final Endpoint<Empty, Empty> RENEW_LEASE =
      new Endpoint<>("billing.renew_lease", Empty.class, Empty.class, Access.CENTRAL);

  private record Document(int formatVersion, String signature) {}

  /** Copies the changed documents to where a restore finds them. */
  public interface DocumentUploader {
    void uploadDocuments() throws InterruptedException;
  }

  private final NodeEnvironment environment;
  private final TopologyService topologyService;
  private final OpenVoids openVoids;
  private final DocumentStore documents;
  private final DocumentUploader uploader;
  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();
  private volatile long renewedAtMs;

  /** Starts to monitor the topology. */
  public DeletionMonitor(
      TopologyService topologyService, OpenVoids openVoids, DocumentUploader uploader) {
    this.topologyService = topologyService;
    this.openVoids = openVoids;
    this.uploader = uploader;
    environment = openVoids.environment();
    documents = openVoids.documents();
    environment
        .rpc()
        .register(
            RENEW_LEASE,
            (_, _) -> {
              renewedAtMs = environment.clock().getMonotonicMs();
              return CompletableFuture.completedFuture(Empty.MESSAGE);
            });
    environment.threads().startThread("deletion-monitor", this::runPeriodically);
  }

  /**
   * Stores the signatures of the automatic successors of topology, which may be unpublished, and
   * keeps the current fences for {@link #LEASE_MS}.
   *
   * @throws ServiceException {@code topology_signature_invalid}, or UNAVAILABLE
   */
  public void renewLease(Topology topology, List<String> successorSignatures)
      throws IOException, InterruptedException {
    List<Topology> successors = AutomaticSuccessors.listSuccessors(topology);
    if (successors.size() != successorSignatures.size()) {
      throw ServiceException.invalidRequest(
          "topology_signature_invalid",
          "successor_signatures has %d elements, expected %d"
              .formatted(successorSignatures.size(), successors.size()));
    }
    environment.topologyStore().verifySignature(topology);
    for (String nodeName : listMonitors()) {
      var _ =
          environment
              .rpc()
              .call(nodeName, Lane.CONTROL, RENEW_LEASE, Empty.MESSAGE, RENEWAL_TIMEOUT_MS);
    }
    for (int index = 0; index < successors.size(); index++) {
      String signature = successorSignatures.get(index);
      environment.topologyStore().verifySignature(successors.get(index).withSignature(signature));
      String name = computeName(index == 0 ? topology : successors.get(index - 1));
      if (documents.findStoredRevision(DOCUMENT_KIND, name).isEmpty()) {
        documents.putDocument(
            DOCUMENT_KIND, name, 0, Json.toBytes(new Document(FORMAT_VERSION, signature)));
      }
    }
  }

  @Override
  public void close() {
    closed.complete(true);
  }

  private void runPeriodically() {
    long version = 0;
    long installedAtMs = 0;
    long delayMs = POLL_INTERVAL_MS;
    while (!closed.isDone()) {
      try {
        if (environment.threads().awaitCompletion(closed, delayMs)) {
          return;
        }
        Topology topology = environment.topology();
        if (topology.version() != version) {
          version = topology.version();
          installedAtMs = environment.clock().getMonotonicMs();
        }
        delayMs = RETRY_DELAY_MS;
        advanceDeletion(topology, installedAtMs);
        delayMs = POLL_INTERVAL_MS;
      } catch (Exception e) {
        LOGGER.warn("The purge or expiry of version={} is unfinished: {}", version, e.toString());
      }
    }
  }

  private void advanceDeletion(Topology topology, long installedAtMs)
      throws IOException, InterruptedException {
    RetentionState retention = RetentionState.read(topology.settings());
    int rank = listMonitors().indexOf(environment.nodeName());
    long dueMs =
        retention.hasUntrimmedVoids()
            ? installedAtMs
            : Math.max(installedAtMs, renewedAtMs) + LEASE_MS;
    if (rank < 0 || environment.clock().getMonotonicMs() < dueMs + rank * RETRY_DELAY_MS) {
      return;
    }
    Topology successor = findSignedSuccessor(topology);
    if (successor == null) {
      return;
    } else if (retention.hasUntrimmedVoids()) {
      trimVoids(retention.untrimmedFromMs(), retention.floors().rawMs());
    } else {
      LOGGER.warn(
          "No command has renewed the fence of version={} for {} ms, so sites accept its events again",
          topology.version(),
          LEASE_MS);
    }
    var _ = Futures.await(topologyService.publishTopology(successor, /* skipVote= */ false));
  }

  private @Nullable Topology findSignedSuccessor(Topology topology)
      throws IOException, InterruptedException {
    List<Topology> successors = AutomaticSuccessors.listSuccessors(topology);
    byte[] content =
        successors.isEmpty() ? null : documents.getDocument(DOCUMENT_KIND, computeName(topology));
    return content == null
        ? null
        : successors
            .getFirst()
            .withSignature(
                VersionedDocuments.parseDocument(content, FORMAT_VERSION, Document.class)
                    .signature());
  }

  /**
   * A statement could not check the expired days, and the expiry has shown that those from
   * checkedFromMs on hold no selected event.
   */
  private void trimVoids(long checkedFromMs, long floorMs)
      throws IOException, InterruptedException {
    for (OpenVoids.OpenVoid openVoid : openVoids.listVoids()) {
      long fromMs = openVoid.parseRange().fromMs();
      // No event has a negative time.
      if (checkedFromMs <= Math.max(0, fromMs) && fromMs < floorMs) {
        var _ = openVoids.trimVoid(openVoid.id(), floorMs);
      }
    }
    if (!documents.listLocalDocuments(OpenVoids.DOCUMENT_KIND).isEmpty()) {
      // An earlier attempt may have trimmed a void and then failed.
      uploader.uploadDocuments();
    }
  }

  private List<String> listMonitors() {
    return environment.topology().getActiveShards().getFirst().replicas();
  }

  /** Omits the signature, which differs each time that a command signs one version. */
  private static String computeName(Topology topology) {
    return DocumentId.computeDigest(Json.toBytes(topology.withSignature("")));
  }
}
