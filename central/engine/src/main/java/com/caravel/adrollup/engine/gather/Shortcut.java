package com.caravel.adrollup.engine.gather;

/** The ways in which a merge avoids receiving the keys of every group. */
public enum Shortcut {
  /** No group can satisfy {@code having}. */
  UNSATISFIABLE_HAVING,
  /** See {@link LeadingKeyTopN}. */
  LEADING_KEYS,
  /** See {@link SparseTopN}. */
  SPARSE_SUMS,
  /** A {@link SparseTopN} that continues with the groups whose sum is 0. */
  ZERO_GROUPS,
  /** See {@link KeyRangeTopN}. */
  KEY_RANGE,
  /** A {@link KeyRangeTopN} over the parts that satisfy {@link PartConditions}. */
  CONDITIONAL_KEY_RANGE,
  /** See {@link ThresholdTopN}. */
  THRESHOLD,
  /** A {@link CandidateSearch} with {@link PartConditions}. */
  PART_CONDITIONS,
  /** A {@link CandidateSearch} by the cost of clicks. */
  CLICK_COST,
  /** A {@link CandidateSearch} with a {@link SemiJoin}. */
  SEMI_JOIN,
  /** One of {@link HashRanges} is reduced to its leading groups, unless it exceeds a round. */
  RANKED_RANGE;

  /** Observes the shortcuts that merges try. */
  @FunctionalInterface
  public interface Listener {
    void recordOutcome(Shortcut shortcut, boolean isProven);
  }
}
