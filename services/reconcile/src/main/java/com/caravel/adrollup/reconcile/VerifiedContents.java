package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.store.HourDigest;
import com.caravel.adrollup.store.RollupSet;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.transport.StateFile;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * What a replica's passes have found correct. A late event changes its hour's digest, and
 * compaction writes a new rollup file, so neither stays verified.
 */
record VerifiedContents(Set<HourDigest> hours, Set<String> rollupFiles) {
  static final VerifiedContents EMPTY = new VerifiedContents(Set.of(), Set.of());
  static final StateFile<VerifiedContents> FILE =
      new StateFile<>("reconciled", 1, VerifiedContents.class);

  private static final long HOUR_MS = Duration.ofHours(1).toMillis();

  boolean containsRange(StoreSnapshot snapshot, TimeRange range) {
    List<HourDigest> storedHours = listHours(snapshot, range);
    return hours.containsAll(storedHours)
        && groupByDay(storedHours).keySet().stream()
            .allMatch(day -> listRollupSets(snapshot, day, range, rollupFiles).isEmpty());
  }

  /** Returns a mutable copy of hours, without those in range that are not among currentHours. */
  Set<HourDigest> retainHours(List<HourDigest> currentHours, TimeRange range) {
    Set<HourDigest> current = new HashSet<>(currentHours);
    Set<HourDigest> retained = new HashSet<>(hours);
    retained.removeIf(hour -> overlapsRange(hour, range) && !current.contains(hour));
    return retained;
  }

  /** Returns the digests of the hours that overlap range. */
  static List<HourDigest> listHours(StoreSnapshot snapshot, TimeRange range) {
    long lastHourStartMs = Math.min(range.toMs() - 1, Long.MAX_VALUE - HOUR_MS) / HOUR_MS * HOUR_MS;
    return snapshot.computeHourDigests(
        range.fromMs() / HOUR_MS * HOUR_MS, lastHourStartMs + HOUR_MS);
  }

  static boolean overlapsRange(HourDigest hour, TimeRange range) {
    return hour.hourStartMs() < range.toMs() && hour.hourStartMs() + HOUR_MS > range.fromMs();
  }

  /** Returns all rollups of the day's files that may overlap range, except skippedFiles. */
  static List<RollupSet> listRollupSets(
      StoreSnapshot snapshot, long dayStartMs, TimeRange range, Set<String> skippedFiles) {
    List<RollupSet> sets = snapshot.listRollupSets(dayStartMs, skippedFiles);
    Set<String> overlappingFiles =
        sets.stream()
            .filter(
                set ->
                    set.rawScans().stream()
                        .anyMatch(
                            scan ->
                                scan.getMinTimeMs() < range.toMs()
                                    && scan.getMaxTimeMs() >= range.fromMs()))
            .map(RollupSet::fileName)
            .collect(Collectors.toSet());
    return sets.stream().filter(set -> overlappingFiles.contains(set.fileName())).toList();
  }

  static Map<Long, List<HourDigest>> groupByDay(List<HourDigest> hours) {
    return hours.stream()
        .collect(
            Collectors.groupingBy(
                hour ->
                    Instant.ofEpochMilli(hour.hourStartMs())
                        .truncatedTo(ChronoUnit.DAYS)
                        .toEpochMilli(),
                TreeMap::new,
                Collectors.toList()));
  }

  static TimeRange getHourRange(long hourStartMs) {
    return new TimeRange(hourStartMs, hourStartMs + HOUR_MS);
  }
}
