package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.mirror.DiskRegistry;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.LogPosition;
import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.query.CompletenessRequirement;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.query.result.Completeness;
import com.caravel.adrollup.query.result.SnapshotWatermarks;
import com.caravel.adrollup.query.session.SessionErrors;
import com.caravel.adrollup.query.settings.QuerySettings;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.WorkerPool;
import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Decides whether periods are closed and reconciled, and starts their reconciliation if necessary.
 * Thread-safe; methods block.
 */
public final class StatementGate {
  public static final String NOT_RECONCILED = "not_reconciled";

  /**
   * The time for which a statement, and a run that it starts, wait for a node that answers nothing.
   */
  static final long NODE_TIMEOUT_MS = 1_000;

  /** The time after which a statement lists a site as cut off. */
  static final long SITE_TIMEOUT_MS = 5_000;

  private static final int QUORUM = 2;
  private static final long RETRY_AFTER_MS = 1_000;
  private static final long WATERMARK_POLL_INTERVAL_MS = 50;

  private final NodeEnvironment environment;
  private final Reconciler reconciler;
  private final QueryService queries;
  private final DiskRegistry disks;
  private final ReplicaPoller poller;
  private final SourceAudit sourceAudit;
  private final SnapshotOperation<SnapshotCheck, Boolean> checkOperation;
  private final SnapshotOperation<SnapshotRecount, SnapshotRecount.Result> recountOperation;

  public StatementGate(
      NodeEnvironment environment,
      Reconciler reconciler,
      QueryService queries,
      DiskRegistry disks) {
    this.disks = disks;
    this.environment = environment;
    this.reconciler = reconciler;
    this.queries = queries;
    poller = new ReplicaPoller(environment, reconciler.getFailureDetector());
    sourceAudit = new SourceAudit(environment, reconciler, this);
    EventLoop loop = environment.loop();
    checkOperation =
        new SnapshotOperation<>(
            "check_reconciled",
            SnapshotCheck.class,
            Boolean.class,
            loop,
            task ->
                loop.haltOnFailure(loop.offload(WorkerPool.DISK, Executors.callable(task, true))),
            (check, snapshot) -> {
              SnapshotCheck.checkNode(environment.nodeName(), check.nodes());
              reconciler.checkExpiredDays(check.range(), check.expiredDayNodes());
              return check.checkSnapshot(snapshot, reconciler.getVerifiedContents());
            });
    queries.registerOperation(checkOperation);
    recountOperation = reconciler.createRecountOperation();
    queries.registerOperation(recountOperation);
  }

