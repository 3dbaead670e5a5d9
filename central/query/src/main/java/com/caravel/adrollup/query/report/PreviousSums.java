package com.caravel.adrollup.query.report;

import com.caravel.adrollup.engine.result.KeyColumn;
import com.caravel.adrollup.engine.result.LongColumn;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.ResultMerger;
import com.caravel.adrollup.engine.result.SumColumn;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.query.result.Sums;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A row's sums in the comparison range. They follow the {@code group_by} columns as two more key
 * columns per sum, low bits first, so that sorting, spilling and encoding keep them with their row.
 *
 * @param sums the query's required sums, in order
 */
record PreviousSums(PartialResult result, int rowIndex, int keyCount, List<Metric> sums)
    implements Sums {
  /** Returns {@code rows} with the total of their groups' parts in {@code previousGroups}. */
  static PartialResult attachSums(
      ReportQuery query, PartialResult rows, List<PartialResult> previousGroups) {
    ResultMerger merger =
        new ResultMerger(
            Stream.concat(
                    Stream.of(clearSums(query.getRequiredSums(), rows)), previousGroups.stream())
                .toList());
    // The groups of rows come first, in their order.
    PartialResult previous =
        merger.buildResult().selectRows(IntStream.range(0, rows.getRowCount()).toArray());
    List<KeyColumn> keys = new ArrayList<>(listKeyColumns(query, rows));
    query.getRequiredSums().forEach(sum -> keys.addAll(splitSums(previous, sum)));
    return rows.withKeys(keys);
  }

  /** Returns the two key columns for the column {@code sum} of {@code rows}. */
  static List<KeyColumn> splitSums(PartialResult rows, Metric sum) {
    long[] lowBits = new long[rows.getRowCount()];
    long[] highBits = new long[rows.getRowCount()];
    for (int row = 0; row < rows.getRowCount(); row++) {
      Sums sums = new ResultRow(rows, row, null);
      lowBits[row] = sums.getLowBits(sum);
      highBits[row] = sums.getHighBits(sum);
    }
    return List.of(new LongColumn(lowBits), new LongColumn(highBits));
  }

  /** Returns the previous values of {@code sum} in a result of {@link #attachSums}. */
  static SumColumn extractSums(ReportQuery query, PartialResult rows, Metric sum) {
    int keyIndex = query.groupBy().size() + 2 * List.copyOf(query.getRequiredSums()).indexOf(sum);
    SumColumn column =
        new SumColumn(
            IntStream.range(0, rows.getRowCount())
                .mapToLong(row -> rows.getLongKey(keyIndex, row))
                .toArray());
    for (int row = 0; row < rows.getRowCount(); row++) {
      long carry =
          rows.getLongKey(keyIndex + 1, row) + (rows.getLongKey(keyIndex, row) >>> (Long.SIZE - 1));
      column.addShifted(row, 2 * carry, Long.SIZE - 1);
    }
    return column;
  }

  /** Returns {@code groups} with only {@code sums}, all at zero. */
  static PartialResult clearSums(Collection<Metric> sums, PartialResult groups) {
    SumColumn zeros = new SumColumn(new long[groups.getRowCount()]);
    return groups.withSums(sums, _ -> zeros);
  }

  @Override
  public long getLowBits(Metric sum) {
    return sum.isFormula()
        ? sum.computeInteger(this::getExactSum).longValue()
        : result.getLongKey(keyCount + 2 * sums.indexOf(sum), rowIndex);
  }

  @Override
  public long getHighBits(Metric sum) {
    return sum.isFormula()
        ? sum.computeInteger(this::getExactSum).shiftRight(Long.SIZE).longValue()
        : result.getLongKey(keyCount + 2 * sums.indexOf(sum) + 1, rowIndex);
  }

  private static List<KeyColumn> listKeyColumns(ReportQuery query, PartialResult groups) {
    return IntStream.range(0, query.groupBy().size()).mapToObj(groups::getKeyColumn).toList();
  }
}
