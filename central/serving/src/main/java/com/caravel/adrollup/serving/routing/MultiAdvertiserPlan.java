package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.engine.gather.MergeProgress;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.ResultMerger;
import com.caravel.adrollup.engine.result.ScanStats;
import com.caravel.adrollup.engine.result.Subquery;
import com.caravel.adrollup.engine.result.SumColumn;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.query.report.GroupSources;
import com.caravel.adrollup.query.session.ClusterSession;
import com.caravel.adrollup.serving.placement.TableSlot;
import com.caravel.adrollup.serving.shard.TableSpan;
import com.caravel.adrollup.store.RowDigest;
import com.caravel.adrollup.store.SavedRange;
import com.caravel.adrollup.transport.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Reads the sealed days of a report of several or all advertisers from buckets and summaries. The
 * coordinator adds up all of their groups and the deltas, so it suits only reports with few.
 *
 * <p>A day's layout follows from its seals. The shards confirm that they have those, and each
 * holder that its table has the layout's digest. Confined to the event loop.
 */
final class MultiAdvertiserPlan {
  private static final int MAX_DIMENSION_COUNT = 2;

  /** A slot returns up to this share of a round's groups, and all of them up to one round. */
  private static final int SLOT_DIVISOR = 64;

  private final ReportRoute route;
  private final ReportQuery query;
  private final MultiAdvertiserLocator.Tables tables;
  private final List<TableSpan> spans;

  private MultiAdvertiserPlan(
      ReportRoute route, ReportQuery query, MultiAdvertiserLocator.Tables tables) {
    this.route = route;
    this.query = query;
    this.tables = tables;
    spans =
        tables.sealDigestsByDay().keySet().stream()
            .map(day -> new TableSpan(day, SavedRange.SEALED_CUTOFF_MS))
            .toList();
  }

  static boolean supportsQuery(ReportQuery query) {
    return TableSlot.fitsSummary(query)
        && query.listDeclaredDimensions().isEmpty()
        && query.getGroupDimensions().size() <= MAX_DIMENSION_COUNT;
  }

  /** Returns the report's sources, unless no table is worth reading. */
  static CompletableFuture<Optional<GroupSources>> planSources(
      ReportRoute route, ReportQuery query) {
    return new MultiAdvertiserLocator(route, query)
        .findTables()
        .thenCompose(
            tables ->
                tables.slots().isEmpty()
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : new MultiAdvertiserPlan(route, query, tables).fetchSources());
  }

  private CompletableFuture<Optional<GroupSources>> fetchSources() {
    List<LayerScanner> scanners = new ArrayList<>();
    for (MultiAdvertiserLocator.SlotTables slot : tables.slots()) {
      TableLayer layer = new TableLayer(List.of(slot.holding()), spans);
      scanners.add(new LayerScanner(route, layer, slot.digestsByDay(), query, query, List.of()));
    }
    int roundRowCount = route.context().getLimits().maxRoundRowCount();
    GroupSelection selection =
        TablePlan.addEventCount(new Subquery(query))
            .selectAllGroups(
                Math.max(1, roundRowCount / Math.min(SLOT_DIVISOR, scanners.size())), List.of());
    ScanTiming timing = scanners.getFirst().startTiming();
    TablePlan plan = new TablePlan(query, List.of(new TableLayer(List.of(), spans)));
    CompletableFuture<ShardParts> shards = ShardParts.fetchParts(route, plan, Function.identity());
    return Futures.collectAll(
            scanners.stream().map(scanner -> scanner.fetchGroups(0, selection, timing)).toList())
        .thenCompose(tableParts -> shards.thenCompose(parts -> addParts(tableParts, parts)));
  }

  private CompletableFuture<Optional<GroupSources>> addParts(
      List<PartialResult> tableParts, ShardParts shards) {
    Map<Long, RowDigest> sealDigestsByDay = tables.sealDigestsByDay();
    List<Long> changedDays = new ArrayList<>(sealDigestsByDay.keySet());
    changedDays.removeIf(
        day ->
            shards.sum.digests().digestsByDay().getDigest(day).equals(sealDigestsByDay.get(day)));
    if (!changedDays.isEmpty()) {
      throw route.rejectDays(query, changedDays);
    }
    long rowCount = tableParts.stream().mapToLong(PartialResult::getRowCount).sum();
    if (rowCount > route.context().getLimits().maxRoundRowCount()
        || tableParts.stream().anyMatch(PartialResult::isTruncated)) {
      route.exclusions().allTables = true;
      throw route.restartReport("the tables have too many groups");
    }
    PartialResult delta = shards.sum.deltas().getFirst();
    return route.runTask(
        rowCount + delta.getRowCount(),
        () -> {
          PartialResult groups =
              ResultMerger.mergeResults(
                  Stream.concat(
                          tableParts.stream(),
                          Stream.of(delta).filter(rows -> rows.getRowCount() > 0))
                      .toList());
          SumColumn eventCounts = groups.getSums(Metric.EVENTS);
          PartialResult present =
              groups.filterRows(row -> query.groupBy().isEmpty() || eventCounts.getLong(row) != 0);
          return Optional.of(
              new Sources(
                  route.session(),
                  shards,
                  List.of(
                      new LocalSource(route, query, LocalSource.describeGroups(present)),
                      new LocalSource(route, query, shards.localGroups)),
                  new AtomicReference<>(
                      ScanStats.sumStats(tableParts).plus(shards.getFirstStats()))));
        });
  }

  /** The coordinator's own groups, and then the kept shards. */
  private record Sources(
      ClusterSession session,
      ShardParts shards,
      List<LocalSource> localSources,
      AtomicReference<ScanStats> unreportedStats)
      implements GroupSources {
    @Override
    public int getSourceCount() {
      return localSources.size() + shards.getKeptCount();
    }

    @Override
    public CompletableFuture<PartialResult> fetchGroups(int index, GroupSelection selection) {
      return (index < localSources.size()
              ? localSources.get(index).fetchGroups(selection)
              : shards.fetchGroups(index - localSources.size(), selection))
          .thenApply(
              groups ->
                  groups.withStats(
                      groups.getStats().plus(unreportedStats.getAndSet(ScanStats.NONE))));
    }

    @Override
    public void reportProgress(MergeProgress progress) {
      session.reportProgress(progress);
    }
  }
}
