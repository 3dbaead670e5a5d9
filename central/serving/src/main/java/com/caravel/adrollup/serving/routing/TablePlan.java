package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.engine.gather.ReportGatherer;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.Subquery;
import com.caravel.adrollup.model.query.GroupKey;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.query.admission.FlowKeys;
import com.caravel.adrollup.query.session.ShardRequest;
import com.caravel.adrollup.serving.placement.TableSlot;
import com.caravel.adrollup.serving.shard.TableSpan;
import com.caravel.adrollup.serving.table.TableSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The tables of one query, and what it first asks of the shards. Immutable. */
final class TablePlan {
  /** A shard's ordinary groups pass through the coordinator up to this share of a round. */
  private static final int INLINE_DIVISOR = 16;

  /** A shard with fewer groups than this saves the second round of a top-N. */
  private static final int MIN_LEADING_DIVISOR = 64;

  final ReportQuery query;
  final List<TableLayer> layers;

  /** The query with the partition key as a further key, if a layer needs one. Deltas have it. */
  final ReportQuery keyedQuery;

  /** Whether the query probably reads few rows, so that repeating a scan costs little. */
  final boolean isSimple;

  TablePlan(ReportQuery query, List<TableLayer> layers) {
    isSimple = FlowKeys.isSimpleFlow(FlowKeys.getFlowKey(query));
    this.query = query;
    this.layers = layers;
    List<GroupKey> keys = new ArrayList<>(query.groupBy());
    layers.stream()
        .filter(layer -> !layer.hasDisjointGroups(query))
        .findFirst()
        .ifPresent(layer -> keys.add(layer.getPartitionKey()));
    keyedQuery =
        keys.size() == query.groupBy().size() ? query : query.toBuilder().groupBy(keys).build();
  }

  /** Returns the advertiser of {@code query}, or {@link TableSlot#ALL_ADVERTISERS}. */
  static long getAdvertiser(ReportQuery query) {
    return Objects.requireNonNullElse(query.advertiser(), TableSlot.ALL_ADVERTISERS);
  }

  /** Returns the whole quarter hours of {@code query}, which may be an inverted range. */
  static TimeRange getWholeCells(ReportQuery query) {
    return new TimeRange(
        Math.ceilDiv(query.fromMs(), TableSpec.CELL_MS) * TableSpec.CELL_MS,
        Math.floorDiv(query.toMs(), TableSpec.CELL_MS) * TableSpec.CELL_MS);
  }

  /** Returns {@code subquery} with all sums that a holder needs of the groups that it adds. */
  static Subquery addEventCount(Subquery subquery) {
    Set<Metric> sums = new TreeSet<>(subquery.query().getRequiredSums());
    sums.addAll(subquery.scope().nonZeroSums());
    sums.add(Metric.EVENTS);
    return subquery.changeQuery(builder -> builder.metrics(List.copyOf(sums)));
  }

  /** Returns whether some targets must read other spans than {@link #listSpansByLayer()}. */
  boolean hasRevertedTargets() {
    return layers.stream().anyMatch(layer -> !layer.revertedTargetsByDay().isEmpty());
  }

  List<List<TableSpan>> listSpansByLayer(int targetIndex) {
    return layers.stream().map(layer -> layer.listTargetSpans(targetIndex)).toList();
  }

  List<List<TableSpan>> listSpansByLayer() {
    return layers.stream().map(TableLayer::spans).toList();
  }

  /**
   * Returns the shards' first call. It selects all ordinary groups if they are few. For a top-N by
   * a sum it is the search's own first round, so that no scan is wasted if they are not.
   */
  ShardRequest<ConfirmOperation.Parameters> createFirstRequest(
      ReportGatherer limits, int maxDeltaRowCount, int shardCount, @Nullable TimeRange sealDays) {
    int maxRowCount = Math.max(1, limits.maxRoundRowCount() / INLINE_DIVISOR / shardCount);
    Subquery all = addEventCount(new Subquery(query));
    GroupSelection selection;
    if (limits.startsWithLeadingGroups(query, shardCount)) {
      selection =
          all.selectLeadingGroups(
              Math.max(
                  limits.getFirstFetchRowCount(query.limit()),
                  limits.maxRoundRowCount() / MIN_LEADING_DIVISOR / shardCount),
              List.of());
    } else {
      selection = all.selectAllGroups(maxRowCount, List.of());
      if (query.advertiser() != null && (!isSimple || !TableSlot.fitsSummary(query))) {
        selection = selection.toProbe();
      }
    }
    return new ShardRequest<>(
        keyedQuery,
        new ConfirmOperation.Parameters(
            listSpansByLayer(),
            Math.ceilDiv(maxDeltaRowCount, shardCount),
            query.groupBy().size(),
            selection,
            sealDays));
  }
}
