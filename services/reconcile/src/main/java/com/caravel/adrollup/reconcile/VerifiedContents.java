package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.store.HourDigest;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.transport.CorruptFileException;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.StateFile;
import com.caravel.adrollup.transport.UnreadableFileException;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a replica's passes have found correct. A late event changes its hour's digest, and
 * compaction writes a new rollup file, so neither stays verified.
 *
 * @param sourceBatches contains the log batches from which hours were folded, so that hours are
 *     reconciled once these are audited; null in a file of release 0.1.0
 */
record VerifiedContents(
    Set<HourDigest> hours, Set<String> rollupFiles, @Nullable Coverage sourceBatches) {
  static final StateFile<VerifiedContents> FILE =
      new StateFile<>("verified", 1, VerifiedContents.class);

  private static final StateFile<VerifiedContents> RELEASE_0_1_FILE =
      new StateFile<>("reconciled", 1, VerifiedContents.class);
  private static final VerifiedContents EMPTY =
      new VerifiedContents(Set.of(), Set.of(), Coverage.EMPTY);
  private static final Logger LOGGER = LoggerFactory.getLogger(VerifiedContents.class);
  private static final long HOUR_MS = Duration.ofHours(1).toMillis();
  private static final long DAY_MS = Duration.ofDays(1).toMillis();

  static VerifiedContents read(Disk disk) throws IOException {
    try {
      return Objects.requireNonNullElse(
          (disk.exists(FILE.path()) ? FILE : RELEASE_0_1_FILE).read(disk), EMPTY);
    } catch (CorruptFileException | UnreadableFileException e) {
      LOGGER.warn("Every hour will be reconciled again", e);
      return EMPTY;
    }
  }

  Coverage getSourceBatches(StoreSnapshot snapshot) {
    return Objects.requireNonNullElse(sourceBatches, snapshot.getCoverage());
  }

  boolean containsRange(StoreSnapshot snapshot, TimeRange range) {
    List<HourDigest> storedHours = Hours.listHours(snapshot, range);
    return hours.containsAll(storedHours)
        && Hours.groupByDay(storedHours).keySet().stream()
            .allMatch(day -> rollupFiles.containsAll(listRollupFiles(snapshot, day, range)));
  }

  List<HourDigest> listUnverifiedHours(StoreSnapshot snapshot, TimeRange range) {
    return Hours.listHours(snapshot, range).stream().filter(hour -> !hours.contains(hour)).toList();
  }

  /** Returns a bound on the raw rows that a recount of range reads, for hours and for rollups. */
  long countRowsToRecount(StoreSnapshot snapshot, TimeRange range) {
    long rowCount = 0;
    for (var day : Hours.groupByDay(Hours.listHours(snapshot, range)).entrySet()) {
      List<HourDigest> recounted =
          rollupFiles.containsAll(listRollupFiles(snapshot, day.getKey(), range))
              ? day.getValue().stream().filter(hour -> !hours.contains(hour)).toList()
              : Hours.listHours(snapshot, new TimeRange(day.getKey(), day.getKey() + DAY_MS));
      rowCount += recounted.stream().mapToLong(HourDigest::rowCount).sum();
    }
    return rowCount;
  }

  /** Returns a mutable copy of hours, without those in range that are not among currentHours. */
  Set<HourDigest> retainHours(List<HourDigest> currentHours, TimeRange range) {
    Set<HourDigest> current = new HashSet<>(currentHours);
    Set<HourDigest> retained = new HashSet<>(hours);
    retained.removeIf(hour -> overlapsRange(hour, range) && !current.contains(hour));
    return retained;
  }

  static boolean overlapsRange(HourDigest hour, TimeRange range) {
    return hour.hourStartMs() < range.toMs() && hour.hourStartMs() + HOUR_MS > range.fromMs();
  }

  /** Returns the names of the day's rollup files that may overlap range. */
  static Set<String> listRollupFiles(StoreSnapshot snapshot, long dayStartMs, TimeRange range) {
    return snapshot.listRollupFiles(
        Math.max(dayStartMs, range.fromMs()), Math.min(dayStartMs + DAY_MS, range.toMs()));
  }
}
