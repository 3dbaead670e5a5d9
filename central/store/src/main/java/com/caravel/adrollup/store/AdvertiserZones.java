package com.caravel.adrollup.store;

import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;

/**
 * The time zones in which advertisers usually read their reports. Rollups by hour and day follow
 * them, so a wrong zone costs only speed until a day expires. Thread-safe.
 */
@FunctionalInterface
public interface AdvertiserZones {
  AdvertiserZones UTC = (_, _) -> 0;

  /** Returns the offset from UTC of advertiser's zone at timeMs. May read local files. */
  long getOffsetMs(long advertiser, long timeMs);

  /**
   * Returns false while a change of a zone may be missing. No day expires meanwhile, because it
   * would keep the wrong zone. Does not block.
   */
  default boolean isCurrent() {
    return true;
  }

  /**
   * Returns whether advertiser has a zone, which tells an offset of 0 from a missing one. May read
   * local files.
   */
  default boolean hasZone(long advertiser) {
    return false;
  }

  /** Returns zones that have the offsets of this, and are current while condition is true. */
  default AdvertiserZones withCurrentCondition(BooleanSupplier condition) {
    return combineFunctions(this, condition, this::hasZone);
  }

  /** Returns zones that have the offsets of this, for the advertisers that condition accepts. */
  default AdvertiserZones withZoneCondition(LongPredicate condition) {
    return combineFunctions(this, this::isCurrent, condition);
  }

  private static AdvertiserZones combineFunctions(
      AdvertiserZones offsets, BooleanSupplier isCurrent, LongPredicate hasZone) {
    return new AdvertiserZones() {
      @Override
      public long getOffsetMs(long advertiser, long timeMs) {
        return offsets.getOffsetMs(advertiser, timeMs);
      }

      @Override
      public boolean isCurrent() {
        return isCurrent.getAsBoolean();
      }

      @Override
      public boolean hasZone(long advertiser) {
        return hasZone.test(advertiser);
      }
    };
  }
}
