package com.caravel.adrollup.reconcile.repeats;

import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.reconcile.Hours;
import com.caravel.adrollup.store.HourDigest;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.transport.CorruptFileException;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.StateFile;
import com.caravel.adrollup.transport.UnreadableFileException;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's cache of each large UTC day's conversions, so that comparing a day with its neighbors
 * does not read their rows again. A day has one {@link StateFile} for each bucket of id hashes,
 * named {@code DAY_DIGEST_BUCKET}. A missing or corrupt file is built again. Not thread-safe;
 * methods block.
 */
final class ConversionIndex {

  private static final Logger LOGGER = LoggerFactory.getLogger(ConversionIndex.class);
  private static final String DIRECTORY = "conversions";
  private static final long BUCKET_SIZE = HashRange.SPACE_SIZE / 64;
  private static final int MAX_BUFFERED_COUNT = 1_000_000;
  private static final long DAY_MS = Duration.ofDays(1).toMillis();

  /**
   * A null list means that the bucket has too many conversions, so they are read from the store.
   */
  private record Bucket(@Nullable List<Occurrence> conversions) {}

  private final Disk disk;
  private final long minIndexedRowCount;
  private final Map<Long, String> prefixesByDay = new HashMap<>();
  private WeakReference<StoreSnapshot> lastSnapshot = new WeakReference<>(null);
  private Set<Long> days = Set.of();

  ConversionIndex(Disk disk, long minIndexedRowCount) {
    this.disk = disk;
    this.minIndexedRowCount = minIndexedRowCount;
  }

  /** Passes the conversions of slice to visitor until it returns false. */
  void visitConversions(StoreSnapshot snapshot, Slice slice, Predicate<Occurrence> visitor)
      throws IOException {
    selectSnapshot(snapshot);
    for (long dayStartMs : days) {
      Slice part =
          slice.withRange(
              Math.max(dayStartMs, slice.range().fromMs()),
              Math.min(dayStartMs + DAY_MS, slice.range().toMs()));
      if (part.range().fromMs() < part.range().toMs()
          && !visitDay(new RowReader(snapshot), dayStartMs, part, visitor)) {
        return;
      }
    }
  }

  /**
   * Deletes the files of days that differ in snapshot, as after a late event, a purge or expiry.
   */
  void selectSnapshot(StoreSnapshot snapshot) throws IOException {
    if (lastSnapshot.refersTo(snapshot)) {
      return;
    }
    Map<Long, List<HourDigest>> hoursByDay = Hours.groupByDay(snapshot.computeHourDigests());
    days = hoursByDay.keySet();
    prefixesByDay.clear();
    hoursByDay.forEach(
        (dayStartMs, hours) -> {
          if (hours.stream().mapToLong(HourDigest::rowCount).sum() >= minIndexedRowCount) {
            prefixesByDay.put(
                dayStartMs,
                "%d_%016x_"
                    .formatted(
                        dayStartMs / DAY_MS, hours.stream().mapToLong(HourDigest::digest).sum()));
          }
        });
    lastSnapshot = new WeakReference<>(snapshot);
    Set<String> prefixes = new HashSet<>(prefixesByDay.values());
    disk.createDirectory(DIRECTORY);
    for (String name : disk.list(DIRECTORY)) {
      if (!prefixes.contains(name.substring(0, name.lastIndexOf('_') + 1))) {
        disk.delete(DIRECTORY + "/" + name);
      }
    }
  }

  private boolean visitDay(
      RowReader rows, long dayStartMs, Slice slice, Predicate<Occurrence> visitor)
      throws IOException {
    if (!prefixesByDay.containsKey(dayStartMs)) {
      return scanConversions(rows, slice, visitor);
    }
    HashRange hashes = slice.idHashes();
    for (long index = hashes.start() / BUCKET_SIZE; index * BUCKET_SIZE < hashes.end(); index++) {
      List<Occurrence> conversions = readBucket(rows, dayStartMs, index).conversions();
      Slice part =
          new Slice(
              slice.range(),
              slice.advertisers(),
              new HashRange(
                  Math.max(hashes.start(), index * BUCKET_SIZE),
                  Math.min(hashes.end(), (index + 1) * BUCKET_SIZE)));
      boolean needsMore =
          conversions == null
              ? scanConversions(rows, part, visitor)
              : conversions.stream().filter(part::containsOccurrence).allMatch(visitor);
      if (!needsMore) {
        return false;
      }
    }
    return true;
  }

  private Bucket readBucket(RowReader rows, long dayStartMs, long index) throws IOException {
    StateFile<Bucket> file = getFile(dayStartMs, index);
    try {
      Bucket bucket = file.read(disk);
      if (bucket != null) {
        return bucket;
      }
    } catch (CorruptFileException | UnreadableFileException e) {
      LOGGER.warn("The file {} will be built again", file.path(), e);
    }
    writeBuckets(
        rows, new Slice(new TimeRange(dayStartMs, dayStartMs + DAY_MS), null, HashRange.FULL));
    return Objects.requireNonNull(file.read(disk));
  }

  private void writeBuckets(RowReader rows, Slice day) throws IOException {
    List<Occurrence> conversions = new ArrayList<>();
    boolean complete =
        scanConversions(
            rows,
            day,
            conversion -> conversions.add(conversion) && conversions.size() < MAX_BUFFERED_COUNT);
    if (!complete && day.getHashRangeSize() > BUCKET_SIZE) {
      conversions.clear();
      for (Slice half : day.splitByIdHash()) {
        writeBuckets(rows, half);
      }
      return;
    }
    for (long start = day.idHashes().start(); start < day.idHashes().end(); start += BUCKET_SIZE) {
      HashRange hashes = new HashRange(start, start + BUCKET_SIZE);
      getFile(day.range().fromMs(), start / BUCKET_SIZE)
          .write(
              disk,
              new Bucket(
                  complete
                      ? conversions.stream()
                          .filter(conversion -> hashes.contains(conversion.idHash()))
                          .toList()
                      : null));
    }
  }

  private StateFile<Bucket> getFile(long dayStartMs, long bucketIndex) {
    return new StateFile<>(
        DIRECTORY + "/" + prefixesByDay.get(dayStartMs) + bucketIndex, 1, Bucket.class);
  }

  private static boolean scanConversions(
      RowReader rows, Slice slice, Predicate<Occurrence> visitor) {
    return rows.visitOccurrences(
        slice, (typeCode, _) -> typeCode == EventType.CONVERSION.getCode(), visitor);
  }
}
