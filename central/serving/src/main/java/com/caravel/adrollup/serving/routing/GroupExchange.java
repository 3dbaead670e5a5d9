package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.ResultFinisher;
import com.caravel.adrollup.engine.result.ResultMerger;
import com.caravel.adrollup.engine.result.Subquery;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.query.session.ClusterSession;
import com.caravel.adrollup.serving.exchange.Partitioner;
import com.caravel.adrollup.serving.exchange.SourceOutput;
import com.caravel.adrollup.serving.routing.TableProtocol.Action;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Ranks all groups of a report without passing them through its coordinator. Where it can, it sends
 * every other source's groups to the primary layer's slots, whose own groups then never travel.
 * Otherwise it runs an {@link AllNodeExchange}. Confined to the event loop.
 */
final class GroupExchange {
  /** The busiest slot is assumed to get up to this many times an equal share of the chunks. */
  private static final int SKEW_FACTOR = 8;

  /** Few of a secondary layer's slots are as large as a shard's part. */
  private static final int MAX_COUNTED_PRODUCER_COUNT = 16;

  /** The slots take the rows of this many rounds even if they have fewer of their own. */
  private static final int MIN_ROUND_COUNT = 4;

  /** One thread adds a slot's chunks of a pass, so each copy works on two at a time. */
  private static final int CONCURRENT_PASS_COUNT = 4;

  /** In a pass, a slot gets and a producer has up to this share of a round's rows. */
  private static final int SLOT_DIVISOR = 4;

  private final ReportRoute route;
  private final TablePlan plan;
  private final ShardParts shards;
  private final List<LayerScanner> layers;
  private final boolean hasLocalSource;
  private final int roundRowCount;
  private @Nullable CompletableFuture<Boolean> dependencyProof;

  /** The first of {@code layers} is the primary one. */
  GroupExchange(
      ReportRoute route,
      TablePlan plan,
      ShardParts shards,
      List<LayerScanner> layers,
      boolean hasLocalSource) {
    this.route = route;
    this.plan = plan;
    this.shards = shards;
    this.layers = layers;
    this.hasLocalSource = hasLocalSource;
    roundRowCount = route.context().getLimits().maxRoundRowCount();
  }

  /** Returns false if {@link #finishOnHolders} cannot succeed, or would overload the slots. */
  boolean mayFinishOnHolders() {
    TableLayer primary = layers.getFirst().layer;
    long otherRowCount =
        shards.countKeptRows() + layers.stream().skip(1).mapToLong(LayerScanner::countEvents).sum();
    return otherRowCount
            <= Math.max(layers.getFirst().countEvents(), (long) MIN_ROUND_COUNT * roundRowCount)
        && (primary.hasDisjointGroups(plan.query)
            || (primary.findDependentKey(plan.query).isPresent() && shards.keyedGroups != null));
  }

  /** Returns the rows of {@code report}, unless the primary layer's slots share its groups. */
  CompletableFuture<Optional<PartialResult>> finishOnHolders(Subquery report, int maxRowCount) {
    LayerScanner primary = layers.getFirst();
    CompletableFuture<Optional<PartialResult>> declined =
        CompletableFuture.completedFuture(Optional.empty());
    if (!mayFinishOnHolders()
        || (primary.layer.isPartitioned()
            && (long) report.query().limit() * primary.getSlotCount() > roundRowCount)) {
      return declined;
    }
    if (primary.layer.hasDisjointGroups(plan.query)) {
      return finishReport(report, maxRowCount, plan.query, layers).thenApply(Optional::of);
    }
    // The further key changes the groups' hashes.
    if (!report.scope().hashFilter().isEmpty()) {
      return declined;
    }
    if (dependencyProof == null) {
      dependencyProof = proveDependency();
    }
    return dependencyProof.thenCompose(
        isProven ->
            isProven
                ? selectKeys(plan.keyedQuery)
                    .thenCompose(
                        scanners -> finishReport(report, maxRowCount, plan.keyedQuery, scanners))
                    .thenApply(Optional::of)
                : declined);
  }

  /** Returns the rows of {@code report}, whose sources have {@code groupCounts}. */
  CompletableFuture<Optional<PartialResult>> finishOnAllNodes(
      Subquery report, int maxRowCount, List<Long> groupCounts) {
    return new AllNodeExchange(route, plan.query)
        .exchangeGroups(
            report,
            maxRowCount,
            groupCounts,
            (pass, partitioner) -> {
              List<CompletableFuture<SourceOutput>> outputs =
                  storeGroups(plan.query, pass, partitioner, layers);
              if (hasLocalSource) {
                outputs.add(storeLocalGroups(pass.range(), partitioner));
              }
              return outputs;
            });
  }

  /**
   * Has the first of {@code scanners} finish the groups of {@code query}, and drops its last key.
   */
  private CompletableFuture<PartialResult> finishReport(
      Subquery report, int maxRowCount, ReportQuery query, List<LayerScanner> scanners) {
    int keyCount = report.query().groupBy().size();
    return runOnPrimary(
        report.changeQuery(builder -> builder.groupBy(query.groupBy())),
        query,
        report.query().options().rowCount() ? Action.FINISH_AND_COUNT : Action.FINISH,
        maxRowCount,
        scanners,
        parts ->
            ResultFinisher.combineDisjointReports(
                report.query(),
                parts.stream()
                    .map(
                        part ->
                            part.withKeys(
                                IntStream.range(0, keyCount).mapToObj(part::getKeyColumn).toList()))
                    .toList(),
                maxRowCount));
  }

