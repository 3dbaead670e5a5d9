package com.caravel.adrollup.log;

/**
 * A site node's wall time, and what its peers' clocks say about it.
 *
 * @param groupTimeMs wallTimeMs or, if both peers disagree with it, the median of the three clocks
 */
public record ClockReading(long wallTimeMs, long groupTimeMs, Agreement agreement) {
  /** The relation between a node's clock and those of its two peers. */
  public enum Agreement {
    /** Both peers agree with the node. */
    UNANIMOUS,
    /** One peer agrees with the node. */
    CONFIRMED,
    /** No two clocks of the group are known to agree. */
    UNCONFIRMED,
    /** The peers agree with each other, and not with the node. */
    WRONG
  }
}
