package com.caravel.adrollup.replica;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.store.DamagedDay;
import com.caravel.adrollup.store.ImportScope;
import com.caravel.adrollup.transport.Futures;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the next repair of a damaged day. It tries the cheapest method first, and repeats none
 * before it has tried the others. Event loop only.
 */
final class DamagePlanner {
  private static final long RETRY_DELAY_MS = 2_000;

  /** A repair is repeated only after this many times its duration, up to MAX_BACKOFF_MS. */
  private static final int BACKOFF_FACTOR = 4;

  private static final long MAX_BACKOFF_MS = 15_000;

  /** A peer that lacks the latest batches normally has them within this time. */
  private static final long REBUILD_DELAY_MS = 10_000;

  /** Days may share a dictionary, so one copy takes several. This bounds its disk space. */
  private static final int MAX_DAYS_PER_COPY = 4;

  /** The ways to repair a day, the cheapest first. */
  private enum Method {
    COPY_FILES,
    REMOVE_CUBES,
    COPY_DAY,
    REBUILD_DAY
  }

  private record Attempt(long dayStartMs, Method method, @Nullable PeerMonitor source) {
    boolean replacesRows() {
      return method == Method.COPY_DAY || method == Method.REBUILD_DAY;
    }
  }

  private final ReplicaContext context;
  private final Collection<PeerMonitor> peers;
  private final Map<Attempt, Long> retryTimesMs = new HashMap<>();
  private final Set<Long> recordedDays = new HashSet<>();
  private CompletableFuture<Boolean> recording = CompletableFuture.completedFuture(true);
  private @Nullable Attempt lastAttempt;

  DamagePlanner(ReplicaContext context, Collection<PeerMonitor> peers) {
    this.context = context;
    this.peers = peers;
  }

  /** Returns the repair to start now, if any. {@link #recordEnd} must follow it. */
  Optional<Repair> selectRepair() {
    SequencedMap<Long, DamagedDay> daysByStart = new LinkedHashMap<>();
    // The newest days hold back the most batches.
    context
        .store()
        .listDamagedDays()
        .reversed()
        .forEach(day -> daysByStart.put(day.dayStartMs(), day));
    List<Attempt> attempts =
        daysByStart.values().stream().flatMap(day -> listAttempts(day).stream()).toList();
    retryTimesMs.keySet().retainAll(Set.copyOf(attempts));
    long nowMs = context.getNowMs();
    attempts.forEach(
        attempt ->
            retryTimesMs.putIfAbsent(
                attempt,
                attempt.method() == Method.REBUILD_DAY
                    ? nowMs + context.scaleTimeoutMs(REBUILD_DELAY_MS)
                    : Long.MIN_VALUE));
    ToLongFunction<Attempt> retryTimeMs = attempt -> retryTimesMs.getOrDefault(attempt, nowMs);
    Optional<Attempt> next =
        attempts.stream()
            .filter(attempt -> retryTimeMs.applyAsLong(attempt) <= nowMs)
            .min(Comparator.comparingLong(retryTimeMs));
    recordedDays.retainAll(daysByStart.keySet());
    if (next.isPresent()
        && next.get().replacesRows()
        && !recordDays(List.copyOf(daysByStart.keySet()))) {
      return Optional.empty();
    }
    lastAttempt = next.orElse(null);
    return next.map(attempt -> createRepair(attempt, daysByStart));
  }

  /** Records that the last selected repair has ended after durationMs, with any result. */
  void recordEnd(long durationMs) {
    Attempt attempt = Objects.requireNonNull(lastAttempt);
    long delayMs =
        attempt.method() == Method.REBUILD_DAY
            ? context.scaleTimeoutMs(REBUILD_DELAY_MS) + durationMs
            : context.scaleTimeoutMs(RETRY_DELAY_MS)
                + Math.min(MAX_BACKOFF_MS, BACKOFF_FACTOR * durationMs);
    retryTimesMs.put(attempt, context.getNowMs() + delayMs);
    if (!context.isCorrupt()) {
      retryTimesMs.clear();
      recordedDays.clear();
    }
  }

