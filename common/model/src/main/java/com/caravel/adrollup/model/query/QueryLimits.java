package com.caravel.adrollup.model.query;

/** Limits on the size of a request. A request above one is refused before any work starts. */
public final class QueryLimits {
  public static final int MAX_REQUEST_BYTES = 4 << 20;
  public static final int MAX_FILTER_DEPTH = 64;

  /**
   * The number of filter objects in a request, counting {@code any}, {@code all} and {@code not}.
   */
  public static final int MAX_FILTER_COUNT = 5_000;

  /** The number of values in all filters of a request. */
  public static final int MAX_FILTER_VALUES = 200_000;

  /** The number of {@code starts_with} and {@code contains} values, which are matched in turn. */
  public static final int MAX_FILTER_PATTERNS = 1_000;

  public static final int MAX_HAVING_CONDITIONS = 64;

  public static final int MAX_ADVERTISERS = 10_000;

  /** The length of a comparison range that is grouped by time. */
  public static final int MAX_SHIFTED_DAYS = 4_000;

  /** The longest range with a filter on the hour or weekday, which divides every day. */
  public static final int MAX_DIVIDED_DAYS = 4_000;

  /** The longest range by minutes. Each shard lists every bucket. */
  public static final int MAX_MINUTE_DAYS = 93;

  public static final int MAX_SUBTOTALS = 32;
  public static final int MAX_DEFINED_METRICS = 64;

  private QueryLimits() {}
}
