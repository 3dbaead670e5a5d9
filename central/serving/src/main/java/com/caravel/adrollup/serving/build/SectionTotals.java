package com.caravel.adrollup.serving.build;

import com.caravel.adrollup.serving.table.Section;
import com.caravel.adrollup.serving.table.StoredSum;

/** What the input has of one advertiser so far. Not thread-safe. */
final class SectionTotals {
  final long advertiser;

  /** Has the bit of the number of each sum that is not 0 in some row. */
  int usedSumMask;

  int maxTypeCode;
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
    maxTypeCode = Math.max(maxTypeCode, typeIndex);
    nonZeroMask |= Section.getMaskBit(typeIndex, 0);
    for (int sum = 1; sum < sums.length; sum++) {
      double amount = (double) sums[sum][row];
      magnitude += Math.abs(amount);
      usedSumMask |= amount == 0 ? 0 : 1 << sum;
      totalCost += sum == StoredSum.COST_NUMBER ? amount : 0;
      nonNegative &= amount >= 0 || sum >= StoredSum.BUILT_IN_COUNT;
      nonZeroMask |= amount == 0 ? 0 : Section.getMaskBit(typeIndex, sum);
    }
  }

  /** Adds what another table's {@code section} says about its events, and its entries may hide. */
  void addFlags(Section section) {
    nonNegative &= section.nonNegative();
    nonZeroMask |= section.nonZeroMask();
  }

  Section toSection(long rollupsOffset) {
    return new Section(
        advertiser, rollupsOffset, eventCount, rowCount, magnitude, nonNegative, nonZeroMask);
  }

  boolean isNonNegative() {
    return nonNegative;
  }

  boolean hasCoarseSums() {
    return magnitude >= StoredSum.MIN_COARSE_MAGNITUDE;
  }
}
