package com.caravel.adrollup.reconcile.repeats;

import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.topology.HashRange;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The events that one round of the search examines.
 *
 * @param advertisers null for all
 */
record Slice(TimeRange range, @Nullable Set<Long> advertisers, HashRange idHashes) {
  boolean containsAdvertiser(long advertiser) {
    return advertisers == null || advertisers.contains(advertiser);
  }

  boolean containsOccurrence(Occurrence occurrence) {
    return occurrence.timeMs() >= range.fromMs()
        && occurrence.timeMs() < range.toMs()
        && idHashes.contains(occurrence.idHash())
        && containsAdvertiser(occurrence.advertiser());
  }

  Slice widenRange(long marginMs) {
    return withRange(Math.max(0, range.fromMs() - marginMs), range.toMs() + marginMs);
  }

  List<Slice> splitByTime() {
    long middleMs = (range.fromMs() + range.toMs()) / 2;
    return List.of(withRange(range.fromMs(), middleMs), withRange(middleMs, range.toMs()));
  }

  List<Slice> splitByIdHash() {
    long middle = (idHashes.start() + idHashes.end()) / 2;
    return List.of(
        new Slice(range, advertisers, new HashRange(idHashes.start(), middle)),
        new Slice(range, advertisers, new HashRange(middle, idHashes.end())));
  }

  long getHashRangeSize() {
    return idHashes.end() - idHashes.start();
  }

  Slice withRange(long fromMs, long toMs) {
    return new Slice(new TimeRange(fromMs, toMs), advertisers, idHashes);
  }
}
