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
      subtractInts(matches, operandMatches, count);
    }
    extractSigns(matches, count);
    batch.releaseScratch(operandMatches);
  }

  // The loops are in methods of their own, which stay compiled when a new operand type appears.
  private static void subtractInts(int[] values, int[] subtracted, int count) {
    for (int row = 0; row < count; row++) {
      values[row] -= subtracted[row];
    }
  }

  private static void extractSigns(int[] values, int count) {
    for (int row = 0; row < count; row++) {
      values[row] >>>= Integer.SIZE - 1;
    }
  }
}
