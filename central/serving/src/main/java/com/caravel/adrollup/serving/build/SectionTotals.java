package com.caravel.adrollup.serving.build;

import com.caravel.adrollup.serving.table.Section;
import com.caravel.adrollup.serving.table.SumSpec;

/** What the input has of one advertiser so far. Not thread-safe. */
final class SectionTotals {
  final long advertiser;
  long eventCount;
  long rowCount;
  double magnitude;
  double totalCost;
  private boolean nonNegative = true;
  private long nonZeroMask;

  SectionTotals(long advertiser) {
    this.advertiser = advertiser;
  }

  /** Adds a row of {@link InputRows#sums}. */
  void addRow(long[][] sums, int row, int typeIndex) {
    long count = sums[0][row];
    if (count <= 0) {
      throw new IllegalArgumentException("A row has events=%d, expected more".formatted(count));
    }
    eventCount = Math.addExact(eventCount, count);
    rowCount++;
    nonZeroMask |= Section.getMaskBit(typeIndex, 0);
    for (int sum = 1; sum < sums.length; sum++) {
      double amount = (double) sums[sum][row];
      magnitude += Math.abs(amount);
      totalCost += sum == SumSpec.COST_INDEX ? amount : 0;
      nonNegative &= amount >= 0;
      nonZeroMask |= amount == 0 ? 0 : Section.getMaskBit(typeIndex, sum);
    }
  }

  Section toSection(long rollupsOffset) {
    return new Section(
        advertiser, rollupsOffset, eventCount, rowCount, magnitude, nonNegative, nonZeroMask);
  }

  boolean isNonNegative() {
    return nonNegative;
  }

  boolean hasCoarseSums() {
    return magnitude >= SumSpec.MIN_COARSE_MAGNITUDE;
  }
}
