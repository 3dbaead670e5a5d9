package com.caravel.adrollup.store;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.Comparator;

/**
 * The times of saving in [fromMs, toMs). It selects the bodies of a day that were first saved then,
 * winners or not, so every replica selects the same ones in any order of arrival.
 */
public record SavedRange(long fromMs, long toMs) implements Comparable<SavedRange> {
  /** Precedes every time of saving, including an unknown one. */
  public static final long START_MS = Long.MIN_VALUE;

  /** The end of {@link #SEALED}, which follows every other cutoff. */
  public static final long SEALED_CUTOFF_MS = Long.MAX_VALUE;

  /** Selects the winners of a day's seal instead, whenever they were saved. */
  public static final SavedRange SEALED = new SavedRange(START_MS, SEALED_CUTOFF_MS);

  private static final Comparator<SavedRange> ORDER =
      Comparator.comparingLong(SavedRange::fromMs).thenComparingLong(SavedRange::toMs);

  @JsonIgnore
  public boolean isSealed() {
    return toMs == SEALED_CUTOFF_MS;
  }

  public boolean overlapsRange(SavedRange other) {
    return fromMs < other.toMs && other.fromMs < toMs;
  }

  @Override
  public int compareTo(SavedRange other) {
    return ORDER.compare(this, other);
  }
}
