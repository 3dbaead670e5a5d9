package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.ResultFinisher;
import com.caravel.adrollup.engine.result.ResultMerger;
import com.caravel.adrollup.engine.result.ScanStats;
import com.caravel.adrollup.engine.result.Subquery;
import com.caravel.adrollup.query.report.GroupSources;
import com.caravel.adrollup.query.session.ClusterSession;
import com.caravel.adrollup.serving.exchange.Chunk;
import com.caravel.adrollup.serving.exchange.Partitioner;
import com.caravel.adrollup.serving.exchange.SourceOutput;
import com.caravel.adrollup.serving.routing.ExchangePasses.StoredRange;
import com.caravel.adrollup.serving.routing.TableProtocol.Action;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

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

  /** A producer keeps the chunks of up to this many ranges. */
  private static final int PASS_RANGE_COUNT = 8;

  /** Of a range, a slot gets and a producer has up to this share of a round's rows. */
  private static final int RANGE_DIVISOR = 4;

  /** A slot adds consecutive ranges in one scan, up to this share of a round's rows. */
  private static final int SCAN_DIVISOR = 2;

  /** A slot that needs several scans runs one on each copy. */
  private static final int CONCURRENT_SCAN_COUNT = 2;

  private final ReportRoute route;
  private final TablePlan plan;
  private final ShardParts shards;
  private final List<LayerScanner> layers;
  private final boolean hasLocalSource;
  private final int roundRowCount;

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
    long otherRowCount =
        shards.countKeptRows() + layers.stream().skip(1).mapToLong(LayerScanner::countEvents).sum();
    return otherRowCount
            <= Math.max(layers.getFirst().countEvents(), (long) MIN_ROUND_COUNT * roundRowCount)
        && layers.getFirst().groupPartitioner != null;
  }

  /** Returns the rows of {@code report}, unless the primary layer's slots share its groups. */
  CompletableFuture<Optional<PartialResult>> finishOnHolders(Subquery report, int maxRowCount) {
    GroupSelection selection = report.selectReport(maxRowCount);
    return runOnHolders(
        report,
        report.query().limit(),
        (passIndex, ranges) ->
            finishRanges(chooseAction(report, ranges), selection, passIndex, ranges),
        parts -> ResultFinisher.combineDisjointReports(report.query(), parts, maxRowCount));
  }

  /** See {@link GroupSources#countAtSources}. */
  CompletableFuture<Optional<PartialResult>> countOnHolders(int rowCount) {
    Subquery groups = TablePlan.addEventCount(new Subquery(plan.query));
    GroupSelection selection = groups.selectAllGroups(Integer.MAX_VALUE, List.of());
    return runOnHolders(
        groups,
        rowCount,
        (passIndex, ranges) -> finishRanges(Action.COUNT_GROUPS, selection, passIndex, ranges),
        parts -> ResultMerger.mergeResults(parts).withStats(ScanStats.sumStats(parts)));
  }

  /** Each slot returns up to {@code slotRowCount} rows. */
  private CompletableFuture<Optional<PartialResult>> runOnHolders(
      Subquery report,
      int slotRowCount,
      ExchangePasses.Consumers consumers,
      Function<List<PartialResult>, PartialResult> combiner) {
    LayerScanner primary = layers.getFirst();
    if (!mayFinishOnHolders()
        || (primary.layer.isPartitioned()
            && (long) slotRowCount * primary.getSlotCount() > roundRowCount)) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    List<LayerScanner> others = layers.subList(1, layers.size());
    int producerCount =
        shards.getKeptCount() + others.stream().mapToInt(LayerScanner::getSlotCount).sum();
    int maxProducedCount =
        Math.clamp(
            (long) roundRowCount
                / RANGE_DIVISOR
                * Math.max(1, primary.getSlotCount() / SKEW_FACTOR)
                / Math.clamp(producerCount, 1, MAX_COUNTED_PRODUCER_COUNT),
            1,
            Math.max(1, roundRowCount / RANGE_DIVISOR));
    Partitioner partitioner = Objects.requireNonNull(primary.groupPartitioner);
    return new ExchangePasses(
            route, pass -> storeGroups(pass, partitioner, others), consumers, combiner)
        .runInOrder(
            TablePlan.addEventCount(report).selectAllGroups(maxProducedCount, List.of()),
            PASS_RANGE_COUNT)
        .thenApply(Optional::of);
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
                  storeGroups(pass, partitioner, layers);
              if (hasLocalSource) {
                outputs.add(storeLocalGroups(pass.range(), partitioner));
              }
              return outputs;
            });
  }

  /** A search would convert the chunks again in each of its rounds. */
  private static Action chooseAction(Subquery report, List<StoredRange> ranges) {
    return report.query().options().rowCount()
        ? Action.FINISH_AND_COUNT
        : ranges.stream().allMatch(range -> range.chunks().isEmpty())
            ? Action.FINISH
            : Action.SELECT;
  }

  /** Has each slot finish {@code ranges}, in as few scans as its own chunks allow. */
  private List<CompletableFuture<SourceOutput>> finishRanges(
      Action action, GroupSelection selection, int passIndex, List<StoredRange> ranges) {
    LayerScanner primary = layers.getFirst();

    ScanTiming timing = primary.startTiming();
    Map<ExchangePasses.Pass, ScanRound> roundsByPass = new HashMap<>();
    List<CompletableFuture<SourceOutput>> outputs = new ArrayList<>();
    for (int index = 0; index < primary.getSlotCount(); index++) {
      int slotIndex = index;
      List<StoredRange> scans = joinRanges(ranges, primary.layer.getPartitionIndex(index));
      for (int scanIndex = 0; scanIndex < scans.size(); scanIndex++) {
        StoredRange scan = scans.get(scanIndex);
        ExchangePasses.Pass pass =
            new ExchangePasses.Pass(
                selection.intersectHashRange(scan.range().hashStart(), scan.range().hashEnd()),
                passIndex + scanIndex);
        ScanRound round =
            roundsByPass.computeIfAbsent(
                pass, _ -> primary.createRound(action, null, pass, timing));
        CompletableFuture<?> previous =
            scanIndex < CONCURRENT_SCAN_COUNT
                ? CompletableFuture.completedFuture(true)
                : outputs.get(outputs.size() - CONCURRENT_SCAN_COUNT);
        outputs.add(
            previous.thenCompose(
                _ -> primary.scanSlot(round, slotIndex, pass.index(), scan.chunks())));
      }
    }
    return outputs;
  }

  /** Returns the chunks of one partition, with as many of {@code ranges} joined as a scan adds. */
  private List<StoredRange> joinRanges(List<StoredRange> ranges, int partitionIndex) {
    List<StoredRange> joined = new ArrayList<>();
    long rowCount = 0;
    for (StoredRange next : ranges) {
      List<Chunk> chunks =
          next.chunks().stream().filter(chunk -> chunk.partitionIndex() == partitionIndex).toList();
      long addedCount = chunks.stream().mapToLong(Chunk::rowCount).sum();
      if (joined.isEmpty() || rowCount + addedCount > roundRowCount / SCAN_DIVISOR) {
        joined.add(new StoredRange(next.range(), chunks));
        rowCount = addedCount;
      } else {
        StoredRange last = joined.removeLast();
        joined.add(
            new StoredRange(
                last.range().selectRange(last.range().hashStart(), next.range().hashEnd(), 0),
                Stream.concat(last.chunks().stream(), chunks.stream()).toList()));
        rowCount += addedCount;
      }
    }
    return joined;
  }

  private List<CompletableFuture<SourceOutput>> storeGroups(
      ExchangePasses.Pass pass, Partitioner partitioner, List<LayerScanner> scanners) {
    List<CompletableFuture<SourceOutput>> outputs =
        new ArrayList<>(shards.storeGroups(plan.query, pass.range(), partitioner));
    scanners.forEach(scanner -> outputs.addAll(scanner.scanSlots(Action.STORE, partitioner, pass)));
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
