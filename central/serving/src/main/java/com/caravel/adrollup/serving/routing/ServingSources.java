package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.engine.gather.MergeProgress;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.ScanStats;
import com.caravel.adrollup.engine.result.Subquery;
import com.caravel.adrollup.model.query.DimensionKey;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.query.report.GroupSources;
import com.caravel.adrollup.serving.exchange.Partitioner;
import com.caravel.adrollup.serving.shard.DigestMap;
import com.caravel.adrollup.serving.shard.TableSpan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The sources of a confirmed {@link TablePlan}: the kept shards, the coordinator's own groups of
 * the other shards, and the slots. The <i>primary</i> layer has the most events. If its slots share
 * no group, they add the coordinator's groups, which are then no source. Create it on any thread,
 * and use it on the event loop.
 */
final class ServingSources implements GroupSources {
  private final ReportRoute route;
  private final TablePlan plan;
  private final ShardParts shards;

  /** The primary layer is the first. */
  private final List<LayerScanner> layers;

  private final boolean hasLocalSource;
  private final List<Function<GroupSelection, CompletableFuture<PartialResult>>> sources =
      new ArrayList<>();
  private final Map<Integer, DisjointSlots> disjointSlotsBySource = new HashMap<>();
  private final GroupExchange exchange;

  /** The shards' work in their first call, until a result has reported it. */
  private ScanStats unreportedStats;

  ServingSources(ReportRoute route, TablePlan plan, ShardParts shards) {
    this(route, plan, shards, createScanners(route, plan, shards));
  }

  private ServingSources(
      ReportRoute route, TablePlan plan, ShardParts shards, List<LayerScanner> layers) {
    this.route = route;
    this.plan = plan;
    this.shards = shards;
    this.layers = layers;
    unreportedStats = shards.getFirstStats();
    boolean isDisjoint = layers.getFirst().groupPartitioner != null;
    hasLocalSource = !isDisjoint && shards.localGroups.getRowCount() > 0;
    for (int index = 0; index < shards.getKeptCount(); index++) {
      int keptIndex = index;
      sources.add(selection -> shards.fetchGroups(keptIndex, selection));
    }
    if (hasLocalSource) {
      sources.add(new LocalSource(route, plan.query, shards.localGroups)::fetchGroups);
    }
    layers.forEach(this::addSlots);
    exchange = new GroupExchange(route, plan, shards, layers, hasLocalSource);
  }

  /** A simple report without a limit takes one round, whether or not its slots share groups. */
  @Override
  public CompletableFuture<GroupSources> prepareSearch() {
    LayerScanner primary = layers.getFirst();
    Optional<DimensionKey> key = primary.layer.findDependentKey(plan.query);
    if (primary.groupPartitioner != null
        || key.isEmpty()
        || (plan.isSimple && !plan.query.hasLimit())) {
      return CompletableFuture.completedFuture(this);
    }
    return DependentKeys.findPartitioner(route, primary, plan.query, key.get())
        .thenCompose(
            partitioner ->
                route.runTask(
                    shards.localGroups.getRowCount(),
                    () -> partitioner.map(this::divideGroups).orElse(this)));
  }

  @Override
  public int getSourceCount() {
    return sources.size();
  }

  @Override
  public CompletableFuture<PartialResult> fetchGroups(int sourceIndex, GroupSelection selection) {
    return sources.get(sourceIndex).apply(selection).thenApply(this::addUnreportedStats);
  }

  @Override
  public Optional<CompletableFuture<PartialResult>> lookUpGroups(
      int sourceIndex, Subquery subquery, PartialResult candidates) {
    return Optional.ofNullable(disjointSlotsBySource.get(sourceIndex))
        .map(slots -> slots.lookUpGroups(subquery, candidates));
  }

  @Override
  public int getMaxPartCount(ReportQuery subquery) {
    return Math.min(shards.getKeptCount(), route.session().getMaxPartCount(subquery))
        + (hasLocalSource ? 1 : 0)
        + layers.stream()
            .mapToInt(slots -> slots.groupPartitioner != null ? 1 : slots.getSlotCount())
            .sum();
  }

  @Override
  public boolean isOnOneNode() {
    return sources.size() == 1 && !layers.getFirst().layer.isPartitioned();
  }

  @Override
  public boolean mayFinishAtSources() {
    return exchange.mayFinishOnHolders();
  }

  @Override
  public CompletableFuture<Optional<PartialResult>> finishAtSources(
      Subquery report, int maxRowCount) {
    return exchange
        .finishOnHolders(report, maxRowCount)
        .thenApply(rows -> rows.map(this::addUnreportedStats));
  }

  @Override
  public CompletableFuture<Optional<PartialResult>> countAtSources(int rowCount) {
    return exchange.countOnHolders(rowCount).thenApply(rows -> rows.map(this::addUnreportedStats));
  }

  @Override
  public CompletableFuture<Optional<PartialResult>> exchangeGroups(
      Subquery report, int maxRowCount, List<Long> groupCounts) {
    return exchange.finishOnAllNodes(report, maxRowCount, groupCounts);
  }

  @Override
  public void reportProgress(MergeProgress progress) {
    route.session().reportProgress(progress);
  }

  /** Returns the sources whose primary layer has each group in the slot of {@code partitioner}. */
  private ServingSources divideGroups(Partitioner partitioner) {
    List<LayerScanner> divided = new ArrayList<>(layers);
    divided.set(0, new LayerScanner(layers.getFirst(), partitioner, shards.localGroups));
    return new ServingSources(route, plan, shards, divided);
  }

  private static List<LayerScanner> createScanners(
      ReportRoute route, TablePlan plan, ShardParts shards) {
    Confirmation sum = shards.sum;
    List<LayerScanner> layers = new ArrayList<>();
    List<DigestMap> digestsByLayer = new ArrayList<>();
    for (TableLayer layer : plan.layers) {
      Set<Long> days =
          layer.spans().stream().map(TableSpan::dayStartMs).collect(Collectors.toSet());
      digestsByLayer.add(sum.digests().digestsByDay().filterKeys(days::contains));
    }
    for (int index :
        IntStream.range(0, plan.layers.size())
            .boxed()
            .sorted(Comparator.comparingLong(position -> -digestsByLayer.get(position).countRows()))
            .toList()) {
      TableLayer layer = plan.layers.get(index);
      List<PartialResult> deltas = new ArrayList<>(List.of(sum.deltas().get(index)));
      if (layers.isEmpty() && layer.hasDisjointGroups(plan.query)) {
        deltas.add(shards.localGroups);
      }
      layers.add(
          new LayerScanner(
              route, layer, digestsByLayer.get(index), plan.query, plan.keyedQuery, deltas));
    }
    return layers;
  }

  private void addSlots(LayerScanner scanner) {
    if (scanner.layer.isPartitioned() && scanner.groupPartitioner != null) {
      DisjointSlots slots = new DisjointSlots(route, scanner, plan.query, plan.isSimple);
      disjointSlotsBySource.put(sources.size(), slots);
      sources.add(slots::fetchGroups);
      return;
    }
    for (int index = 0; index < scanner.getSlotCount(); index++) {
      int slotIndex = index;
      sources.add(selection -> scanner.fetchGroups(slotIndex, selection));
    }
  }

  private PartialResult addUnreportedStats(PartialResult groups) {
    ScanStats stats = groups.getStats().plus(unreportedStats);
    unreportedStats = ScanStats.NONE;
    return groups.withStats(stats);
  }
}
