package com.caravel.adrollup.engine.result;

import java.util.List;

/**
 * What shards know about all rows of a selection's scope, whether or not they read them.
 *
 * @param rowCount about how many stored rows a scan without shortcuts reads
 * @param rawRowCount how many of those are raw rows, which no restriction skips
 * @param nonNegative true only if no event has a negative amount
 */
public record PlanProfile(long rowCount, long rawRowCount, boolean nonNegative) {
  public static final PlanProfile UNKNOWN = new PlanProfile(0, 0, false);

  public static PlanProfile combineProfiles(List<PartialResult> results) {
    return new PlanProfile(
        results.stream().mapToLong(result -> result.getProfile().rowCount).sum(),
        results.stream().mapToLong(result -> result.getProfile().rawRowCount).sum(),
        results.stream().allMatch(result -> result.getProfile().nonNegative));
  }
}
