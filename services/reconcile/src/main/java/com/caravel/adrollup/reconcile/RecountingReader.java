package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.query.admission.AdmissionErrors;
import com.caravel.adrollup.query.coordinator.QueryKind;
import com.caravel.adrollup.query.result.Report;
import com.caravel.adrollup.query.session.ShardRequest;
import com.caravel.adrollup.query.settings.QuerySettings;
import com.caravel.adrollup.transport.Clock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Reads a period that has changed since its last pass. A backfill can change it again before every
 * pass ends, so the checks of a run are applied to the snapshots that the queries read instead: the
 * recount before each query, and the comparisons with the peers and the logs after the last one.
 *
 * <p>Queries that do not fit in {@code query_timeout} run as background queries instead. Those can
 * wait for a paused replica, so they are not the first choice.
 */
final class RecountingReader implements ReconciledView.Reader {
  /** Measured on one thread. A recount may take a quarter of query_timeout. */
  private static final long RECOUNT_NANOS_PER_ROW = 155;

  private static final long AUDIT_TIMEOUT_MS = 40_000;

  private static final long AUDIT_POLL_INTERVAL_MS = 250;
  private static final long SITE_POLL_INTERVAL_MS = 2_000;

  private final StatementGate gate;
  private final QueryService queries;
  private final SnapshotOperation<SnapshotRecount, SnapshotRecount.Result> operation;
  private final ReplicaClient client;
  private final ViewScope scope;
  private final Queue<SnapshotRecount.Snapshot> snapshots = new ConcurrentLinkedQueue<>();
  private boolean usesBackgroundQueries;

  RecountingReader(
      StatementGate gate,
      QueryService queries,
      SnapshotOperation<SnapshotRecount, SnapshotRecount.Result> operation,
      ReplicaClient client,
      ViewScope scope) {
    this.gate = gate;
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
        return recountAndQuery(query, checks, QueryKind.MULTIPLE_CALLS);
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
    Map<String, Set<Long>> changedHoursByNode = new HashMap<>();
    for (SnapshotRecount.Snapshot snapshot : snapshots) {
      batchesByNode.merge(snapshot.node(), snapshot.sourceBatches(), Coverage::union);
      changedHoursByNode
          .computeIfAbsent(snapshot.node(), _ -> new HashSet<>())
          .addAll(snapshot.changedHourStartsMs());
    }
    changedHoursByNode.values().removeIf(Set::isEmpty);
    for (var entry : changedHoursByNode.entrySet()) {
      compareWithPeers(entry.getKey(), entry.getValue());
    }
    ReconciledView.Sources sources = awaitAudit(batchesByNode);
    checkNotRepaired(changedHoursByNode.keySet());
    return sources;
  }

  private void compareWithPeers(String node, Set<Long> hourStartsMs)
      throws IOException, InterruptedException {
    Shard shard = client.environment().topology().getShardOfNode(node);
    Set<String> equalReplicas = new HashSet<>(Set.of(node));
    for (String peer : shard.getPeers(node)) {
      boolean isEqual;
      try {
        isEqual = new ChangedHourComparison(client).compareHours(node, peer, hourStartsMs);
      } catch (ServiceException | CompletionException _) {
        // The peer counts toward no quorum.
        continue;
      }
      if (!isEqual) {
        throw gate.startReconciliation(scope.range());
      }
      equalReplicas.add(peer);
    }
    StatementGate.checkQuorum(shard, equalReplicas::contains);
  }

  private ReconciledView.Sources awaitAudit(Map<String, Coverage> batchesByNode)
      throws IOException, InterruptedException {
    Clock clock = client.environment().clock();
    long startMs = clock.getMonotonicMs();
    // Giving up discards a long recount, and the next one has later batches to audit.
    long timeoutMs =
        usesBackgroundQueries
            ? Math.max(
                AUDIT_TIMEOUT_MS,
                client.environment().settings().getMillis(QuerySettings.BACKGROUND_QUERY_TIMEOUT))
            : AUDIT_TIMEOUT_MS;
    long nextSitePollMs = startMs + SITE_POLL_INTERVAL_MS;
    while (true) {
      ReconciledView.Sources sources = gate.findSources(scope, batchesByNode);
      if (sources != null) {
        return sources;
      }
      ServiceException refusal = gate.startReconciliation(scope.range());
      if (clock.getMonotonicMs() - startMs >= timeoutMs) {
        throw refusal;
      } else if (clock.getMonotonicMs() >= nextSitePollMs) {
        // No audit can end once a further site is cut off.
        if (!scope.cutOffGroups().containsAll(gate.fetchPosition().cutOffGroups())) {
          throw refusal;
        }
        nextSitePollMs = clock.getMonotonicMs() + SITE_POLL_INTERVAL_MS;
      }
      client.environment().threads().sleep(AUDIT_POLL_INTERVAL_MS);
    }
  }

  /** The comparisons say nothing about the snapshots of a node whose rows were repaired since. */
  private void checkNotRepaired(Set<String> nodes) throws InterruptedException {
    Map<String, ReconcileProtocol.CheckResponse> responsesByNode =
        gate.pollReplicas(scope.topology(), List.of());
    for (String node : nodes) {
      ReconcileProtocol.CheckResponse before = scope.responsesByNode().get(node);
      ReconcileProtocol.CheckResponse after = responsesByNode.get(node);
      if (before == null || after == null || before.repairToken() != after.repairToken()) {
        throw StatementGate.createError(
            "replica=%s was repaired or unavailable while the statement read it".formatted(node));
      }
    }
  }
}
