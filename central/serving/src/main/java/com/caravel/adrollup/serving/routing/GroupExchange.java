package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.ResultFinisher;
import com.caravel.adrollup.engine.result.ResultMerger;
import com.caravel.adrollup.engine.result.Subquery;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.query.session.ClusterSession;
import com.caravel.adrollup.serving.exchange.Chunk;
import com.caravel.adrollup.serving.exchange.Partitioner;
import com.caravel.adrollup.serving.exchange.SourceOutput;
import com.caravel.adrollup.serving.routing.TableProtocol.Action;
import com.caravel.adrollup.serving.routing.TableProtocol.ScanParameters;
import com.caravel.adrollup.serving.routing.TableProtocol.TableInput;
import com.caravel.adrollup.serving.shard.DigestMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Ranks all groups of a report without passing them through its coordinator. Where it can, it sends
 * every other source's groups to the primary layer's slots, whose own groups then never travel.
 * Otherwise all sources send theirs to all nodes, by hash. Confined to the event loop.
 */
final class GroupExchange {
  /** The busiest slot is assumed to get up to this many times an equal share of the chunks. */
  private static final int SKEW_FACTOR = 8;

  /** Few of a secondary layer's slots are as large as a shard's part. */
  private static final int MAX_COUNTED_PRODUCER_COUNT = 16;

  /** The slots take the rows of this many rounds even if they have fewer of their own. */
  private static final int MIN_ROUND_COUNT = 4;

  /** One merge has up to this share of a round's rows, and a node runs two of them at a time. */
  private static final int MERGE_DIVISOR = 4;

  private static final int MERGES_PER_NODE = 2;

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
        || (primary.layer.isPartitioned() && !fitsInRound(report, primary.getSlotCount()))) {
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
    List<String> nodeNames = listMergingNodes();
    if (nodeNames.isEmpty()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    long totalCount = groupCounts.stream().mapToLong(count -> count).sum();
    int mergeRowCount = Math.max(1, roundRowCount / MERGE_DIVISOR);
    int maxProducedCount = Math.max(1, roundRowCount / 2);
    long maxPassRowCount = (long) MERGES_PER_NODE * nodeNames.size() * mergeRowCount;
    // The busiest producer's groups, or as many as would fill a pass as the total does.
    long boundingCount =
        Math.max(Collections.max(groupCounts), maxProducedCount * totalCount / maxPassRowCount);
    GroupSelection all = report.selectAllGroups(maxProducedCount, List.of());
    List<GroupSelection> ranges =
        boundingCount <= maxProducedCount ? List.of(all) : all.splitRange(boundingCount);
    int mergeCount =
        Math.clamp(
            Math.ceilDiv(MERGE_DIVISOR * totalCount / ranges.size(), mergeRowCount),
            1,
            MERGES_PER_NODE * nodeNames.size());
    if (!fitsInRound(report, mergeCount)) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    Partitioner partitioner = new Partitioner(Partitioner.ALL_KEYS, mergeCount);
    return new ExchangePasses(
            route,
            range -> {
              List<CompletableFuture<SourceOutput>> outputs =
                  storeGroups(plan.query, range, partitioner, layers);
              if (hasLocalSource) {
                outputs.add(storeLocalGroups(range, partitioner));
              }
              return outputs;
            },
            (_, chunks) -> mergeChunks(report, maxRowCount, chunks, nodeNames),
            parts -> ResultFinisher.combineDisjointReports(report.query(), parts, maxRowCount))
        .runPasses(ranges)
        .thenApply(Optional::of);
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
                * Math.max(1, primary.getSlotCount() / SKEW_FACTOR)
                / Math.clamp(producerCount, 1, MAX_COUNTED_PRODUCER_COUNT),
            1,
            Math.max(1, roundRowCount / 2));
    Partitioner partitioner = primary.layer.createPartitioner(query);
    GroupSelection selection =
        action == Action.HASH_KEYS
            ? report.selectAllGroups(maxRowCount, List.of())
            : report.selectReport(maxRowCount);
    return new ExchangePasses(
            route,
            range -> storeGroups(query, range, partitioner, others),
            (range, chunks) ->
                primary.scanSlots(
                    query,
                    action,
                    selection.intersectHashRange(range.hashStart(), range.hashEnd()),
                    null,
                    chunks),
            combiner)
        .runPasses(
            List.of(TablePlan.addEventCount(report).selectAllGroups(maxProducedCount, List.of())));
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
      GroupSelection range,
      Partitioner partitioner,
      List<LayerScanner> scanners) {
    List<CompletableFuture<SourceOutput>> outputs =
        new ArrayList<>(shards.storeGroups(query, range, partitioner));
    for (LayerScanner scanner : scanners) {
      outputs.addAll(scanner.scanSlots(query, Action.STORE, range, partitioner, List.of()));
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

  /** Merges each partition of {@code chunks} on the next of {@code nodeNames}. */
  private List<CompletableFuture<SourceOutput>> mergeChunks(
      Subquery report, int maxRowCount, List<Chunk> chunks, List<String> nodeNames) {
    ScanRound round =
        new ScanRound(
            plan.query,
            new ScanParameters(
                List.of(), DigestMap.EMPTY, Action.FINISH, report.selectReport(maxRowCount), null),
            new ScanTiming(route.context().environment().clock()));
    List<CompletableFuture<SourceOutput>> outputs = new ArrayList<>();
    outputs.add(
        CompletableFuture.completedFuture(
            new SourceOutput(PartialResult.createEmpty(report.query()))));
    chunks.stream()
        .collect(Collectors.groupingBy(Chunk::partitionIndex, TreeMap::new, Collectors.toList()))
        .forEach(
            (partition, parts) ->
                outputs.add(
                    HolderCall.runScan(
                        route,
                        round,
                        Stream.of(partition, partition + 1)
                            .map(index -> nodeNames.get(index % nodeNames.size()))
                            .distinct()
                            .toList(),
                        new TableInput(null, parts),
                        List.of())));
    return outputs;
  }

  /** Returns the faster three quarters of the nodes that are probably up, in a random order. */
  private List<String> listMergingNodes() {
    RoutingContext context = route.context();
    List<String> nodeNames =
        context.environment().topology().getActiveShards().stream()
            .flatMap(shard -> shard.replicas().stream())
            .filter(name -> !context.isSuspect(name) && !route.exclusions().nodes.contains(name))
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(nodeNames, context.environment().random());
    return context
        .queries()
        .rankNodes(nodeNames, plan.query)
        .subList(0, Math.ceilDiv(3 * nodeNames.size(), 4));
  }

  /** Returns whether the coordinator can hold the reports of {@code consumerCount} nodes. */
  private boolean fitsInRound(Subquery report, int consumerCount) {
    return (long) report.query().limit() * consumerCount <= roundRowCount;
  }
}
