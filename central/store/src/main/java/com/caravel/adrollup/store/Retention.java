package com.caravel.adrollup.store;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import java.util.Collections;
import java.util.Set;
import java.util.TreeSet;

/**
 * What a store no longer keeps. It only ever grows, so folding cannot bring rows back.
 *
 * <p>Between the two floors a store keeps the long-term rollups: by campaign and quarter hour; and
 * by day, in UTC and in the advertiser's zone, and either one {@link DimensionGroup} or campaign,
 * country and device.
 *
 * @param rawFloorMs the start of the first UTC day whose raw rows are kept, or Long.MIN_VALUE
 * @param rollupFloorMs the same for rollups; at most rawFloorMs
 * @param purgedAdvertisers the advertisers of which nothing is kept
 */
public record Retention(long rawFloorMs, long rollupFloorMs, Set<Long> purgedAdvertisers) {
  public static final Retention KEEP_ALL = new Retention(Long.MIN_VALUE, Long.MIN_VALUE, Set.of());

  public Retention {
    if (!isFloor(rawFloorMs) || !isFloor(rollupFloorMs) || rollupFloorMs > rawFloorMs) {
      throw new IllegalArgumentException(
          "rollupFloorMs=%d and rawFloorMs=%d must be ascending starts of UTC days"
              .formatted(rollupFloorMs, rawFloorMs));
    }
    purgedAdvertisers = Collections.unmodifiableSortedSet(new TreeSet<>(purgedAdvertisers));
  }

  /** Returns the retention that drops what either this one or other drops. */
  public Retention union(Retention other) {
    Set<Long> advertisers = new TreeSet<>(purgedAdvertisers);
    advertisers.addAll(other.purgedAdvertisers);
    return new Retention(
        Math.max(rawFloorMs, other.rawFloorMs),
        Math.max(rollupFloorMs, other.rollupFloorMs),
        advertisers);
  }

  /** Returns whether this drops everything of one UTC day that other drops. */
  public boolean dropsAllOf(Retention other, long dayStartMs) {
    return purgedAdvertisers.containsAll(other.purgedAdvertisers)
        && (dayStartMs < rawFloorMs || dayStartMs >= other.rawFloorMs)
        && (dayStartMs < rollupFloorMs || dayStartMs >= other.rollupFloorMs);
  }

  public boolean isPurged(long advertiser) {
    return !purgedAdvertisers.isEmpty() && purgedAdvertisers.contains(advertiser);
  }

  /** Returns whether dictionary has tuples of a purged advertiser, so that it takes no more. */
  public boolean hasPurgedAdvertiser(StoreDictionary dictionary) {
    return purgedAdvertisers.stream()
        .anyMatch(advertiser -> dictionary.findValueCode(Dimension.ADVERTISER, advertiser) >= 0);
  }

  private static boolean isFloor(long timeMs) {
    return timeMs == Long.MIN_VALUE || Grain.DAY.getCellStart(timeMs) == timeMs;
  }
}