  /**
   * Waits for the events that the reachable sites have acknowledged, and opens a view of ranges.
   *
   * @param billed what the preceding statement has read, which a restored shard can lack
   * @throws ServiceException UNAVAILABLE unless ranges are closed; two replicas of each shard have
   *     verified them or can recount their changes; and, unless they must be recounted, all
   *     readable log batches behind them are audited
   */
  public ReconciledView openView(List<TimeRange> ranges, ReadPosition billed)
      throws IOException, InterruptedException {
    TimeRange span =
        new TimeRange(
            ranges.stream().mapToLong(TimeRange::fromMs).min().orElseThrow(),
            ranges.stream().mapToLong(TimeRange::toMs).max().orElseThrow());
    long requestTimeMs = environment.clock().getWallTimeMs();
    Topology topology = environment.topology();
    SiteLogs.Position position = fetchPosition();
    List<SiteGroup> cutOffGroups = position.cutOffGroups();
    SnapshotWatermarks watermarks = awaitPosition(topology, position);
    Completeness.compute(topology, topology, List.of(watermarks), requestTimeMs, span.toMs())
        .checkRequirement(new CompletenessRequirement(false, true, null), span.toMs());
    CompletenessRequirement requirement =
        new CompletenessRequirement(false, false, null, LogPosition.of(position.batches()));

    Map<String, ReconcileProtocol.CheckResponse> responsesByNode =
        pollReplicas(topology, List.of(span));
    checkBilledBatches(topology, billed, cutOffGroups, responsesByNode);
    // A replica that lacks new rows has no changed hour, so it still counts as verified.
    boolean haveEqualRows =
        topology.getActiveShards().stream()
            .allMatch(shard -> haveEqualDigests(shard, responsesByNode));
    List<String> unverifiedNodes =
        responsesByNode.entrySet().stream()
            .filter(entry -> !entry.getValue().verified())
            .map(Map.Entry::getKey)
            .sorted()
            .toList();
    // Like a stopped replica, one that has yet to verify span, as on a new disk, is not read.

    if (!retainQuorum(topology, responsesByNode, ReconcileProtocol.CheckResponse::verified)
        && !retainQuorum(
            topology, responsesByNode, response -> response.verified() || response.recountable())) {
      throw startReconciliation(span);
    }
    unverifiedNodes.stream()
        .filter(name -> !responsesByNode.containsKey(name))
        .forEach(name -> requestVerification(name, span));
    omitUnauditedReplicas(topology, responsesByNode);
    Coverage minPosition =
        position.batches().union(selectCutOff(topology, billed.common(), cutOffGroups));
    Collection<ReconcileProtocol.CheckResponse> responses = responsesByNode.values();
    ViewScope scope =
        new ViewScope(
            topology,
            span,
            cutOffGroups,
            minPosition,
            watermarks.watermarkMsByGroup(),
            responsesByNode);
    return new ReconciledView(
        haveEqualRows && responses.stream().allMatch(ReconcileProtocol.CheckResponse::verified)
            ? createVerifiedReader(scope)
            : new RecountingReader(
                this,
                sourceAudit,
                queries,
                recountOperation,
                new ReplicaClient(environment, reconciler.getFailureDetector(), NODE_TIMEOUT_MS),
                scope),
        listSites(cutOffGroups),
        requirement,
        watermarks.watermarkMsByGroup());
  }

  private VerifiedReader createVerifiedReader(ViewScope scope)
      throws IOException, InterruptedException {
    ReconciledView.Sources sources = sourceAudit.auditSums(scope, scope.getBatchesByNode());
    if (sources == null) {
      throw startReconciliation(scope.range());
    }
    return new VerifiedReader(queries, checkOperation, scope, sources);
  }

  SiteLogs.Position fetchPosition() throws IOException, InterruptedException {
    return new SiteLogs(environment, reconciler.getFailureDetector(), SITE_TIMEOUT_MS)
        .fetchPosition(disks);
  }

  public QueryService getQueryService() {
    return queries;
  }

  public static ServiceException createError(String reason) {
    return ServiceException.unavailable(
        NOT_RECONCILED, "The period is not reconciled: " + reason, RETRY_AFTER_MS);
  }

  /**
   * Blocks until query completes. If all replicas of a shard refuse it, the error is {@code
   * not_reconciled}.
   */
  public static <T> T awaitQuery(CompletableFuture<T> query) throws InterruptedException {
    try {
      return Futures.await(query);
    } catch (ServiceException e) {
      throw e.getCategory() == ErrorCategory.UNAVAILABLE && SessionErrors.isTransient(e)
          ? createError(e.getDetail())
          : e;
    }
  }

  /**
   * Removes the responses that do not meet condition, if that leaves two replicas of every shard
   * whose expired days are verified. Returns whether it does.
   */
  private static boolean retainQuorum(
      Topology topology,
      Map<String, ReconcileProtocol.CheckResponse> responsesByNode,
      Predicate<ReconcileProtocol.CheckResponse> condition) {
    if (!topology.getActiveShards().stream()
        .allMatch(shard -> hasQuorum(shard, responsesByNode, condition))) {
      return false;
    }
    responsesByNode.values().removeIf(condition.negate());
    return true;
  }

