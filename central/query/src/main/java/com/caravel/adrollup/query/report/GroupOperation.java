package com.caravel.adrollup.query.report;

import com.caravel.adrollup.engine.ShardEngine;
import com.caravel.adrollup.engine.ShardPlan;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.PartialResultCodec;
import com.caravel.adrollup.engine.result.PlanProfile;
import com.caravel.adrollup.engine.result.ResultFinisher;
import com.caravel.adrollup.engine.result.ResultMerger;
import com.caravel.adrollup.engine.result.ScanStats;
import com.caravel.adrollup.engine.result.Subquery;
import com.caravel.adrollup.engine.schedule.Cancellation;
import com.caravel.adrollup.engine.schedule.JobControl;
import com.caravel.adrollup.engine.schedule.Priority;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.query.admission.ShardTask;
import com.caravel.adrollup.query.session.ClusterSession;
import com.caravel.adrollup.query.session.Codec;
import com.caravel.adrollup.query.session.DayStripe;
import com.caravel.adrollup.query.session.ShardOperation;
import com.caravel.adrollup.query.session.ShardRequest;
import com.caravel.adrollup.query.settings.QuerySettings;
import com.caravel.adrollup.store.ScanSource;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Aggregates a query's events into groups, on one shard or across a session. */
public final class GroupOperation extends ShardOperation<GroupSelection, PartialResult> {
  private static final int TYPICAL_ROW_BYTES = 96;

  public static final Codec<PartialResult> RESULT_CODEC =
      new Codec<>(PartialResultCodec::encodeResult, PartialResultCodec::decodeResult);

  private final NodeEnvironment environment;
  private final ShardEngine engine;

  /** The plans of open sessions, which their later rounds reuse. Never iterated. */
  private final Map<PlanKey, ShardPlan> plans = new HashMap<>();

  private record PlanKey(StoreSnapshot snapshot, ReportQuery query, Object sourceKey) {}

  public GroupOperation(NodeEnvironment environment, ShardEngine engine) {
    super("groups", Codec.ofBinary(GroupSelection.class), RESULT_CODEC);
    this.environment = environment;
    this.engine = engine;
  }

  int getMaxRowCount() {
    return environment.settings().get(QuerySettings.MAX_RESULT_ROWS);
  }

  /** Returns the sources of {@code query} that are the targets of {@code session}. */
  public GroupSources createShardSources(ReportQuery query, ClusterSession session) {
    return new SessionFetcher(this, session, query);
  }

  /** Returns the rows of {@code query}, with {@code having}, order and {@code limit} applied. */
  CompletableFuture<PartialResult> gatherRows(
      ReportQuery query, GroupSources sources, ClusterSession session) {
    return sources.prepareSearch().thenCompose(prepared -> searchRows(query, prepared, session));
  }

  private CompletableFuture<PartialResult> searchRows(
      ReportQuery query, GroupSources sources, ClusterSession session) {
    int maxRowCount = environment.settings().get(QuerySettings.MAX_RESULT_ROWS);
    Subquery report = new Subquery(query);
    Supplier<CompletableFuture<PartialResult>> search =
        () ->
            engine.gatherReport(
                report,
                maxRowCount,
                sources.getSourceCount(),
                sources,
                session.getCancellation(),
                session::getMergePriority);
    return sources.isOnOneNode()
        ? sources
            .finishAtSources(report, maxRowCount)
            .thenCompose(rows -> rows.map(CompletableFuture::completedFuture).orElseGet(search))
        : search.get();
  }

  /**
   * Returns the completely merged groups of an {@code UNORDERED} selection. If there are more than
   * its {@code maxRowCount}, it returns none, and a lower bound of their number.
   */
  public CompletableFuture<PartialResult> gatherGroups(
      GroupSources sources, GroupSelection selection) {
    return fetchFromAll(sources, selection)
        .thenCompose(
            results ->
                results.size() == 1
                    ? CompletableFuture.completedFuture(results.getFirst())
                    : engine.runTask(() -> mergeGroups(results, selection.maxRowCount())));
  }

  @Override
  public long estimateResultBytes(PartialResult result) {
    return (long) TYPICAL_ROW_BYTES * result.getRowCount();
  }

  @Override
  public CompletableFuture<ShardTask<PartialResult>> planTask(
      ShardRequest<GroupSelection> request, StoreSnapshot snapshot) {
    return planStripeTask(request, snapshot, DayStripe.ALL, Priority.NORMAL);
  }

  @Override
  public boolean isPreemptible() {
    return true;
  }

  @Override
  public CompletableFuture<ShardTask<PartialResult>> planStripeTask(
      ShardRequest<GroupSelection> request,
      StoreSnapshot snapshot,
      DayStripe stripe,
      JobControl planningControl) {
    return planSourceTask(
        request,
        snapshot,
        stripe,
        () -> CompletableFuture.completedFuture(stripe.restrictSource(snapshot)),
        planningControl);
  }

