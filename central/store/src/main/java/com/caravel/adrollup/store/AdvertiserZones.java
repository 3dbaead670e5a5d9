package com.caravel.adrollup.store;

/**
 * The time zones in which advertisers usually read their reports. Rollups by hour and day follow
 * them, so a wrong zone costs only speed. Thread-safe.
 */
@FunctionalInterface
public interface AdvertiserZones {
  AdvertiserZones UTC = (_, _) -> 0;

  /** Returns the offset from UTC of advertiser's zone at timeMs. May read local files. */
  long getOffsetMs(long advertiser, long timeMs);
}
