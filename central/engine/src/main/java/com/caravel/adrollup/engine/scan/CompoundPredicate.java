package com.caravel.adrollup.engine.scan;

import java.util.Arrays;
import java.util.List;

/** Matches the rows that at least {@code minCount} of {@code operands} match. */
record CompoundPredicate(List<RowPredicate> operands, int minCount) implements RowPredicate {
  @Override
  public void evaluateRows(RowBatch batch, int[] matches) {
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
  }
}
