package com.caravel.adrollup.metadata;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The metadata log on one central node; see the package's description. Thread-safe. */
public final class MetadataLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(MetadataLog.class);

  /** How long a request is repeated while there is no quorum, as during a voter's restart. */
  private static final long RETRY_PERIOD_MS = 3_000;

  private static final long STARTUP_INTERVAL_MS = 100;
  private static final long MAINTENANCE_INTERVAL_MS = 1_000;
  private static final long ANTI_ENTROPY_INTERVAL_MS = 5_000;
  private static final long SCRUB_INTERVAL_MS = 60_000;

  /** Bounds the wait for a voter that answers but cannot vote, as on a full disk. */
  private static final long MAX_JOIN_TIME_MS = 10_000;

  /** The same for a suspended voter, while which no other voter may stop. */
  private static final long MAX_REINSTATEMENT_TIME_MS = 60_000;

  /**
   * What this node knows of the log.
   *
   * @param entryNumber that of its newest entry, counted from the last takeover
   * @param canVote whether this node is a voter, and has reached the others since it started
   * @param awaitedImports the nodes that have yet to import their documents, until enough have
   */
  public record Status(
      long entryNumber,
      List<String> voters,
      boolean canVote,
      List<String> awaitedImports,
      int segmentCount,
      long sizeBytes) {}

  private final NodeEnvironment environment;
  private final Runnable readGuard;
  private final LocalDocuments localDocuments;
  private final SegmentStore segments;
  private final MetadataReplica replica;
  private final Acceptor acceptor;
  private final MetadataClient client;
  private final CacheUpdater cache;
  private final VoterMonitor voterMonitor;
  private volatile long caughtUpTimeMs = Long.MAX_VALUE;
  private volatile boolean joined;

  /**
   * Opens the log on disk, and serves it to peers. Blocks.
   *
   * @param readGuard throws while this node may lack a confirmed document that is outside the log
   */
  public MetadataLog(NodeEnvironment environment, Runnable readGuard) throws IOException {
    this.environment = environment;
    this.readGuard = readGuard;
    localDocuments = new LocalDocuments(environment.disk());
    segments = new SegmentStore(environment);
    replica = new MetadataReplica(environment, segments);
    acceptor = new Acceptor(environment, replica, segments, this::hasUnimportedDocuments);
    client = new MetadataClient(environment, replica, segments);
    var _ = new Proposer(environment, replica, segments, acceptor, client);
    cache = new CacheUpdater(environment, replica, segments, this::hasUnimportedDocuments);
    voterMonitor = new VoterMonitor(environment, replica, client);
  }

  /** Starts the catch-up and the maintenance. */
  public void start() {
    var importer =
        new DocumentImporter(
            environment, replica, segments.getFiles(), localDocuments, client, readGuard);
    var compactor = new Compactor(environment, replica, segments, client);
    LongSupplier maintenanceIntervalMs =
        () -> hasJoined() ? MAINTENANCE_INTERVAL_MS : STARTUP_INTERVAL_MS;
    startTask(
        maintenanceIntervalMs,
        () -> {
          acceptor.mergeMissingStates();
          replica.deleteUnusedSegments();
          return CompletableFuture.allOf();
        });
    startTask(
        () -> isCaughtUp() ? ANTI_ENTROPY_INTERVAL_MS : STARTUP_INTERVAL_MS,
        () -> isCaughtUp() ? cache.runAntiEntropy() : catchUp());
    startTask(maintenanceIntervalMs, voterMonitor::checkVoters);
    startTask(
        maintenanceIntervalMs,
        () -> cache.hasPolledCluster() ? importer.importDocuments() : CompletableFuture.allOf());
    startTask(() -> MAINTENANCE_INTERVAL_MS, compactor::compactSegments);
    startTask(() -> SCRUB_INTERVAL_MS, cache::scrubNextSegment);
  }

  /** Returns whether this node has copied the reachable nodes' documents since it started. */
  public boolean isCaughtUp() {
    return cache.isCaughtUp();
  }

  /** Returns whether a rolling restart may continue with the next node. */
  public boolean hasJoined() {
    long timeoutMs = voterMonitor.isSuspended() ? MAX_REINSTATEMENT_TIME_MS : MAX_JOIN_TIME_MS;
    long sinceMs = caughtUpTimeMs;
    if (voterMonitor.hasJoined()
        || (sinceMs != Long.MAX_VALUE
            && environment.clock().getMonotonicMs() - sinceMs > timeoutMs)) {
      joined = true;
    }
    return joined;
  }

  public Status getStatus() {
    LogHead head = replica.getHead();
    Topology topology = environment.topology();
    return new Status(
        head.index() - LogHead.createInitial(topology).index(),
        head.selectVoters(topology),
        acceptor.canVote(head.selectVoters(topology)),
        MetadataProtocol.listEstablishedNodes(topology).stream()
            .filter(name -> !head.hasImported(name))
            .toList(),
        head.segments().size(),
        SegmentId.sumSizes(head.segments()));
  }

  /**
   * Makes candidate the successor of the current topology, unless another one is. The result
   * completes once this node has a topology of that version or a later one, and fails with {@code
   * documents_unavailable} if the outcome is open.
   *
   * @return whether this call has published candidate
   */
  public CompletableFuture<Boolean> publishTopology(Topology candidate) {
    return runWithRetries(
        () ->
            environment.topology().version() >= candidate.version()
                ? CompletableFuture.completedFuture(false)
                : prepareCandidates(candidate)
                    .thenCompose(_ -> client.submitChange(new Change.PublishTopology(candidate)))
                    .thenApply(
                        applied -> {
                          if (!applied && environment.topology().version() < candidate.version()) {
                            throw MetadataProtocol.createUnavailableError(
                                "version=%d conflicts with a pending change, or removes one of voters=%s"
                                    .formatted(candidate.version(), getStatus().voters()));
                          }
                          return applied;
                        }));
  }

  /** Returns every document that was committed before this call. */
  CompletableFuture<MetadataReplica.View> readCommitted() {
    return runWithRetries(
        () ->
            client
                .readCommitted()
                .thenApply(
                    view -> {
                      if (!view.head().migrated()) {
                        throw MetadataProtocol.createUnavailableError(
                            "nodes=%s have yet to import their documents into the metadata log"
                                .formatted(getStatus().awaitedImports()));
                      }
                      return view;
                    }));
  }

  /** Returns false if the write conflicts; see {@link Change.Write}. */
  CompletableFuture<Boolean> writeRevisions(
      long baseIndex, List<String> readSubjects, List<Revision> revisions) {
    return runWithRetries(
        () ->
            client
                .prepareWrite(baseIndex, readSubjects, revisions)
                .thenCompose(client::submitChange));
  }

  /** Makes one attempt to commit revision, whatever the log has. */
  CompletableFuture<Boolean> offerRevision(Revision revision) {
    return runOnLoop(
        () ->
            client.prepareWrite(0, List.of(), List.of(revision)).thenCompose(client::submitChange));
  }

  /** See {@link CacheUpdater#refreshCache}. */
  CompletableFuture<?> refreshCache() {
    return runOnLoop(() -> cache.refreshCache().thenApply(_ -> true));
  }

  /** Sends this node's head to all responsive nodes, and returns whether a majority has it. */
  CompletableFuture<Boolean> distributeHead() {
    return runOnLoop(
        () -> {
          List<String> established = MetadataProtocol.listEstablishedNodes(environment.topology());
          return cache
              .distributeHead(MetadataProtocol.listCentralNodes(environment.topology()), 0)
              .thenApply(
                  holders ->
                      established.stream().filter(holders::contains).count()
                          > established.size() / 2);
        });
  }

  CompletableFuture<?> repairSegment(SegmentId id) {
    return runOnLoop(() -> cache.repairSegment(id).thenApply(_ -> true));
  }

  MetadataReplica.View getView() {
    return replica.getView();
  }

  SegmentFiles getSegmentFiles() {
    return segments.getFiles();
  }

  LocalDocuments getLocalDocuments() {
    return localDocuments;
  }

  Runnable getReadGuard() {
    return readGuard;
  }

  /** Nodes without any head would start a second log once candidate makes them its candidates. */
  private CompletableFuture<?> prepareCandidates(Topology candidate) {
    List<String> candidates = LogHead.listCandidates(candidate);
    if (candidates.equals(LogHead.listCandidates(environment.topology()))) {
      return CompletableFuture.allOf();
    }
    return client
        .readCommitted()
        .thenCompose(_ -> cache.distributeHead(candidates, LogHead.QUORUM_SIZE))
        .thenAccept(
            holders -> {
              if (holders.size() < LogHead.QUORUM_SIZE) {
                throw MetadataProtocol.createUnavailableError(
                    "Of the future voters=%s, only %s have the metadata log"
                        .formatted(candidates, holders));
              }
            });
  }

  private CompletableFuture<?> catchUp() {
    return cache
        .refreshCache()
        .thenRun(() -> caughtUpTimeMs = environment.clock().getMonotonicMs());
  }

  private boolean hasUnimportedDocuments() {
    return !replica.getView().unimported().getSegments().isEmpty()
        || localDocuments.hasOtherName(environment.nodeName());
  }

  private <T> CompletableFuture<T> runWithRetries(Callable<CompletableFuture<T>> operation) {
    return runOnLoop(() -> client.runWithRetries(RETRY_PERIOD_MS, operation));
  }

  private <T> CompletableFuture<T> runOnLoop(Supplier<CompletableFuture<T>> operation) {
    return Futures.composeOn(environment.loop(), operation);
  }

  /** Runs task on the loop now, and again intervalMs after each of its results. */
  private void startTask(LongSupplier intervalMs, Supplier<CompletableFuture<?>> task) {
    var _ =
        runOnLoop(() -> task.get().thenApply(_ -> true))
            .whenComplete(
                (_, failure) -> {
                  Throwable cause = failure == null ? null : Futures.unwrap(failure);
                  if (cause instanceof ServiceException || cause instanceof TimeoutException) {
                    LOGGER.debug("A task of the metadata log failed, and will be repeated", cause);
                  } else if (cause != null) {
                    LOGGER.warn("A task of the metadata log failed, and will be repeated", cause);
                  }
                  environment
                      .loop()
                      .schedule(intervalMs.getAsLong(), () -> startTask(intervalMs, task));
                });
  }
}