  private static boolean haveEqualDigests(
      Shard shard, Map<String, ReconcileProtocol.CheckResponse> responsesByNode) {
    return shard.replicas().stream()
            .flatMap(name -> Stream.ofNullable(responsesByNode.get(name)))
            .mapToLong(ReconcileProtocol.CheckResponse::digest)
            .distinct()
            .count()
        <= 1;
  }

  private static boolean hasQuorum(
      Shard shard,
      Map<String, ReconcileProtocol.CheckResponse> responsesByNode,
      Predicate<ReconcileProtocol.CheckResponse> condition) {
    return shard.replicas().stream()
            .flatMap(name -> Stream.ofNullable(responsesByNode.get(name)))
            .filter(condition.and(ReconcileProtocol.CheckResponse::expiredDaysVerified))
            .count()
        >= QUORUM;
  }

  /** A replica's latest pass can have read batches that no statement needs from its peers. */
  private void omitUnauditedReplicas(
      Topology topology, Map<String, ReconcileProtocol.CheckResponse> responsesByNode)
      throws IOException {
    AuditProgress progress = reconciler.readLocalAuditProgress();
    Predicate<ReconcileProtocol.CheckResponse> isAudited =
        response -> progress.selectPending(response.sourceBatches(), topology).isEmpty();
    // A recount reads later batches in any case.
    if (responsesByNode.values().stream().allMatch(ReconcileProtocol.CheckResponse::verified)) {
      var _ = retainQuorum(topology, responsesByNode, isAudited);
    }
  }

  /** Does not block. */
  void requestVerification(String nodeName, TimeRange range) {
    var _ =
        environment
            .rpc()
            .call(
                nodeName,
                Lane.CONTROL,
                ReconcileProtocol.VERIFY,
                Message.of(range),
                ReconcileProtocol.TIMEOUT_MS);
  }

  static void checkQuorum(Shard shard, Predicate<String> isAvailable) {
    List<String> unavailable = shard.replicas().stream().filter(isAvailable.negate()).toList();
    if (shard.replicas().size() - unavailable.size() < QUORUM) {
      throw createError(
          "the replicas %s of shard=%d are unavailable".formatted(unavailable, shard.id()));
    }
  }

  /**
   * Returns the watermarks once two replicas of every shard contain position, and have a watermark
   * of each group that is not cut off.
   */
  private SnapshotWatermarks awaitPosition(Topology topology, SiteLogs.Position position)
      throws InterruptedException {
    long deadlineMs =
        environment.clock().getMonotonicMs()
            + environment.settings().getMillis(QuerySettings.WATERMARK_WAIT);
    while (true) {
      Map<String, ReconcileProtocol.CheckResponse> responses = pollReplicas(topology, List.of());
      SnapshotWatermarks watermarks = computeWatermarks(topology, responses);
      Coverage missing = Coverage.EMPTY;
      for (Shard shard : topology.getActiveShards()) {
        missing =
            missing.union(
                shard.replicas().stream()
                    .flatMap(name -> Stream.ofNullable(responses.get(name)))
                    .map(response -> position.batches().difference(response.coverage()))
                    .sorted(Comparator.comparingLong(Coverage::getBatchCount))
                    .toList()
                    .get(QUORUM - 1));
      }
      boolean hasWatermarks =
          topology.getReportedGroups().stream()
              .filter(group -> !position.cutOffGroups().contains(group))
              .allMatch(
                  group -> watermarks.getWatermarkMs(group) != SnapshotWatermarks.NO_WATERMARK);
      boolean hasExpired = environment.clock().getMonotonicMs() >= deadlineMs;
      if (missing.isEmpty() && (hasWatermarks || hasExpired)) {
        return watermarks;
      } else if (hasExpired) {
        throw Completeness.createPositionError(missing);
      }
      environment.threads().sleep(WATERMARK_POLL_INTERVAL_MS);
    }
  }

