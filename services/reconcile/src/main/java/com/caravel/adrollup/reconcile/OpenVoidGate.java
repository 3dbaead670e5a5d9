package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.schema.Schema;
import com.caravel.adrollup.query.result.Timestamp;
import com.caravel.adrollup.reconcile.OpenVoids.OpenVoid;
import com.caravel.adrollup.store.Grain;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Keeps one statement from billing the events that open voids select. Methods block. */
record OpenVoidGate(
    ReconciledView.QueryExecutor executor,
    TimeRange range,
    LongFunction<List<TimeRange>> rangesByAdvertiser,
    long floorMs,
    Schema schema) {
  void checkVoid(OpenVoid openVoid) throws InterruptedException {
    TimeRange selected = openVoid.parseRange();
    long fromMs = Math.max(selected.fromMs(), range.fromMs());
    long toMs = Math.min(selected.toMs(), range.toMs());
    checkRetained(openVoid, new TimeRange(Math.max(fromMs, floorMs), toMs));
    checkExpired(openVoid, new TimeRange(fromMs, Math.min(toMs, floorMs)));
  }

  /** Checks the part of range that query has read. snapshotExecutor reads the same snapshots. */
  void checkQuery(
      OpenVoid openVoid, ReportQuery query, ReconciledView.QueryExecutor snapshotExecutor)
      throws InterruptedException {
    Long advertiser = OpenVoids.createCountQuery(openVoid.selection(), schema).advertiser();
    if (advertiser == null || query.advertiser() == null || advertiser.equals(query.advertiser())) {
      TimeRange retained = new TimeRange(Math.max(query.fromMs(), floorMs), query.toMs());
      new OpenVoidGate(snapshotExecutor, range, rangesByAdvertiser, floorMs, schema)
          .checkRetained(openVoid, intersectRanges(openVoid.parseRange(), retained));
    }
  }

  private void checkRetained(OpenVoid openVoid, TimeRange retained) throws InterruptedException {
    Map<TimeRange, Map<Long, Long>> countsByRange = new HashMap<>();
    for (long advertiser : countEvents(openVoid, retained).keySet()) {
      for (TimeRange billedRange : rangesByAdvertiser.apply(advertiser)) {
        if (!countsByRange.containsKey(billedRange)) {
          countsByRange.put(
              billedRange, countEvents(openVoid, intersectRanges(billedRange, retained)));
        }
        Long count = countsByRange.get(billedRange).get(advertiser);
        if (count != null) {
          throw createError(
              "advertiser=%d has %d events that the void of %s selects, but that it has not voided. Run 'adrollup correct void-late', or add '--cancel %s' to bill them."
                  .formatted(advertiser, count, openVoid.selection(), openVoid.id()));
        }
      }
    }
  }

  /** Throws unless the rollups show that openVoid selects no billed event in expired. */
  private void checkExpired(OpenVoid openVoid, TimeRange expired) throws InterruptedException {
    Long onlyAdvertiser = OpenVoids.createCountQuery(openVoid.selection(), schema).advertiser();
    if (isEmpty(expired) || (onlyAdvertiser != null && !isBilled(onlyAdvertiser, expired))) {
      return;
    }
    Set<Long> advertisers = findAdvertisers(openVoid, expired);
    if (advertisers == null) {
      // Most dimensions have rollups only for whole days.
      advertisers =
          findAdvertisers(
              openVoid,
              new TimeRange(
                  Grain.DAY.getCellStart(expired.fromMs()),
                  Grain.DAY.getCellStart(expired.toMs() - 1) + Grain.DAY.getWidthMs()));
    }
    if (advertisers == null
        || advertisers.stream().anyMatch(advertiser -> isBilled(advertiser, expired))) {
      throw createError(
          "The void of %s with id=%s may select events before %s, which have expired and can no longer be voided. Run 'adrollup correct void-late --skip-expired' to bill them."
              .formatted(openVoid.selection(), openVoid.id(), new Timestamp(floorMs)));
    }
  }

  /** Returns the advertisers with selected events in expired, or null if no rollup can tell. */
  private @Nullable Set<Long> findAdvertisers(OpenVoid openVoid, TimeRange expired)
      throws InterruptedException {
    try {
      return countEvents(openVoid, expired).keySet();
    } catch (ServiceException e) {
      if (e.getCode().equals("data_expired")) {
        return null;
      }
      throw e;
    }
  }

  private Map<Long, Long> countEvents(OpenVoid openVoid, TimeRange part)
      throws InterruptedException {
    return isEmpty(part)
        ? Map.of()
        : openVoid.countEvents(
            executor.executeQuery(
                OpenVoids.createCountQuery(openVoid.selection(), schema).toBuilder()
                    .range(part.fromMs(), part.toMs())
                    .build()));
  }

  private boolean isBilled(long advertiser, TimeRange part) {
    return rangesByAdvertiser.apply(advertiser).stream()
        .anyMatch(billedRange -> !isEmpty(intersectRanges(billedRange, part)));
  }

  private static TimeRange intersectRanges(TimeRange left, TimeRange right) {
    return new TimeRange(
        Math.max(left.fromMs(), right.fromMs()), Math.min(left.toMs(), right.toMs()));
  }

  private static boolean isEmpty(TimeRange part) {
    return part.toMs() <= part.fromMs();
  }

  private static ServiceException createError(String detail) {
    return new ServiceException(ErrorCategory.CONFLICT, "unvoided_events", detail);
  }
}
