package com.caravel.adrollup.serving.scan;

import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.HashPredicate;
import com.caravel.adrollup.engine.result.KeyRestriction;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.PlanProfile;
import com.caravel.adrollup.engine.result.SumColumn;
import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.query.DimensionKey;
import com.caravel.adrollup.model.query.GroupKey;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.SortKey;
import com.caravel.adrollup.serving.table.StoredSum;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What one call reads, and how it codes, filters and orders its groups. Immutable. */
final class ScanPlan {
  /** A sum whose terms' absolute values total less than this fits in a long. */
  private static final double MAX_NARROW_MAGNITUDE = 0x1p62;

  private static final long SOURCE_BYTES = 500;

  final ScanInput input;
  final ReportQuery query;
  final GroupSelection selection;
  final List<Source> sources;
  final QueryAxes axes;
  final GroupKeys keys;
  final SumColumns layout;
  final KeyFilter.Junction filter;

  /** The restrictions of the selection's scope to ranges of keys. */
  final List<Cutoff> keyRanges = new ArrayList<>();

  final @Nullable HashPredicate hashPredicate;
  final GroupHasher hasher;

  /** The leading fields of the total order that have sort values. */
  final SortField[] order;

  /** The restriction of the selection's scope to some groups. */
  final @Nullable PointFilter points;

  final DeltaRows delta;
  final PlanProfile profile;

  ScanPlan(ScanInput input, ScanContext context) {
    this.input = input;
    query = input.query();
    selection = input.selection();
    List<PartialResult> deltas = input.deltas();
    sources = Source.listSources(input);
    context.memory.reserve(SOURCE_BYTES * sources.size());
    axes = new QueryAxes(query, sources, context.unions);
    keys = new GroupKeys(query.groupBy(), axes);
    filter =
        new FilterCompiler(query, axes, Source.estimateRowCount(sources))
            .compileFilter(selection.scope());
    hashPredicate = selection.restrictsHashes() ? new HashPredicate(selection) : null;

    hasher = new GroupHasher(keys, hashPredicate == null ? 0 : Source.estimateRowCount(sources));
    Set<Metric> sums = new TreeSet<>(Set.of(Metric.EVENTS));
    sums.addAll(query.getRequiredSums());
    sums.addAll(selection.scope().nonZeroSums());
    List<PartialResult> deltaRows = DeltaRows.selectRows(deltas, query, selection, sums);
    context.memory.reserve(2 * deltaRows.stream().mapToLong(PartialResult::estimateByteSize).sum());
    layout =
        new SumColumns(
            sums,
            needsWideSums(sources, deltaRows, sums),
            hasOtherEvents(sources, deltaRows, sums));
    sources.forEach(source -> source.mapSums(layout));
    delta = new DeltaRows(deltaRows, keys, layout);
    profile =
        new PlanProfile(
            Source.estimateRowCount(sources)
                + deltaRows.stream().mapToLong(PartialResult::getRowCount).sum(),
            0,
            sources.stream().allMatch(source -> source.section.nonNegative())
                && deltas.stream()
                    .allMatch(rows -> rows.getRowCount() == 0 || rows.getProfile().nonNegative()));
    order =
        query.getTotalOrder().stream()
            .takeWhile(
                sortKey ->
                    isTopN()
                        && (!(sortKey.field() instanceof Metric metric)
                            || layout.readsMetric(metric)))
            .map(this::createField)
            .toArray(SortField[]::new);
    for (KeyRestriction restriction : selection.scope().restrictions()) {
      if (restriction.relation() == KeyRestriction.Relation.UP_TO) {
        keyRanges.add(createKeyRange(restriction));
      }
    }
    points = createPoints().orElse(null);
  }

  /** Returns an upper bound of the number of groups. */
  double countMaxGroups() {
    return Math.min(
        (double) profile.rowCount(), keys.countCombinations() + delta.countUnmatchedRows());
  }

  boolean isTopN() {
    return query.hasLimit() && query.limit() <= selection.maxRowCount();
  }

