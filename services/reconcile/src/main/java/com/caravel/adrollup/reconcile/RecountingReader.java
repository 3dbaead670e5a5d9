package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.query.admission.AdmissionErrors;
import com.caravel.adrollup.query.coordinator.QueryKind;
import com.caravel.adrollup.query.result.Report;
import com.caravel.adrollup.query.session.ShardRequest;
import com.caravel.adrollup.query.settings.QuerySettings;
import com.caravel.adrollup.transport.Clock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a period that has changed since its last pass. A backfill can change it again before every
 * pass ends, so the checks of a run are applied to the snapshots that the queries read instead: the
 * recount before each query, and the comparisons with the peers and the logs after the last one.
 *
 * <p>Queries that do not fit in {@code query_timeout} run as background queries instead. Those can
 * wait for a paused replica, so they are not the first choice.
 */
final class RecountingReader implements ReconciledView.Reader {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecountingReader.class);

  /** Measured on one thread. A recount may take a quarter of query_timeout. */
  private static final long RECOUNT_NANOS_PER_ROW = 155;

  private static final long AUDIT_TIMEOUT_MS = 40_000;

  private record ReplicaPair(String node, String peer, Set<Long> hourStartsMs) {}

  private enum Comparison {
    EQUAL,
    DIFFERENT,
    UNAVAILABLE
  }

  private final StatementGate gate;
  private final SourceAudit audit;
  private final QueryService queries;
  private final SnapshotOperation<SnapshotRecount, SnapshotRecount.Result> operation;
  private final ReplicaClient client;
  private final ViewScope scope;
  private final Queue<SnapshotRecount.Snapshot> snapshots = new ConcurrentLinkedQueue<>();
  private volatile boolean usesBackgroundQueries;

  RecountingReader(
      StatementGate gate,
      SourceAudit audit,
      QueryService queries,
      SnapshotOperation<SnapshotRecount, SnapshotRecount.Result> operation,
      ReplicaClient client,
      ViewScope scope) {
    this.gate = gate;
    this.audit = audit;
    this.queries = queries;
    this.operation = operation;
    this.client = client;
    this.scope = scope;
    long maxRowCount =
        client.environment().settings().get(QuerySettings.QUERY_TIMEOUT).toNanos()
            / 4
            / RECOUNT_NANOS_PER_ROW;
    usesBackgroundQueries =
        scope.responsesByNode().values().stream()
            .anyMatch(response -> response.unverifiedRowCount() > maxRowCount);
  }

  @Override
  public boolean isChanging() {
    return true;
  }

  @Override
  public Report executeQuery(ReportQuery query, List<ReconciledView.QueryCheck> checks)
      throws InterruptedException {
    if (!usesBackgroundQueries) {
      try {
        return recountAndQuery(query, checks, QueryKind.BILLING);
      } catch (ServiceException e) {
        if (!e.getCode().equals(AdmissionErrors.QUERY_TIMEOUT)) {
          throw e;
        }
        usesBackgroundQueries = true;
      }
    }
    try {
      // A run leaves less to recount for later queries and requests, and starts the audit.
      var _ = gate.startReconciliation(scope.range());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return recountAndQuery(query, checks, QueryKind.BACKGROUND);
  }

  private Report recountAndQuery(
      ReportQuery query, List<ReconciledView.QueryCheck> checks, QueryKind kind)
      throws InterruptedException {
    SnapshotRecount recount =
        new SnapshotRecount(
            new TimeRange(query.fromMs(), query.toMs()),
            scope.minPosition(),
            scope.minWatermarkMsByGroup(),
            scope.getExpiredDayNodes(),
            Set.copyOf(scope.responsesByNode().keySet()));
    return StatementGate.awaitQuery(
        queries.runQuery(
            query,
            kind,
            attempt ->
                operation
                    .gatherResult(new ShardRequest<>(query, recount), attempt.getSession())
                    .thenAccept(result -> snapshots.addAll(result.snapshots()))
                    .thenCompose(
                        _ ->
                            new QuerySnapshots(queries, attempt, true)
                                .composeCheckedReport(query, checks))));
  }

  @Override
  public ReconciledView.Sources confirmReads() throws IOException, InterruptedException {
    Map<String, Coverage> batchesByNode = scope.getBatchesByNode();
    Map<String, Set<Long>> changedHoursByNode = new TreeMap<>();
    for (SnapshotRecount.Snapshot snapshot : snapshots) {
      batchesByNode.merge(snapshot.node(), snapshot.sourceBatches(), Coverage::union);
      changedHoursByNode
          .computeIfAbsent(snapshot.node(), _ -> new HashSet<>())
          .addAll(snapshot.changedHourStartsMs());
    }

    Clock clock = client.environment().clock();
    long startMs = clock.getMonotonicMs();
    compareWithPeers(changedHoursByNode);
    long comparedMs = clock.getMonotonicMs();
    // Giving up discards a long recount, and the next one has later batches to audit.
    long timeoutMs =
        usesBackgroundQueries
            ? Math.max(
                AUDIT_TIMEOUT_MS,
                client.environment().settings().getMillis(QuerySettings.BACKGROUND_QUERY_TIMEOUT))
            : AUDIT_TIMEOUT_MS;
    ReconciledView.Sources sources = audit.awaitAudit(scope, batchesByNode, timeoutMs);
    checkNotRepaired(changedHoursByNode.keySet());
    // A recount records nothing, so later statements would repeat it.
    new TreeMap<>(scope.responsesByNode())
        .forEach(
            (node, response) -> {
              if (!response.verified()) {
                gate.requestVerification(node, scope.range());
              }
            });
    LOGGER.info(
        "A statement's changed hours were compared with the peers in {} ms, and audited in {} ms",
        comparedMs - startMs,
        clock.getMonotonicMs() - comparedMs);
    return sources;
  }

  private void compareWithPeers(Map<String, Set<Long>> hourStartsMsByNode)
      throws IOException, InterruptedException {
    Topology topology = client.environment().topology();
    List<ReplicaPair> pairs = new ArrayList<>();
    hourStartsMsByNode.forEach(
        (node, hourStartsMs) ->
            topology
                .getShardOfNode(node)
                .getPeers(node)
                .forEach(peer -> pairs.add(new ReplicaPair(node, peer, hourStartsMs))));
    List<Comparison> results =
        ParallelCalls.callAll(
            client.environment().threads(), pairs.size(), pairs, this::compareHours);
    if (results.contains(Comparison.DIFFERENT)) {
      throw gate.startReconciliation(scope.range());
    }
    hourStartsMsByNode.forEach(
        (node, hourStartsMs) ->
            StatementGate.checkQuorum(
                topology.getShardOfNode(node),
                name ->
                    name.equals(node)
                        || results.get(pairs.indexOf(new ReplicaPair(node, name, hourStartsMs)))
                            == Comparison.EQUAL));
  }

  private Comparison compareHours(ReplicaPair pair) throws InterruptedException {
    try {
      if (new ChangedHourComparison(client)
          .compareHours(pair.node, pair.peer, scope.range(), pair.hourStartsMs)) {
        return Comparison.EQUAL;
      }
      LOGGER.info(
          "replica={} shares no digest of a changed hour with replica={}", pair.node, pair.peer);
      return Comparison.DIFFERENT;
    } catch (ServiceException | CompletionException _) {
      return Comparison.UNAVAILABLE;
    }
  }

  /**
   * The comparisons and the audit say nothing about the snapshots that precede a repair, which may
   * have omitted some of readNodes.
   */
  private void checkNotRepaired(Set<String> readNodes) throws InterruptedException {
    Map<String, ReconcileProtocol.CheckResponse> responsesByNode =
        gate.pollReplicas(scope.topology(), List.of());
    for (String node : new TreeSet<>(scope.responsesByNode().keySet())) {
      long repairToken = Objects.requireNonNull(scope.responsesByNode().get(node)).repairToken();
      ReconcileProtocol.CheckResponse after = responsesByNode.get(node);
      if (after == null ? readNodes.contains(node) : after.repairToken() != repairToken) {
        throw StatementGate.createError(
            "replica=%s was repaired or unavailable while the statement read it".formatted(node));
      }
    }
  }
}
