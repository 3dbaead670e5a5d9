package com.caravel.adrollup.store;

import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A summary of the stored bodies in one UTC hour. It depends on their values alone, not on arrival
 * order, dictionary codes or file layout, so replicas with equal events have equal digests.
 *
 * @param rowCount number of identities, void ones included
 * @param digest wrapping sum of a 64-bit hash of each body and its time of saving, superseded ones
 *     included
 */
public record HourDigest(long hourStartMs, long rowCount, long digest) {
  /** Returns the sum of each hour's digests, ascending, without those that are empty. */
  public static List<HourDigest> sumDigests(Stream<HourDigest> digests) {
    return digests
        .collect(
            Collectors.toMap(
                HourDigest::hourStartMs,
                hour -> hour,
                (first, second) ->
                    new HourDigest(
                        first.hourStartMs,
                        first.rowCount + second.rowCount,
                        first.digest + second.digest),
                TreeMap::new))
        .values()
        .stream()
        .filter(sum -> sum.rowCount != 0 || sum.digest != 0)
        .toList();
  }
}
