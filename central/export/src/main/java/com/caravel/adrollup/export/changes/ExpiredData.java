package com.caravel.adrollup.export.changes;

import com.caravel.adrollup.store.StoreSnapshot;
import java.util.Set;

/**
 * The data that expiry has deleted, or is about to.
 *
 * @param dayStartsMs the starts of the UTC days that had data
 * @param advertisers a superset of the advertisers of those days
 */
public record ExpiredData(Set<Long> dayStartsMs, Set<Long> advertisers) {
  public static final ExpiredData NONE = new ExpiredData(Set.of(), Set.of());

  /** Describes the data of snapshot before floorMs. Call it on a worker. */
  public static ExpiredData readSnapshot(StoreSnapshot snapshot, long floorMs) {
    return new ExpiredData(snapshot.listDaysBefore(floorMs), snapshot.listKnownAdvertisers());
  }

  public ExpiredData union(ExpiredData other) {
    return new ExpiredData(
        ChangeOperations.unionSets(dayStartsMs, other.dayStartsMs),
        ChangeOperations.unionSets(advertisers, other.advertisers));
  }
}
