package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.query.result.SnapshotWatermarks;
import com.caravel.adrollup.query.session.ClusterSession;
import com.caravel.adrollup.serving.lifecycle.DayLayout;
import com.caravel.adrollup.serving.lifecycle.LayoutCatalog;
import com.caravel.adrollup.serving.placement.TableKey;
import com.caravel.adrollup.serving.placement.TableSlot;
import com.caravel.adrollup.serving.shard.DigestMap;
import com.caravel.adrollup.serving.shard.TableSpan;
import com.caravel.adrollup.store.RowDigest;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The latest {@link SealStatus} of all shards, which the first calls of this coordinator's reports
 * bring along. While it is recent, a report that it confirms calls no shard, and has the watermarks
 * of its snapshots. Confined to the event loop.
 */
final class SealStatusCache {
  /** The most that a status adds to the age of an answer's watermarks. */
  static final long MAX_AGE_MS = 500;

  private static final long REFRESH_INTERVAL_MS = 200;

  /** A request for the status of {@code days}, at a monotonic time. */
  record Request(TimeRange days, long timeMs, long topologyVersion) {}

  /** The sum of the statuses of one snapshot of each shard. */
  record Entry(Request request, SealStatus status, List<SnapshotWatermarks> watermarks) {}

  private final NodeEnvironment environment;
  private final LayoutCatalog catalog;
  private @Nullable Entry latest;
  private long nextRequestMs = Long.MIN_VALUE;

  SealStatusCache(NodeEnvironment environment, LayoutCatalog catalog) {
    this.environment = environment;
    this.catalog = catalog;
  }

  /**
   * Returns what the first calls of {@code session} should ask for, or null. A client that has
   * waited for a watermark then gets no older answer from this node.
   */
  @Nullable Request createRequest(ClusterSession session) {
    long nowMs = environment.clock().getMonotonicMs();
    if (nowMs < nextRequestMs && !session.hasMinWatermark()) {
      return null;
    }
    SortedMap<Long, DayLayout> layouts = catalog.getLayouts(0, Long.MAX_VALUE);
    if (layouts.isEmpty()) {
      return null;
    }
    nextRequestMs = nowMs + REFRESH_INTERVAL_MS;
    return new Request(
        new TimeRange(layouts.firstKey(), layouts.lastKey() + TableKey.DAY_MS),
        session.getStartTimeMs(),
        session.getTopologyVersion());
  }

  void putEntry(Entry entry) {
    if (latest == null || latest.request.timeMs <= entry.request.timeMs) {
      latest = entry;
    }
  }

  /** Returns an entry by which the sealed tables have all events of {@code query}, or null. */
  @Nullable Entry findConfirmingEntry(ReportQuery query) {
    Entry entry = latest;
    TimeRange range = new TimeRange(query.fromMs(), query.toMs());
    if (entry == null
        || environment.clock().getMonotonicMs() - entry.request.timeMs > MAX_AGE_MS
        || environment.topology().version() != entry.request.topologyVersion
        || !coversQuery(entry, query)) {
      return null;
    }
    int bucket = TableSlot.findBucket(TablePlan.getAdvertiser(query));
    // The seals count a purged advertiser's rows, which its bucket's tables lack.
    if (environment.settings().get(RetentionSettings.PURGED_ADVERTISERS).stream()
        .anyMatch(id -> TableSlot.findBucket(id) == bucket)) {
      return null;
    }
    Map<Long, DayLayout> layouts = catalog.getLayouts(range.fromMs(), range.toMs());
    return layouts.size() == countDays(range)
            && layouts.entrySet().stream()
                .allMatch(day -> entry.status.confirmsLayout(day.getKey(), day.getValue(), bucket))
        ? entry
        : null;
  }

  /**
   * Returns the digests that the tables of {@code plan} must have, unless it leaves a day to the
   * shards, or {@code entry} no longer confirms it.
   */
  Optional<DigestMap> findDigests(Entry entry, TablePlan plan) {
    if (!coversQuery(entry, plan.query)) {
      return Optional.empty();
    }
    long advertiser = TablePlan.getAdvertiser(plan.query);
    TimeRange range = TablePlan.getWholeCells(plan.query);
    Map<Long, DayLayout> layouts = catalog.getLayouts(range.fromMs(), range.toMs());
    SortedMap<Long, RowDigest> digestsByDay = new TreeMap<>();
    for (TableLayer layer : plan.layers) {
      for (TableSpan span : layer.spans()) {
        DayLayout layout = layouts.get(span.dayStartMs());
        if (layout == null
            || span.hasCutoff()
            || !entry.status.confirmsLayout(
                span.dayStartMs(), layout, TableSlot.findBucket(advertiser))) {
          return Optional.empty();
        }
        layout
            .findSlotDigest(layer.holdings().getFirst().slot(), advertiser)
            .ifPresent(digest -> digestsByDay.put(span.dayStartMs(), digest));
      }
    }
    return digestsByDay.size() == countDays(range)
        ? Optional.of(DigestMap.of(digestsByDay))
        : Optional.empty();
  }

  private static boolean coversQuery(Entry entry, ReportQuery query) {
    return query.fromMs() >= entry.request.days.fromMs()
        && query.toMs() <= entry.request.days.toMs()
        && TablePlan.getWholeCells(query).equals(new TimeRange(query.fromMs(), query.toMs()));
  }

  private static long countDays(TimeRange range) {
    return Math.ceilDiv(range.toMs(), TableKey.DAY_MS)
        - Math.floorDiv(range.fromMs(), TableKey.DAY_MS);
  }
}
