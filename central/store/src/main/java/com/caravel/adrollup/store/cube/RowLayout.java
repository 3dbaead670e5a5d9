package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.model.event.Measure;
import java.util.List;

/**
 * The measures of the rows of one section and event type while they are built.
 *
 * @param amounts those of the {@link TreeFile}
 * @param measureMask has a bit for each measure that may be other than 0. The count and the cost
 *     always have one.
 */
record RowLayout(List<Measure> amounts, int measureMask) {
  static final int MIN_MEASURE_MASK = 0b11;

  RowLayout {
    measureMask |= MIN_MEASURE_MASK;
  }

  CodeBatch createBatch(long maxRowCount) {
    return new CodeBatch(maxRowCount, amounts, measureMask);
  }

  int[] listMeasures() {
    int[] measures = new int[Integer.bitCount(measureMask)];
    for (int index = 0, bits = measureMask; bits != 0; bits &= bits - 1) {
      measures[index++] = Integer.numberOfTrailingZeros(bits);
    }
    return measures;
  }
}