  /**
   * Works like {@link #planStripeTask} on some of the rows of {@code snapshot}.
   *
   * @param sourceKey is equal in the calls of a session for which {@code source} has the same rows
   */
  public CompletableFuture<ShardTask<PartialResult>> planSourceTask(
      ShardRequest<GroupSelection> request,
      StoreSnapshot snapshot,
      Object sourceKey,
      Supplier<CompletableFuture<ScanSource>> source,
      JobControl planningControl) {
    PlanKey key = new PlanKey(snapshot, request.query(), sourceKey);
    ShardPlan knownPlan = plans.get(key);
    return (knownPlan == null
            ? source
                .get()
                .thenCompose(rows -> engine.planQuery(request.query(), rows, planningControl))
            : CompletableFuture.completedFuture(knownPlan))
        .thenApply(
            plan ->
                new ShardTask<>(
                    plan.estimateCpuNanos() / 1_000,
                    plan.maySkipRows(request.parameters()),
                    (cancellation, control) ->
                        engine.execute(
                            retainPlan(key, plan, cancellation),
                            request.parameters(),
                            cancellation,
                            control),
                    plan::close));
  }

  /** Lets later calls of {@link #planSourceTask} with these arguments use {@code plan}. */
  public void offerPlan(
      StoreSnapshot snapshot,
      ReportQuery query,
      Object sourceKey,
      ShardPlan plan,
      Cancellation sessionEnd) {
    var _ = retainPlan(new PlanKey(snapshot, query, sourceKey), plan, sessionEnd);
  }

  private ShardPlan retainPlan(PlanKey key, ShardPlan plan, Cancellation sessionEnd) {
    ShardPlan knownPlan = plans.putIfAbsent(key, plan);
    if (knownPlan != null) {
      return knownPlan;
    }
    sessionEnd.addListener(() -> plans.remove(key));
    return plan;
  }

  @Override
  public CompletableFuture<PartialResult> gatherResult(
      ShardRequest<GroupSelection> request, ClusterSession subtree) {
    return gatherSelection(request, createShardSources(request.query(), subtree), subtree);
  }

  /** Works like {@link #gatherResult}, with the events of {@code sources}. */
  public CompletableFuture<PartialResult> gatherSelection(
      ShardRequest<GroupSelection> request, GroupSources sources, ClusterSession subtree) {
    GroupSelection selection = request.parameters();
    ReportQuery query = selection.adaptQuery(request.query());
    return switch (selection.kind()) {
      case REPORT, LEADING ->
          engine.gatherReport(
              new Subquery(query, selection.scope()),
              selection.maxRowCount(),
              sources.getSourceCount(),
              sources,
              subtree.getCancellation(),
              subtree::getMergePriority);
      case RANKED ->
          fetchFromAll(sources, selection.selectParts())
              .thenCompose(
                  parts ->
                      engine.rankGroups(
                          query,
                          selection,
                          parts,
                          subtree.getCancellation(),
                          subtree::getMergePriority));
      // A condition applies to the whole subtree's part of a group.
      case UNORDERED, PROBE ->
          query.having().isEmpty()
              ? gatherGroups(sources, selection)
              : gatherGroups(
                      sources, selection.withShapeOf(query.toBuilder().having(List.of()).build()))
                  .thenCompose(
                      groups -> engine.runTask(() -> ResultFinisher.applyHaving(query, groups)));
    };
  }

  @Override
  public boolean needsFurtherCalls(ShardRequest<GroupSelection> request, PartialResult result) {
    return result.isTruncated() && request.parameters().kind() != GroupSelection.Kind.REPORT;
  }

  private static CompletableFuture<List<PartialResult>> fetchFromAll(
      GroupSources sources, GroupSelection selection) {
    return Futures.collectAll(
        IntStream.range(0, sources.getSourceCount())
            .mapToObj(index -> sources.fetchGroups(index, selection))
            .toList());
  }

  private static PartialResult mergeGroups(List<PartialResult> results, int maxRowCount) {
    long omittedCount =
        results.stream().mapToLong(PartialResult::getOmittedGroupCount).max().orElseThrow();
    PartialResult groups =
        omittedCount > 0 ? results.getFirst() : ResultMerger.mergeResults(results);
    if (omittedCount > 0 || groups.getRowCount() > maxRowCount) {
      groups =
          groups
              .selectRows(new int[0])
              .withOmittedGroupCount(Math.max(omittedCount, groups.getRowCount()));
    }
    return groups
        .withStats(
            results.stream().map(PartialResult::getStats).reduce(ScanStats.NONE, ScanStats::plus))
        .withProfile(PlanProfile.combineProfiles(results));
  }
}
