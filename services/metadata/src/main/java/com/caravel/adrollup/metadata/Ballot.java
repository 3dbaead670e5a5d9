package com.caravel.adrollup.metadata;

import java.util.Comparator;

/** Orders the attempts to choose entries, first by the entry's index. nonce is random. */
record Ballot(long index, long round, long nonce) implements Comparable<Ballot> {
  static final Ballot NONE = new Ballot(0, 0, 0);

  private static final Comparator<Ballot> ORDER =
      Comparator.comparingLong(Ballot::index)
          .thenComparingLong(Ballot::round)
          .thenComparingLong(Ballot::nonce);

  @Override
  public int compareTo(Ballot other) {
    return ORDER.compare(this, other);
  }
}