  /**
   * Throws if a replica lacks billed batches of cutOffGroups, because a statement would refund
   * their events. The log position includes those of the other groups.
   */
  private static void checkBilledBatches(
      Topology topology,
      ReadPosition billed,
      List<SiteGroup> cutOffGroups,
      Map<String, ReconcileProtocol.CheckResponse> responsesByNode) {
    for (Shard shard : topology.getActiveShards()) {
      Coverage required = selectCutOff(topology, billed.getBatches(shard), cutOffGroups);
      for (String nodeName : shard.replicas()) {
        ReconcileProtocol.CheckResponse response = responsesByNode.get(nodeName);
        if (response != null && !response.coverage().containsAll(required)) {
          throw ServiceException.unavailable(
              Completeness.WATERMARK_NOT_REACHED,
              "node=%s lacks the batches %s, which an earlier statement has read. Reconnect their site, or declare it lost"
                  .formatted(nodeName, required.difference(response.coverage())),
              RETRY_AFTER_MS);
        }
      }
    }
  }

  private static Coverage selectCutOff(
      Topology topology, Coverage batches, List<SiteGroup> cutOffGroups) {
    return cutOffGroups.stream()
        .map(group -> batches.filterByGroup(group.name()))
        .reduce(Coverage.EMPTY, Coverage::union)
        .difference(topology.getLostCoverage());
  }

  /** Returns, for each group, the watermark that two replicas of every shard have reached. */
  private static SnapshotWatermarks computeWatermarks(
      Topology topology, Map<String, ReconcileProtocol.CheckResponse> responses) {
    Map<String, Long> watermarkMsByGroup = new HashMap<>();
    for (SiteGroup group : topology.getReportedGroups()) {
      for (Shard shard : topology.getActiveShards()) {
        long[] watermarksMs =
            shard.replicas().stream()
                .flatMap(name -> Stream.ofNullable(responses.get(name)))
                .mapToLong(response -> response.watermarks().getWatermarkMs(group))
                .sorted()
                .toArray();
        watermarkMsByGroup.merge(
            group.name(), watermarksMs[watermarksMs.length - QUORUM], Math::min);
      }
    }
    watermarkMsByGroup
        .values()
        .removeIf(watermarkMs -> watermarkMs == SnapshotWatermarks.NO_WATERMARK);
    // Each replica has judged its watermarks by its own clock. This node's may be slow.
    return new SnapshotWatermarks(
        responses.values().stream()
            .mapToLong(response -> response.watermarks().pinnedAtMs())
            .max()
            .orElseThrow(),
        watermarkMsByGroup);
  }

  /** See {@link ReplicaPoller#pollReplicas}. */
  Map<String, ReconcileProtocol.CheckResponse> pollReplicas(
      Topology topology, List<TimeRange> ranges) throws InterruptedException {
    return poller.pollReplicas(topology, ranges);
  }

  /**
   * Starts a run unless a node that answers is coordinating one, and returns the error for the
   * client.
   */
  ServiceException startReconciliation(TimeRange range) throws IOException, InterruptedException {
    Set<String> liveNodes = pollReplicas(environment.topology(), List.of()).keySet();
    List<RunStatus> runs = reconciler.listRuns();
    for (RunStatus run : runs) {
      if (run.finishedAt() == null && liveNodes.contains(run.coordinator())) {
        return createError(
            "a run has audited %,d log events and is %.0f%% complete"
                .formatted(run.logEventCount(), 100 * run.progress()));
      }
    }
    reconciler.startRun(range, RunKind.STATEMENT);
    return createError(
        "a run has been started"
            + (runs.isEmpty() || runs.getFirst().errors().isEmpty()
                ? ""
                : "; the last one failed: " + runs.getFirst().errors().getFirst()));
  }

  private static List<String> listSites(List<SiteGroup> groups) {
    return groups.stream().map(SiteGroup::site).distinct().toList();
  }
}