  private SortField createField(SortKey sortKey) {
    if (sortKey.field() instanceof Metric metric) {

      boolean startsAtZero =
          !sortKey.descending()
              && selection.scope().nonZeroSums().isEmpty()
              && !metric.mayBeNegativeUnchecked()
              && (!metric.dependsOnAmounts() || profile.nonNegative());
      return new SortField.Measured(
          metric,
          layout.createReader(metric),
          sortKey.descending(),
          startsAtZero ? 0 : Long.MIN_VALUE);
    }
    int keyIndex = query.groupBy().indexOf((GroupKey) sortKey.field());
    return SortField.Key.createField(keys, keyIndex, sortKey.descending(), filter);
  }

  /** Values of the only dimension of {@code group_by} are points too, which an iceberg may have. */
  private Optional<PointFilter> createPoints() {
    List<GroupKey> dimensionKeys =
        query.groupBy().stream().filter(DimensionKey.class::isInstance).toList();
    Optional<PointFilter> found = Optional.empty();
    for (KeyRestriction restriction : selection.scope().restrictions()) {
      List<GroupKey> columns =
          restriction.resolveKeys(query).stream()
              .map(sortKey -> (GroupKey) sortKey.field())
              .toList();
      if (restriction.relation() == KeyRestriction.Relation.POINTS
          || (restriction.relation() == KeyRestriction.Relation.IN
              && columns.equals(dimensionKeys))) {
        found = Optional.of(new PointFilter(axes, columns, restriction.decodeKeys()));
      }
    }
    return found;
  }

  private Cutoff createKeyRange(KeyRestriction restriction) {
    SortField[] fields =
        restriction.resolveKeys(query).stream().map(this::createField).toArray(SortField[]::new);
    PartialResult lastKeys = restriction.decodeKeys();
    long[] values = new long[fields.length];
    Arrays.setAll(values, field -> ((SortField.Key) fields[field]).findSortValue(lastKeys, field));
    return new Cutoff(fields, values);
  }

  /** Returns false only if {@code sums} has the built-in counts, and they count every event. */
  private static boolean hasOtherEvents(
      List<Source> sources, List<PartialResult> deltas, Set<Metric> sums) {
    List<Metric> counts = Metric.SUMS.subList(0, EventType.BUILT_IN_COUNT);
    return !sums.containsAll(counts)
        || sums.stream().anyMatch(Metric::isDeclared)
        || sources.stream().anyMatch(source -> source.sumTargets.length > counts.size())
        || deltas.stream().anyMatch(ScanPlan::hasDeclaredTypes);
  }

  private static boolean hasDeclaredTypes(PartialResult rows) {
    SumColumn events = rows.getSums(Metric.EVENTS);
    SumColumn impressions = rows.getSums(Metric.IMPRESSIONS);
    SumColumn clicks = rows.getSums(Metric.CLICKS);
    SumColumn conversions = rows.getSums(Metric.CONVERSIONS);
    return IntStream.range(0, rows.getRowCount())
        .anyMatch(
            row ->
                events.getLong(row)
                    != impressions.getLong(row) + clicks.getLong(row) + conversions.getLong(row));
  }

  /** Returns whether a sum may exceed 64 bits, or throws if even the coarse columns may fail. */
  private static boolean needsWideSums(
      List<Source> sources, List<PartialResult> deltas, Set<Metric> sums) {
    double magnitude = 0;
    double coarseError = 0;
    for (Source source : sources) {
      magnitude += source.section.magnitude();
      coarseError += source.section.getMaxCoarseError();
    }
    List<Metric> amounts = sums.stream().filter(Metric::dependsOnAmounts).toList();
    for (PartialResult delta : deltas) {
      coarseError += Math.scalb((double) delta.getRowCount(), StoredSum.COARSE_SHIFT - 1);
      for (Metric amount : amounts) {
        SumColumn column = delta.getSums(amount);
        for (int row = 0; row < delta.getRowCount(); row++) {
          magnitude += Math.abs(column.getDouble(row));
        }
      }
    }
    if (amounts.isEmpty() || magnitude < MAX_NARROW_MAGNITUDE) {
      return false;
    }
    if (magnitude >= StoredSum.MAX_MAGNITUDE || coarseError >= MAX_NARROW_MAGNITUDE) {
      throw new ServiceException(
          ErrorCategory.TOO_LARGE,
          "query_memory_exceeded",
          "The report's absolute amounts total %g, which serving tables cannot add exactly."
              .formatted(magnitude));
    }
    return true;
  }
}
