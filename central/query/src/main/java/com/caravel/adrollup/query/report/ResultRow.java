package com.caravel.adrollup.query.report;

import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.query.result.ReportRow;
import com.caravel.adrollup.query.result.Sums;
import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A view of one row of a {@link PartialResult}. */
public record ResultRow(PartialResult result, int rowIndex, @Nullable Sums previousSums)
    implements ReportRow {
  /** Returns a view of all rows of {@code result}. */
  public static List<ReportRow> listRows(PartialResult result) {
    return createLazyList(result.getRowCount(), row -> new ResultRow(result, row, null));
  }

  /** Returns a view of the finished rows of {@code query}, with any {@link PreviousSums}. */
  public static List<ReportRow> listRows(ReportQuery query, PartialResult result) {
    if (query.isComposite()) {
      CompositeLayout layout = new CompositeLayout(query);
      return createLazyList(result.getRowCount(), row -> layout.createRow(result, row));
    }
    if (query.options().comparisonRange() == null) {
      return listRows(result);
    }
    List<Metric> sums = List.copyOf(query.getRequiredSums());
    return createLazyList(
        result.getRowCount(),
        row ->
            new ResultRow(
                result, row, new PreviousSums(result, row, query.groupBy().size(), sums)));
  }

  /** Returns a list of {@code rowCount} rows that creates each one when it is read. */
  private static List<ReportRow> createLazyList(int rowCount, IntFunction<ReportRow> rowFactory) {
    return new AbstractList<>() {
      @Override
      public ReportRow get(int index) {
        return rowFactory.apply(Objects.checkIndex(index, rowCount));
      }

      @Override
      public int size() {
        return rowCount;
      }
    };
  }

  @Override
  public long getLongKey(int keyIndex) {
    return result.getLongKey(keyIndex, rowIndex);
  }

  @Override
  public byte[] getTextKey(int keyIndex) {
    return result.getTextKey(keyIndex, rowIndex);
  }

  @Override
  public long getLowBits(Metric sum) {
    return result.getSums(sum).getLong(rowIndex);
  }

  @Override
  public long getHighBits(Metric sum) {
    return fitsInLong(sum)
        ? getLowBits(sum) >> 63
        : result.getSums(sum).getBigInteger(rowIndex).shiftRight(Long.SIZE).longValue();
  }

  @Override
  public boolean fitsInLong(Metric sum) {
    return result.getSums(sum).fitsInLong(rowIndex);
  }

  @Override
  public @Nullable Sums getPreviousSums() {
    return previousSums;
  }
}
