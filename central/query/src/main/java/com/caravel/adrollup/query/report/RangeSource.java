package com.caravel.adrollup.query.report;

import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.ScanRequest;
import com.caravel.adrollup.store.ScanSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The rows of {@code source} whose event times are in {@code ranges}.
 *
 * @param ranges disjoint and ascending
 */
public record RangeSource(ScanSource source, List<TimeRange> ranges) implements ScanSource {
  /** Sorts disjoint {@code ranges}, and joins the adjacent ones. */
  public static List<TimeRange> joinRanges(Stream<TimeRange> ranges) {
    List<TimeRange> joined = new ArrayList<>();
    for (TimeRange range : ranges.sorted(Comparator.comparingLong(TimeRange::fromMs)).toList()) {
      boolean isAdjacent = !joined.isEmpty() && joined.getLast().toMs() == range.fromMs();
      joined.add(isAdjacent ? new TimeRange(joined.removeLast().fromMs(), range.toMs()) : range);
    }
    return joined;
  }

  @Override
  public boolean hasArchivedRows(long fromMs, long toMs) {
    return new TimeRange(fromMs, toMs)
        .intersectRanges(ranges).stream()
            .anyMatch(range -> source.hasArchivedRows(range.fromMs(), range.toMs()));
  }

  @Override
  public List<Scan> planScans(ScanRequest request) {
    List<Scan> scans = new ArrayList<>();
    for (TimeRange range :
        new TimeRange(request.fromMs(), request.toMs()).intersectRanges(ranges)) {
      scans.addAll(source.planScans(request.withRange(range.fromMs(), range.toMs())));
    }
    return scans;
  }

  @Override
  public List<Runnable> listPreparations(ScanRequest request) {
    return new TimeRange(request.fromMs(), request.toMs())
        .intersectRanges(ranges).stream()
            .flatMap(
                range ->
                    source
                        .listPreparations(request.withRange(range.fromMs(), range.toMs()))
                        .stream())
            .toList();
  }

  @Override
  public TimeRange narrowRange(TimeRange range) {
    List<TimeRange> parts = range.intersectRanges(ranges);
    return parts.isEmpty()
        ? new TimeRange(range.toMs(), range.fromMs())
        : source.narrowRange(new TimeRange(parts.getFirst().fromMs(), parts.getLast().toMs()));
  }
}