  /**
   * Returns whether each value of the dependent key has one value of the partition key, among the
   * report's events. The partition key can then be added to the report without dividing a group.
   */
  private CompletableFuture<Boolean> proveDependency() {
    TableLayer primary = layers.getFirst().layer;
    ReportQuery pairs =
        plan.query.toBuilder()
            .groupBy(
                List.of(
                    primary.findDependentKey(plan.query).orElseThrow(), primary.getPartitionKey()))
            .metrics(List.of(Metric.EVENTS))
            .having(List.of())
            .orderBy(List.of())
            .limit(ReportQuery.NO_LIMIT)
            .build();
    int maxSlotPairCount =
        Math.max(1, SKEW_FACTOR * roundRowCount / layers.getFirst().getSlotCount());
    return selectKeys(pairs)
        .thenCompose(
            scanners ->
                runOnPrimary(
                    new Subquery(pairs),
                    pairs,
                    Action.HASH_KEYS,
                    Math.min(roundRowCount, maxSlotPairCount),
                    scanners,
                    GroupExchange::joinDistinctHashes))
        .thenApply(hashes -> !hashes.isTruncated());
  }

  /** Returns the hashes of all {@code parts}, or a truncated result if one occurs twice. */
  private static PartialResult joinDistinctHashes(List<PartialResult> parts) {
    PartialResult distinct = ResultMerger.mergeResults(parts);
    boolean isDistinct =
        parts.stream().noneMatch(PartialResult::isTruncated)
            && distinct.getRowCount() == parts.stream().mapToLong(PartialResult::getRowCount).sum();
    return isDistinct ? distinct : distinct.selectRows(new int[0]).withOmittedGroupCount(1);
  }

  private CompletableFuture<PartialResult> runOnPrimary(
      Subquery report,
      ReportQuery query,
      Action action,
      int maxRowCount,
      List<LayerScanner> scanners,
      Function<List<PartialResult>, PartialResult> combiner) {
    LayerScanner primary = scanners.getFirst();
    List<LayerScanner> others = scanners.subList(1, scanners.size());
    int producerCount =
        shards.getKeptCount() + others.stream().mapToInt(LayerScanner::getSlotCount).sum();
    int maxProducedCount =
        Math.clamp(
            (long) roundRowCount
                / SLOT_DIVISOR
                * Math.max(1, primary.getSlotCount() / SKEW_FACTOR)
                / Math.clamp(producerCount, 1, MAX_COUNTED_PRODUCER_COUNT),
            1,
            Math.max(1, roundRowCount / SLOT_DIVISOR));
    Partitioner partitioner = primary.layer.createPartitioner(query);
    GroupSelection selection =
        action == Action.HASH_KEYS
            ? report.selectAllGroups(maxRowCount, List.of())
            : report.selectReport(maxRowCount);
    return new ExchangePasses(
            route,
            pass -> storeGroups(query, pass, partitioner, others),
            (pass, chunks) ->
                primary.scanSlots(
                    query,
                    // A search would convert the chunks again in each of its rounds.
                    action == Action.FINISH && !chunks.isEmpty() ? Action.SELECT : action,
                    selection.intersectHashRange(pass.range().hashStart(), pass.range().hashEnd()),
                    null,
                    pass,
                    chunks),
            combiner)
        .runPasses(
            List.of(TablePlan.addEventCount(report).selectAllGroups(maxProducedCount, List.of())),
            CONCURRENT_PASS_COUNT);
  }

  /** Returns the scanners of {@code query}, of which the primary adds the coordinator's groups. */
  private CompletableFuture<List<LayerScanner>> selectKeys(ReportQuery query) {
    PartialResult localGroups = Objects.requireNonNull(shards.keyedGroups);
    return route.runTask(
        localGroups.getRowCount() + layers.stream().mapToLong(LayerScanner::countDeltaRows).sum(),
        () ->
            IntStream.range(0, layers.size())
                .mapToObj(
                    index ->
                        layers
                            .get(index)
                            .selectKeys(
                                plan.keyedQuery,
                                query,
                                index == 0 ? List.of(localGroups) : List.of()))
                .toList());
  }

  private List<CompletableFuture<SourceOutput>> storeGroups(
      ReportQuery query,
      ExchangePasses.Pass pass,
      Partitioner partitioner,
      List<LayerScanner> scanners) {
    GroupSelection range = pass.range();
    List<CompletableFuture<SourceOutput>> outputs =
        new ArrayList<>(shards.storeGroups(query, range, partitioner));
    for (LayerScanner scanner : scanners) {
      outputs.addAll(scanner.scanSlots(query, Action.STORE, range, partitioner, pass, List.of()));
    }
    return outputs;
  }

  private CompletableFuture<SourceOutput> storeLocalGroups(
      GroupSelection range, Partitioner partitioner) {
    ClusterSession session = route.session();
    return new LocalSource(route, plan.query, shards.localGroups)
        .fetchGroups(range)
        .thenCompose(
            groups ->
                route
                    .context()
                    .chunks()
                    .storeGroups(
                        route.context().environment().random().nextLong(),
                        groups,
                        partitioner,
                        session.getCancellation(),
                        session::getMergePriority));
  }
}
