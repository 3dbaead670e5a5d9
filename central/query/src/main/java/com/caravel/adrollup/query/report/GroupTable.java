package com.caravel.adrollup.query.report;

import com.caravel.adrollup.engine.result.KeyColumn;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.ResultMerger;
import com.caravel.adrollup.engine.result.SumColumn;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Groups with their sums in a report's range, and in its comparison range. Immutable.
 *
 * @param previous has the same keys in each row, or is null without a comparison
 */
record GroupTable(PartialResult current, @Nullable PartialResult previous) {
  /** Reads rows of the plain query, in which key columns hold any previous sums. */
  static GroupTable fromRows(ReportQuery query, PartialResult rows) {
    PartialResult current =
        rows.withKeys(
            IntStream.range(0, query.groupBy().size()).mapToObj(rows::getKeyColumn).toList());
    return new GroupTable(
        current,
        query.options().comparisonRange() == null
            ? null
            : current.withSums(
                query.getRequiredSums(), sum -> PreviousSums.extractSums(query, rows, sum)));
  }

  /** Adds up the rows of tables that have equal keys, in the order of their first occurrences. */
  static GroupTable mergeTables(List<GroupTable> tables) {
    return new GroupTable(
        ResultMerger.mergeResults(tables.stream().map(GroupTable::current).toList()),
        tables.getFirst().previous == null
            ? null
            : ResultMerger.mergeResults(
                tables.stream().map(table -> Objects.requireNonNull(table.previous)).toList()));
  }

  /** Returns rows without sums, whose only keys are those at keyIndexes. Rows can then repeat. */
  static PartialResult selectKeys(PartialResult rows, List<Integer> keyIndexes) {
    return new PartialResult(
        rows.getRowCount(), keyIndexes.stream().map(rows::getKeyColumn).toList(), Map.of());
  }

  int getRowCount() {
    return current.getRowCount();
  }

  GroupTable selectRows(int[] rows) {
    return transformResults(result -> result.selectRows(rows));
  }

  GroupTable filterRows(IntPredicate predicate) {
    return selectRows(IntStream.range(0, getRowCount()).filter(predicate).toArray());
  }

  GroupTable withKeys(List<KeyColumn> keys) {
    return transformResults(result -> result.withKeys(keys));
  }

  /** Returns this table with a further column, whose previous values matter with a comparison. */
  GroupTable addSums(
      List<Metric> presentSums, Metric metric, long[] values, long[] previousValues) {
    List<Metric> sums = Stream.concat(presentSums.stream(), Stream.of(metric)).toList();
    return new GroupTable(
        current.withSums(
            sums, sum -> sum.equals(metric) ? new SumColumn(values) : current.getSums(sum)),
        previous == null
            ? null
            : previous.withSums(
                sums,
                sum ->
                    sum.equals(metric)
                        ? new SumColumn(previousValues)
                        : Objects.requireNonNull(previous).getSums(sum)));
  }

  private GroupTable transformResults(Function<PartialResult, PartialResult> function) {
    return new GroupTable(
        function.apply(current), previous == null ? null : function.apply(previous));
  }
}
