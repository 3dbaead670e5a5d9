package com.caravel.adrollup.engine.scan;

import com.caravel.adrollup.model.query.Metric;
import java.util.Arrays;
import java.util.List;

/** A condition on rows, evaluated a batch at a time. Thread-safe. */
@FunctionalInterface
public interface RowPredicate {
  /**
   * Sets {@code matches[i]} to 1 if the i-th selected row of {@code batch} matches, or else to 0.
   */
  void evaluateRows(RowBatch batch, int[] matches);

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

  /** Matches the rows that at least {@code minCount} of {@code operands} match. */
  private static RowPredicate requireMatches(List<RowPredicate> operands, int minCount) {
    if (operands.size() == 1) {
      return operands.getFirst();
    }
    return (batch, matches) -> {
      int count = batch.getSelectedCount();
      int[] operandMatches = batch.acquireScratch();
      // An element becomes negative with its minCount-th match.
      Arrays.fill(matches, 0, count, minCount - 1);
      for (RowPredicate operand : operands) {
        operand.evaluateRows(batch, operandMatches);
        for (int row = 0; row < count; row++) {
          matches[row] -= operandMatches[row];
        }
      }
      for (int row = 0; row < count; row++) {
        matches[row] >>>= Integer.SIZE - 1;
      }
      batch.releaseScratch(operandMatches);
    };
  }
}
