package com.caravel.adrollup.serving.build;

/**
 * Replaces the codes of rows, which have {@code depths}, by those of their prefixes of {@code
 * targetDepths}, and their slots by those in {@code targetSlots}, unless that is empty. Immutable.
 */
@SuppressWarnings("ArrayRecordComponent")
record KeyShortener(RowLayout layout, int[] depths, int[] targetDepths, int[] targetSlots) {
  /** Returns one that changes no key. */
  static KeyShortener createIdentity(RowLayout layout) {
    return new KeyShortener(layout, new int[0], new int[0], new int[0]);
  }

  /** Changes and returns {@code batch}. */
  ColumnBatch shortenKeys(ColumnBatch batch) {
    int rowCount = batch.getRowCount();
    for (int word = 0; word < layout.keyWordCount; word++) {
      long omittedBits = 0;
      for (int axis = 0; axis < depths.length; axis++) {
        boolean isOmitted = layout.getWord(axis) == word && targetDepths[axis] == 0;
        omittedBits = isOmitted ? layout.fillCode(omittedBits, axis) : omittedBits;
      }
      long[] keys = batch.columns[word];
      for (int row = 0; omittedBits != 0 && row < rowCount; row++) {
        keys[row] &= ~omittedBits;
      }
    }
    for (int axis = 0; axis < depths.length; axis++) {
      for (int depth = depths[axis];
          targetDepths[axis] > 0 && depth > targetDepths[axis];
          depth--) {
        layout.translateCodes(
            batch.columns[layout.getWord(axis)],
            rowCount,
            axis,
            layout.axes.get(axis).getParentCodes(depth));
      }
    }
    // The batch of a sample has only keys.
    if (targetSlots.length > 0 && batch.columns.length > layout.keyWordCount) {
      long[] slots = batch.columns[layout.keyWordCount];
      for (int row = 0; row < rowCount; row++) {
        slots[row] = targetSlots[(int) slots[row]];
      }
    }
    return batch;
  }
}
