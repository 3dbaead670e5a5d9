package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.store.AddedRows;
import com.caravel.adrollup.store.HourDigest;
import com.caravel.adrollup.store.RowDigest;
import com.caravel.adrollup.store.StoreSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the segments in which a store's hours last passed their recount. Late events change
 * every open hour between two passes, which then read only the added rows and their milliseconds.
 * The present hour grows at its end, from where they read all rows. That shortcut can only accept:
 * a recount of all rows decides whatever it does not. A restart forgets the segments. Thread-safe.
 */
public final class VerifiedSegments {

  private final NavigableMap<Long, Set<String>> filesByHour = new ConcurrentSkipListMap<>();

  /**
   * Consecutive hours that share verifiedFiles, which is empty if all their rows are read.
   *
   * @param denseFromMs all rows from this time on are read; Long.MAX_VALUE unless there is one hour
   */
  private record Span(List<HourDigest> hours, Set<String> verifiedFiles, long denseFromMs) {}

  /**
   * Describes the first discrepancy in hours, which are all stored hours of some range of one day,
   * or returns null. Blocks.
   *
   * @param isFull whether to read all rows again
   */
  public @Nullable String findDiscrepancy(
      StoreSnapshot snapshot, List<HourDigest> hours, boolean isFull) {
    long dayStartMs =
        Math.floorDiv(hours.getFirst().hourStartMs(), ReplicaPass.DAY_MS) * ReplicaPass.DAY_MS;
    Map<String, List<HourDigest>> digestsByFile =
        snapshot.listSegmentDigests(dayStartMs, dayStartMs + ReplicaPass.DAY_MS);
    Set<String> files = Set.copyOf(digestsByFile.keySet());
    filesByHour.headMap(snapshot.getRetention().rawFloorMs()).clear();
    for (Span span :
        isFull
            ? List.of(new Span(hours, Set.of(), Long.MAX_VALUE))
            : divideHours(snapshot, hours, digestsByFile)) {
      if (span.verifiedFiles().isEmpty() || !acceptsAddedRows(snapshot, span, digestsByFile)) {
        String discrepancy = RawRowVerifier.findDiscrepancy(snapshot, span.hours());
        if (discrepancy != null) {
          span.hours().forEach(hour -> filesByHour.remove(hour.hourStartMs()));
          return discrepancy;
        }
      }
      span.hours().forEach(hour -> filesByHour.put(hour.hourStartMs(), files));
    }
    return null;
  }

  private List<Span> divideHours(
      StoreSnapshot snapshot, List<HourDigest> hours, Map<String, List<HourDigest>> digestsByFile) {
    List<Span> spans = new ArrayList<>();
    for (HourDigest hour : hours) {
      Set<String> files = filesByHour.getOrDefault(hour.hourStartMs(), Set.of());
      long addedCount = computeAddedDigest(List.of(hour), files, digestsByFile).rowCount();
      long denseFromMs =
          addedCount * AddedRows.ROWS_PER_ADDED_ROW > hour.rowCount()
              ? snapshot.findAddedRangeStartMs(hour.hourStartMs(), files)
              : Long.MAX_VALUE;
      if (files.isEmpty() || denseFromMs == hour.hourStartMs()) {
        files = Set.of();
        denseFromMs = Long.MAX_VALUE;
      }
      if (spans.isEmpty()
          || !spans.getLast().verifiedFiles().equals(files)
          || spans.getLast().denseFromMs() != denseFromMs) {
        spans.add(new Span(new ArrayList<>(), files, denseFromMs));
      }
      spans.getLast().hours().add(hour);
    }
    return spans;
  }

  private static boolean acceptsAddedRows(
      StoreSnapshot snapshot, Span span, Map<String, List<HourDigest>> digestsByFile) {
    var range = Hours.getEnclosingRange(span.hours());
    long sparseToMs = Math.min(range.toMs(), span.denseFromMs());
    AddedRows added = snapshot.recountAddedRows(range.fromMs(), sparseToMs, span.verifiedFiles());
    if (added == null
        || added.totalEventCount()
            != RawRowVerifier.countReportedEvents(snapshot, range.fromMs(), sparseToMs)) {
      return false;
    }
    RowDigest expected = computeAddedDigest(span.hours(), span.verifiedFiles(), digestsByFile);
    if (sparseToMs == range.toMs()) {
      return added.digest().equals(expected);
    }
    RowDigest dense = RawRowVerifier.recountRange(snapshot, sparseToMs, range.toMs());
    return dense != null
        && added
            .digest()
            .plus(dense)
            .equals(
                expected.plus(
                    snapshot.computeSegmentDigest(sparseToMs, range.toMs(), span.verifiedFiles())));
  }

  /** Returns the sum of the digests of hours, less what files record for them. */
  private static RowDigest computeAddedDigest(
      List<HourDigest> hours, Set<String> files, Map<String, List<HourDigest>> digestsByFile) {
    long rowCount = hours.stream().mapToLong(HourDigest::rowCount).sum();
    long digest = hours.stream().mapToLong(HourDigest::digest).sum();
    for (String file : files) {
      for (HourDigest recorded : digestsByFile.getOrDefault(file, List.of())) {
        if (VerifiedContents.overlapsRange(recorded, Hours.getEnclosingRange(hours))) {
          rowCount -= recorded.rowCount();
          digest -= recorded.digest();
        }
      }
    }
    return new RowDigest(rowCount, digest);
  }
}
