package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.query.result.Timestamp;
import com.caravel.adrollup.replica.Replica;
import com.caravel.adrollup.store.FileSnapshot;
import com.caravel.adrollup.store.HourDigest;
import com.caravel.adrollup.store.RollupSet;
import com.caravel.adrollup.store.SnapshotDescriptor;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.HashSet;
import java.util.List;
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
  VerifiedContents verifyRange() throws InterruptedException {
    Set<HourDigest> verifiedHours = new HashSet<>(previous.hours());
    List<Long> days;
    try (StoreSnapshot snapshot = replica.pinSnapshot()) {
      List<HourDigest> hours = listHoursToRecount(snapshot);
      verifiedHours.retainAll(new HashSet<>(snapshot.computeHourDigests()));
      hours.forEach(verifiedHours::remove);
      days = List.copyOf(VerifiedContents.groupByDay(hours).keySet());
    }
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
          VerifiedContents.groupByDay(listHoursToRecount(snapshot))
              .getOrDefault(dayStartMs, List.of());
      if (!hours.stream()
          .filter(hour -> request.full() || !previous.hours().contains(hour))
          .allMatch(hour -> verifyRawRows(snapshot, hour))) {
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

  private boolean verifyRawRows(StoreSnapshot snapshot, HourDigest hour) {
    rowCount.addAndGet(hour.rowCount());
    String discrepancy =
        RawRowVerifier.findDiscrepancy(
            snapshot, VerifiedContents.getHourRange(hour.hourStartMs()), hour.rowCount());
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
    for (RollupSet set : VerifiedContents.listRollupSets(snapshot, dayStartMs, request.range())) {
      if (request.full() || !previous.rollupFiles().contains(set.fileName())) {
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

  private List<HourDigest> listHoursToRecount(StoreSnapshot snapshot) {
    return VerifiedContents.listHours(snapshot, request.range()).stream()
        .filter(hour -> hour.hourStartMs() < request.recountBeforeMs())
        .toList();
  }
}
