package com.caravel.adrollup.replica;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.store.ExpiredDays;
import com.caravel.adrollup.transport.Message;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Compares this replica's expired days with its peers'. Rollups name no identities, so they can be
 * neither recounted nor united. Instead a day that differs from the majority is marked as damaged,
 * and so is copied from a peer. Thread-safe.
 */
public final class ExpiredDayVerifier {
  /**
   * The outcome of a comparison, as starts of UTC days.
   *
   * @param minorityDays those in which the peers agree and this replica differs; their repair has
   *     started
   * @param conflictingDays those that differ from a peer's, and have no known majority
   * @param uncomparedDays those of which a replica has supplied no digest
   */
  public record Result(
      List<Long> minorityDays, List<Long> conflictingDays, List<Long> uncomparedDays) {}

  private static final int PEER_COUNT = 2;

  private final ReplicaContext context;
  private final ExpiredDayDigestCache cache;
  private final Map<Long, ExpiredDays.Day> verifiedDaysByStart = new ConcurrentHashMap<>();

  ExpiredDayVerifier(ReplicaContext context) {
    this.context = context;
    cache = new ExpiredDayDigestCache(context);
  }

  /** Starts to serve digests, and to compare each day that expires from now on. Event loop only. */
  void start() {
    context
        .environment()
        .rpc()
        .register(
            ExpiredDayDigests.ENDPOINT,
            (_, request) -> {
              context.environment().checkDiskNotStalled();
              return cache.computeDigests(request.body()).thenApply(Message::of);
            });
    new ExpiryMonitor(context, this).scheduleComparison();
  }

  /**
   * Returns whether every expired day in range is unchanged since it equaled a peer's. Reads no
   * file.
   */
  public boolean isVerified(TimeRange range) {
    return listDays(range).stream()
        .allMatch(day -> day.equals(verifiedDaysByStart.get(day.startMs())));
  }

  public boolean hasExpiredDays(TimeRange range) {
    return !listDays(range).isEmpty();
  }

  /**
   * Compares the days in range with peerDigests, which has at most one element per peer. It uses
   * the local digests that earlier calls of {@link ExpiredDayDigests#ENDPOINT} have computed. Reads
   * no file.
   */
  public synchronized Result compareDays(TimeRange range, List<ExpiredDayDigests> peerDigests) {
    Result result = new Result(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    Set<Long> excluded = cache.getExcludedAdvertisers();
    // The barrier omits declared-lost batches, so a peer can expire a day before it has them.
    Coverage recoveredCoverage = context.getRecoveredCoverage();
    List<ExpiredDayDigests> comparablePeers =
        peerDigests.stream()
            .filter(peer -> peer.excludedAdvertisers().equals(excluded))
            .filter(peer -> peer.recoveredCoverage().containsAll(recoveredCoverage))
            .toList();
    for (ExpiredDays.Day day : listDays(range)) {
      long startMs = day.startMs();
      Long localDigest = cache.findDigest(day, excluded);
      List<Long> digests =
          comparablePeers.stream()
              .flatMap(peer -> Stream.ofNullable(peer.findDigest(startMs)))
              .toList();
      if (localDigest == null || digests.size() < PEER_COUNT) {
        result.uncomparedDays().add(startMs);
      }
      if (localDigest == null || digests.isEmpty()) {
        continue;
      }
      if (digests.contains(localDigest)) {
        verifiedDaysByStart.put(startMs, day);
        continue;
      }
      verifiedDaysByStart.remove(startMs);
      if (Collections.frequency(digests, digests.getFirst()) == PEER_COUNT) {
        result.minorityDays().add(startMs);
        context.store().reportWrongRows(startMs, describeMinorityDay(startMs));
      } else {
        result.conflictingDays().add(startMs);
      }
    }
    return result;
  }

  public static String describeMinorityDay(long dayStartMs) {
    return "The long-term rollups of the day %s differ from those that both peers have"
        .formatted(Instant.ofEpochMilli(dayStartMs));
  }

  /** Omits the days before the topology's rollup floor, which a peer may have deleted. */
  private List<ExpiredDays.Day> listDays(TimeRange range) {
    long rollupFloorMs = context.environment().settings().get(RetentionSettings.ROLLUP_FLOOR);
    return context
        .store()
        .getExpiredDays()
        .listDays(new TimeRange(Math.max(range.fromMs(), rollupFloorMs), range.toMs()));
  }
}
