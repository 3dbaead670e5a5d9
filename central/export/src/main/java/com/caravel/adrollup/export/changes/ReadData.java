package com.caravel.adrollup.export.changes;

import java.util.Set;

/**
 * The data that queries with a log position may have read, and that a copy may therefore have.
 *
 * @param dayStartsMs the starts of UTC days
 */
public record ReadData(Set<Long> dayStartsMs, Set<Long> advertisers) {
  public static final ReadData NONE = new ReadData(Set.of(), Set.of());

  public ReadData union(ReadData other) {
    return new ReadData(
        ChangeOperations.uniteSets(dayStartsMs, other.dayStartsMs),
        ChangeOperations.uniteSets(advertisers, other.advertisers));
  }
}