  /** Starts recording the days if necessary, and returns whether that has finished. */
  private boolean recordDays(List<Long> dayStartsMs) {
    if (recording.isDone() && !recordedDays.containsAll(dayStartsMs)) {
      recording =
          Futures.invokeSafely(() -> context.replacementRecorder().recordDays(dayStartsMs))
              .thenApply(_ -> recordedDays.addAll(dayStartsMs));
    }
    return recordedDays.containsAll(dayStartsMs);
  }

  private List<Attempt> listAttempts(DamagedDay day) {
    List<Attempt> attempts = new ArrayList<>();
    if (day.corruptFiles().stream().anyMatch(file -> file.contentHash() != null)) {
      listSources()
          .forEach(peer -> attempts.add(new Attempt(day.dayStartMs(), Method.COPY_FILES, peer)));
    }
    if (day.hasCorruptCube()) {
      attempts.add(new Attempt(day.dayStartMs(), Method.REMOVE_CUBES, null));
    }
    List<PeerMonitor> completeSources = listCompleteSources(day);
    completeSources.forEach(
        peer -> attempts.add(new Attempt(day.dayStartMs(), Method.COPY_DAY, peer)));
    if (completeSources.isEmpty() && !hasExpired(day)) {
      attempts.add(new Attempt(day.dayStartMs(), Method.REBUILD_DAY, null));
    }
    return attempts;
  }

  private Repair createRepair(Attempt attempt, Map<Long, DamagedDay> daysByStart) {
    DamagedDay day = Objects.requireNonNull(daysByStart.get(attempt.dayStartMs()));
    return switch (attempt.method()) {
      case COPY_FILES ->
          new FileRepair(
              context,
              Objects.requireNonNull(attempt.source()),
              ImportScope.ofDay(ImportScope.Kind.CORRUPT_FILES, day.dayStartMs()));
      case REMOVE_CUBES -> new CubeRemoval(context, day.dayStartMs());
      case COPY_DAY -> {
        List<Long> dayStartsMs =
            Stream.concat(
                    Stream.of(day),
                    daysByStart.values().stream()
                        .filter(
                            other ->
                                !Collections.disjoint(day.corruptFiles(), other.corruptFiles())
                                    && listCompleteSources(other).contains(attempt.source())))
                .map(DamagedDay::dayStartMs)
                .distinct()
                .limit(MAX_DAYS_PER_COPY)
                .toList();
        yield new FileRepair(
            context,
            Objects.requireNonNull(attempt.source()),
            new ImportScope(ImportScope.Kind.DAYS, dayStartsMs, null));
      }
      case REBUILD_DAY -> {
        // A released batch is on two disks. Unless a peer has lost its disk, the sites therefore
        // still have each batch that only this replica covers.
        boolean mayReduceCoverage =
            peers.stream()
                .filter(PeerMonitor::isSameShard)
                .allMatch(peer -> peer.isReady() || peer.isDamaged());
        yield new DayRebuild(
            context,
            day,
            listSources(),
            mayReduceCoverage,
            () -> listCompleteSources(day).isEmpty());
      }
    };
  }

  private List<PeerMonitor> listSources() {
    return peers.stream().filter(peer -> peer.isSameShard() && peer.isReachable()).toList();
  }

  private List<PeerMonitor> listCompleteSources(DamagedDay day) {
    // No batch changes an expired day any more. The import checks the peer's floor.
    Coverage required = hasExpired(day) ? Coverage.EMPTY : day.coverage();
    return listSources().stream()
        .filter(peer -> peer.hasIntactDay(day.dayStartMs(), required))
        .toList();
  }

  private boolean hasExpired(DamagedDay day) {
    return day.dayStartMs() < context.getRetention().rawFloorMs();
  }
}
