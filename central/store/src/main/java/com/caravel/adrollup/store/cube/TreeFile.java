package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.store.column.ByteSource;
import java.util.List;

/**
 * The bytes of a file with the trees of tables, and the layout of their rows. Measure 0 of a row is
 * its event count, and the further measures are the amounts.
 *
 * @param amounts cost, revenue, and then declared amounts in ascending order
 */
record TreeFile(ByteSource bytes, List<Measure> amounts) {
  static final List<Measure> BUILT_IN_AMOUNTS =
      List.of(Measure.COST_MICROS, Measure.REVENUE_MICROS);

  int getMeasureCount() {
    return 1 + amounts.size();
  }

  /** Returns the index of amount among the measures, or -1 if it is 0 in all rows. */
  int findAmount(Measure amount) {
    int index = amounts.indexOf(amount);
    return index < 0 ? -1 : 1 + index;
  }

  int getPageBytes(int entryCount) {
    return IndexPage.getByteCount(entryCount, getMeasureCount());
  }
}
