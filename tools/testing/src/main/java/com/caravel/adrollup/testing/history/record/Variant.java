package com.caravel.adrollup.testing.history.record;

import java.util.List;

/**
 * The bodies that are sent for one identity, in their order of precedence at equal times of saving:
 * a later constant wins.
 *
 * <p>Each variant's revenue is a different power of two, so a block's revenue sum consists of one
 * bit field per variant, which holds the number of events that were counted with that body.
 */
public enum Variant {
  COSTLIER_CONFLICT(0, 7),
  ORIGINAL(0, 0),
  CHEAPER_CONFLICT(0, -5),
  REVISION(1, 11),
  VOID(2, 13);

  public static final List<Variant> ALL = List.of(values());

  private static final int COUNT_BITS = 13;

  private final int revision;
  private final long costOffset;

  Variant(int revision, long costOffset) {
    this.revision = revision;
    this.costOffset = costOffset;
  }

  public int getRevision() {
    return revision;
  }

  public long getCostOffset() {
    return costOffset;
  }

  @SuppressWarnings("EnumOrdinal") // The declaration order is the precedence.
  public int getRank() {
    return ordinal();
  }

  public long getRevenue() {
    return 1L << (COUNT_BITS * getRank());
  }

  /** Returns how many events of this variant are in the revenueSum of one block. */
  public long decodeCount(long revenueSum) {
    return (revenueSum >>> (COUNT_BITS * getRank())) & ((1 << COUNT_BITS) - 1);
  }
}
