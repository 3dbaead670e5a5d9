package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.query.result.Timestamp;
import com.caravel.adrollup.replica.Replica;
import com.caravel.adrollup.store.FileSnapshot;
import com.caravel.adrollup.store.HourDigest;
import com.caravel.adrollup.store.RollupSet;
import com.caravel.adrollup.store.SnapshotDescriptor;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One replica's check of its raw rows, its rollups and its peers. It uses one thread. */
final class ReplicaPass {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaPass.class);
  private static final long DAY_MS = Duration.ofDays(1).toMillis();

  private final NodeEnvironment environment;
  private final Replica replica;
  private final ReconcileProtocol.PassRequest request;
  private final VerifiedContents previous;
  private final Set<String> verifiedRollupFiles;
  private final List<Difference> differences = new CopyOnWriteArrayList<>();
  private final AtomicLong rowCount = new AtomicLong();
  private volatile double progress;

  ReplicaPass(
      NodeEnvironment environment,
      Replica replica,
      ReconcileProtocol.PassRequest request,
      VerifiedContents previous) {
    this.environment = environment;
    this.replica = replica;
    this.request = request;
    this.previous = previous;
    verifiedRollupFiles = new HashSet<>(previous.rollupFiles());
  }

  ReconcileProtocol.PassStatus getStatus(boolean finished, @Nullable String error) {
    return new ReconcileProtocol.PassStatus(
        finished, progress, rowCount.get(), List.copyOf(differences), error);
  }

  /** Checks and repairs the range, and returns everything that is verified afterwards. */
  VerifiedContents verifyRange(RecountSchedule schedule) throws InterruptedException {
    Set<HourDigest> verifiedHours = new HashSet<>(previous.hours());
    Map<Long, List<HourDigest>> hoursByDay;
    try (StoreSnapshot snapshot = replica.pinSnapshot()) {
      Set<HourDigest> storedHours =
          new LinkedHashSet<>(VerifiedContents.listHours(snapshot, request.range()));
      verifiedHours.removeIf(
          hour ->
              VerifiedContents.overlapsRange(hour, request.range()) && !storedHours.contains(hour));
      hoursByDay = VerifiedContents.groupByDay(List.copyOf(storedHours));
    }
    List<Long> days =
        request.scheduled()
            ? schedule.selectDays(
                hoursByDay,
                environment.clock().getWallTimeMs(),
                environment.settings().get(CommonSettings.MAX_LATENESS))
            : List.copyOf(hoursByDay.keySet());
    days.forEach(day -> hoursByDay.getOrDefault(day, List.of()).forEach(verifiedHours::remove));
    Set<HourDigest> recountedHours = new HashSet<>();
    for (int index = 0; index < days.size(); index++) {
      recountedHours.addAll(recountDay(days.get(index)));
      progress = (index + 1.0) / days.size();
    }
    if (differences.stream()
        .noneMatch(difference -> difference.kind() == Difference.Kind.RAW_ROWS)) {
      retainHoursSharedWithPeers(recountedHours);
      if (request.logsAudited()) {
        verifiedHours.addAll(recountedHours);
      }
    }
    try (FileSnapshot files = replica.getStore().pinFiles()) {
      verifiedRollupFiles.retainAll(
          files.getDescriptor().files().stream()
              .map(SnapshotDescriptor.FileEntry::name)
              .collect(Collectors.toSet()));
    }
    return new VerifiedContents(verifiedHours, verifiedRollupFiles);
  }

  /** Returns the day's hours whose raw rows pass their checks. */
  private List<HourDigest> recountDay(long dayStartMs) throws InterruptedException {
    try (StoreSnapshot snapshot = replica.pinSnapshot()) {
      List<HourDigest> hours =
          VerifiedContents.listHours(
              snapshot,
              new TimeRange(
                  Math.max(dayStartMs, request.range().fromMs()),
                  Math.min(dayStartMs + DAY_MS, request.range().toMs())));
      if (!groupUnverifiedHours(hours).stream().allMatch(span -> verifyRawRows(snapshot, span))) {
        return List.of();
      }
      if (!verifyRollups(snapshot, dayStartMs)) {
        Futures.await(
            Futures.composeOn(
                environment.loop(),
                () -> replica.getStore().rebuildRollups(dayStartMs, dayStartMs + 1)));
      }
      return hours;
    }
  }

  /** Groups consecutive hours, because each read of a span must locate every advertiser's rows. */
  private List<List<HourDigest>> groupUnverifiedHours(List<HourDigest> hours) {
    List<List<HourDigest>> spans = new ArrayList<>();
    int start = 0;
    for (int end = 0; end <= hours.size(); end++) {
      if (end == hours.size() || (!request.full() && previous.hours().contains(hours.get(end)))) {
        if (start < end) {
          spans.add(hours.subList(start, end));
        }
        start = end + 1;
      }
    }
    return spans;
  }

  private boolean verifyRawRows(StoreSnapshot snapshot, List<HourDigest> hours) {
    hours.forEach(hour -> rowCount.addAndGet(hour.rowCount()));
    String discrepancy = RawRowVerifier.findDiscrepancy(snapshot, hours);
    if (discrepancy != null) {
      differences.add(
          new Difference(Difference.Kind.RAW_ROWS, environment.nodeName(), discrepancy));
      // A union cannot remove a doubled row, so the replica is rebuilt from a peer's files.
      if (request.peersAreVerified()) {
        replica.getStore().reportCorruption(discrepancy);
      }
    }
    return discrepancy == null;
  }

  private boolean verifyRollups(StoreSnapshot snapshot, long dayStartMs) {
    RollupVerifier verifier = new RollupVerifier(environment.random());
    Set<String> wrongFiles = new HashSet<>();
    for (RollupSet set :
        VerifiedContents.listRollupSets(
            snapshot,
            dayStartMs,
            request.range(),
            request.full() ? Set.of() : previous.rollupFiles())) {
      verifiedRollupFiles.add(set.fileName());
      List<RollupSet.Cells> wrongRollups = verifier.findWrongRollups(set);
      if (!wrongRollups.isEmpty()) {
        wrongFiles.add(set.fileName());
        differences.add(
            new Difference(
                Difference.Kind.ROLLUP,
                environment.nodeName(),
                "In file %s of the day %s, the rollups of advertiser=%d by %s differ from the raw rows"
                    .formatted(
                        set.fileName(),
                        new Timestamp(dayStartMs),
                        set.advertiser(),
                        wrongRollups.stream()
                            .map(RollupSet.Cells::dimensions)
                            .distinct()
                            .toList())));
      }
    }
    verifiedRollupFiles.removeAll(wrongFiles);
    return wrongFiles.isEmpty();
  }

  private void retainHoursSharedWithPeers(Set<HourDigest> hours) throws InterruptedException {
    ReplicaComparison comparison =
        new ReplicaComparison(environment, replica, request.range(), differences::add);
    boolean compared = false;
    for (String peer :
        environment
            .topology()
            .getShardOfNode(environment.nodeName())
            .getPeers(environment.nodeName())) {
      try {
        hours.retainAll(comparison.compareWithPeer(peer));
        compared = true;
      } catch (ServiceException | CompletionException e) {
        LOGGER.warn("Cannot compare with replica={}: {}", peer, Futures.unwrap(e).toString());
      }
    }
    if (!compared) {
      throw StatementGate.createError("no other replica of the shard answers");
    }
  }
}
