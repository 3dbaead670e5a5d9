package com.caravel.adrollup.engine.scan;

import com.caravel.adrollup.model.query.Metric;
import java.util.List;

/** A condition on rows, evaluated a batch at a time. Thread-safe. */
@FunctionalInterface
public interface RowPredicate {
  /**
   * Sets {@code matches[i]} to 1 if the i-th selected row of {@code batch} matches, or else to 0.
   */
  void evaluateRows(RowBatch batch, int[] matches);

  /**
   * Fills one part of the tables that a scan of {@code rowCount} rows would mostly fill on first
   * use. That is slow, because each write evicts a line from the other threads' caches.
   */
  default void prepareTables(long rowCount, int partIndex, int partCount) {}

  static RowPredicate matchNonZero(Metric sum) {
    int sumIndex = Metric.SUMS.indexOf(sum);
    return (batch, matches) -> {
      long[] values = batch.readMeasure(sumIndex);
      int count = batch.getSelectedCount();
      for (int row = 0; row < count; row++) {
        matches[row] = (int) ((values[row] | -values[row]) >>> (Long.SIZE - 1));
      }
    };
  }

  static RowPredicate allOf(List<RowPredicate> operands) {
    return requireMatches(operands, operands.size());
  }

  static RowPredicate anyOf(List<RowPredicate> operands) {
    return requireMatches(operands, 1);
  }

  private static RowPredicate requireMatches(List<RowPredicate> operands, int minCount) {
    return operands.size() == 1 ? operands.getFirst() : new CompoundPredicate(operands, minCount);
  }
}
