package com.caravel.adrollup.engine.scan;

import java.util.Arrays;
import java.util.List;

/** A condition on rows, evaluated a batch at a time. Thread-safe. */
@FunctionalInterface
public interface RowPredicate {
  /**
   * Writes the ascending positions, within the selection of {@code batch}, of the rows that match.
   *
   * @return the number of matches
   */
  int findMatches(RowBatch batch, int[] positions);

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
    byte[] acceptedCounts = new byte[operands.size() + 1];
    Arrays.fill(acceptedCounts, minCount, acceptedCounts.length, (byte) 1);
    return (batch, positions) -> {
      int[] matchCounts = new int[batch.getSelectedCount()];
      for (RowPredicate operand : operands) {
        int count = operand.findMatches(batch, positions);
        for (int index = 0; index < count; index++) {
          matchCounts[positions[index]]++;
        }
      }
      return Kernels.selectByTable(acceptedCounts, matchCounts, matchCounts.length, positions);
    };
  }
}
