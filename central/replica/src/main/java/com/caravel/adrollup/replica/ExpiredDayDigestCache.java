package com.caravel.adrollup.replica;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.store.ExpiredDays;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Computes and caches the digests of this replica's expired days. Thread-safe, except as noted. */
final class ExpiredDayDigestCache {
  private record Entry(ExpiredDays.Day day, Set<Long> excludedAdvertisers, long digest) {}

  private final ReplicaContext context;
  private final Map<Long, Entry> entriesByDay = new ConcurrentHashMap<>();
  private CompletableFuture<Boolean> computation = CompletableFuture.completedFuture(true);

  ExpiredDayDigestCache(ReplicaContext context) {
    this.context = context;
  }

  /** Handles {@link ExpiredDayDigests#ENDPOINT}. Event loop only. */
  CompletableFuture<ExpiredDayDigests> computeDigests(ExpiredDayDigests.Request request) {
    context.checkReadable();
    if (computation.isDone()) {
      computation =
          context
              .getLoop()
              .offload(WorkerPool.LOW_PRIORITY_QUERY, () -> computeNextDigest(request));
    }
    return computation.thenCompose(
        _ -> context.getLoop().offload(WorkerPool.DISK, () -> listDigests(request)));
  }

  /** Returns null unless day is comparable, and is empty or has a cached digest. */
  @Nullable Long findDigest(ExpiredDays.Day day, Set<Long> excludedAdvertisers) {
    if (day.isComparable() && day.files().isEmpty()) {
      return 0L;
    }
    Entry entry = entriesByDay.get(day.startMs());
    return entry != null
            && entry.day().equals(day)
            && entry.excludedAdvertisers().equals(excludedAdvertisers)
        ? entry.digest()
        : null;
  }

  /** Includes the purges that the store has yet to apply, because a peer may have applied them. */
  Set<Long> getExcludedAdvertisers() {
    Set<Long> advertisers = new TreeSet<>(context.getRetention().purgedAdvertisers());
    advertisers.addAll(context.environment().settings().get(RetentionSettings.PURGED_ADVERTISERS));
    return advertisers;
  }

  private boolean computeNextDigest(ExpiredDayDigests.Request request) {
    ExpiredDays store = context.store().getExpiredDays();
    List<ExpiredDays.Day> days = store.listDays(request.range());
    // In this order, excluded contains every advertiser that a purge has removed from the files.
    Set<Long> excluded = getExcludedAdvertisers();
    for (ExpiredDays.Day day : days) {
      if (request.includesDay(day) && findDigest(day, excluded) == null) {
        Long digest = store.computeDigest(day, excluded);
        if (digest != null) {
          entriesByDay.put(day.startMs(), new Entry(day, excluded, digest));
        }
        return true;
      }
    }
    return false;
  }

  private ExpiredDayDigests listDigests(ExpiredDayDigests.Request request) {
    // In this order, days contains every batch of recoveredCoverage.
    Coverage recoveredCoverage = context.getRecoveredCoverage();
    List<ExpiredDays.Day> days = context.store().getExpiredDays().listDays(request.range());
    Set<Long> excluded = getExcludedAdvertisers();
    Map<Long, Long> digestsByDay = new TreeMap<>();
    Set<Long> unknownDays = new TreeSet<>();
    boolean complete = true;
    for (ExpiredDays.Day day : days) {
      Long digest = findDigest(day, excluded);
      if (digest == null) {
        unknownDays.add(day.startMs());
        complete &= !request.includesDay(day);
      } else if (!day.files().isEmpty()) {
        digestsByDay.put(day.startMs(), digest);
      }
    }
    return new ExpiredDayDigests(
        days.isEmpty()
            ? new TimeRange(0, 0)
            : new TimeRange(
                days.getFirst().startMs(), Grain.DAY.getCellEnd(days.getLast().startMs())),
        excluded,
        recoveredCoverage,
        digestsByDay,
        unknownDays,
        complete);
  }
}
