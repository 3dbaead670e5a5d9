package com.caravel.adrollup.store;

import java.util.Map;

/**
 * The JSON-mappable digests by which two replicas find the rows in which they differ. Late events
 * spread the rows that a replica has missed over two days of event time, but their times of saving
 * are close together. So recent bodies are summed by their time of saving, and only the others by
 * the hour of their event time.
 *
 * @param digestsByHour by the start of the hour, for the bodies saved before {@link Buckets#fromMs}
 * @param digestsByBucket by {@link Buckets#getIndex}, for the other bodies
 */
public record RowSummary(
    Buckets buckets, Map<Long, RowDigest> digestsByHour, Map<Long, RowDigest> digestsByBucket) {
  /** Divides the times of saving from fromMs on into ranges of widthMs. The last one has no end. */
  public record Buckets(long fromMs, long widthMs) {
    /** The index of all times before fromMs. */
    public static final long NONE = -1;

    public static final int MAX_INDEX = 2_048;

    /** Returns buckets that divide [fromMs, toMs) evenly. */
    public static Buckets divideRange(long fromMs, long toMs) {
      return new Buckets(fromMs, 1 + Math.max(0, toMs - fromMs) / MAX_INDEX);
    }

    public long getIndex(long savedAtMs) {
      return savedAtMs < fromMs ? NONE : Math.min(MAX_INDEX, (savedAtMs - fromMs) / widthMs);
    }
  }
}
