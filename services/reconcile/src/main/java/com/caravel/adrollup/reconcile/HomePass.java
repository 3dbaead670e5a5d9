package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.model.topology.HomePlacement;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.query.result.Timestamp;
import com.caravel.adrollup.reconcile.ReconcileProtocol.Digests;
import com.caravel.adrollup.store.HourDigest;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.store.row.DigestAccumulator;
import com.caravel.adrollup.transport.Endpoint;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;

/**
 * Checks a home replica's raw rows and rollups, and compares each hour's digest with the sum of its
 * advertisers' rows on all shards. Any difference discards the store. It uses one thread.
 *
 * <p>As in {@link ReplicaComparison}, the shards' coverages lie between those of two local
 * snapshots, and only hours that are equal in both are compared.
 */
final class HomePass {
  private record LocalState(Digests digests, Retention retention) {}

  private final NodeEnvironment environment;
  private final ShardStore store;
  private final ReconcileProtocol.PassRequest request;
  private final TaskState state;
  private final Set<String> failedReplicas = new HashSet<>();

  HomePass(
      NodeEnvironment environment,
      ShardStore store,
      ReconcileProtocol.PassRequest request,
      TaskState state) {
    this.environment = environment;
    this.store = store;
    this.request = request;
    this.state = state;
  }

  /**
   * Returns everything that is verified afterwards. Its hours are the sums of this store's digests
   * and those of the whole shards, so that a change on either side causes another comparison.
   */
  VerifiedContents verifyRange(VerifiedContents previous, RecountSchedule schedule)
      throws InterruptedException {
    LocalState before = readLocalState(Coverage.EMPTY);
    Digests shards =
        sumOverShards(
            ReconcileProtocol.DIGESTS,
            new ReconcileProtocol.DigestRequest(request.range(), before.digests().coverage()));
    List<HourDigest> hours = new ArrayList<>(sumDigests(List.of(before.digests(), shards)).hours());
    hours.removeIf(hour -> hour.hourStartMs() < before.retention().rawFloorMs());
    Map<Long, List<HourDigest>> hoursByDay = VerifiedContents.groupByDay(hours);
    List<Long> days = schedule.selectDays(environment, request, hoursByDay);
    Set<HourDigest> verifiedHours = previous.retainHours(hours, request.range());
    Recount recount = new Recount(environment, request, previous, state);
    List<HourDigest> changedHours = new ArrayList<>();
    for (long day : days) {
      List<HourDigest> changed =
          hoursByDay.getOrDefault(day, List.of()).stream()
              .filter(hour -> request.full() || !verifiedHours.contains(hour))
              .toList();
      changedHours.addAll(changed);
      try (StoreSnapshot snapshot = store.pinSnapshot()) {
        changed.forEach(
            hour ->
                recount.findRawDiscrepancy(
                    snapshot,
                    VerifiedContents.listHours(
                        snapshot, VerifiedContents.getHourRange(hour.hourStartMs()))));
        recount.verifyRollups(snapshot, day);
      }
      discardIfDifferent();
    }
    verifiedHours.addAll(compareWithShards(changedHours, before));
    discardIfDifferent();
    return new VerifiedContents(verifiedHours, recount.listVerifiedFiles(store));
  }

  /** After a difference, the next use of the store throws CorruptStoreException. */
  private void discardIfDifferent() {
    state
        .getStatus()
        .differences()
        .forEach(difference -> store.reportCorruption(difference.detail()));
  }

  /** Reports those of hours that differ, and returns those that could be compared. */
  private List<HourDigest> compareWithShards(List<HourDigest> hours, LocalState before)
      throws InterruptedException {
    String nodeName = environment.nodeName();
    HashRange homeRange =
        HomePlacement.getRange(environment.topology().getShardOfNode(nodeName), nodeName);
    List<Digests> sums = new ArrayList<>();
    for (HourDigest hour : hours) {
      sums.add(
          sumOverShards(
              ReconcileProtocol.HOME_DIGEST,
              new ReconcileProtocol.HomeDigestRequest(
                  hour.hourStartMs(),
                  homeRange,
                  before.retention().purgedAdvertisers(),
                  before.digests().coverage())));
    }
    Digests expected = sumDigests(sums);
    LocalState after = readLocalState(expected.coverage());
    if (!after.retention().equals(before.retention())) {
      return List.of();
    }
    Set<Long> changingHours =
        ReplicaComparison.findDifferingHours(before.digests(), after.digests());
    Set<Long> differingHours = ReplicaComparison.findDifferingHours(before.digests(), expected);
    List<HourDigest> compared =
        hours.stream().filter(hour -> !changingHours.contains(hour.hourStartMs())).toList();
    for (HourDigest hour : compared) {
      if (differingHours.contains(hour.hourStartMs())) {
        state.addDifference(
            new Difference(
                Difference.Kind.HOME_REPLICA,
                nodeName,
                "The hour %s differs from that of the shards"
                    .formatted(new Timestamp(hour.hourStartMs()))));
      }
    }
    return compared;
  }

  private LocalState readLocalState(Coverage requiredCoverage) throws InterruptedException {
    return ReconcileProtocol.retryWhileBehind(
        () -> {
          try (StoreSnapshot snapshot = store.pinSnapshot()) {
            ReconcileProtocol.checkCoverage(snapshot.getCoverage(), requiredCoverage);
            return new LocalState(
                new Digests(
                    snapshot.getCoverage(), VerifiedContents.listHours(snapshot, request.range())),
                snapshot.getRetention());
          }
        });
  }

  private <Q> Digests sumOverShards(Endpoint<Q, Digests> endpoint, Q body)
      throws InterruptedException {
    List<Digests> responses = new ArrayList<>();
    for (Shard shard : environment.topology().getActiveShards()) {
      responses.add(callAnyReplica(shard, endpoint, body));
    }
    return sumDigests(responses);
  }

  private <Q> Digests callAnyReplica(Shard shard, Endpoint<Q, Digests> endpoint, Q body)
      throws InterruptedException {
    List<String> candidates = new ArrayList<>(shard.replicas());
    candidates.removeAll(failedReplicas);
    Collections.shuffle(candidates, environment.random());
    while (true) {
      try {
        return ReconcileProtocol.callReplica(
            environment, candidates.getLast(), endpoint, Message.of(body));
      } catch (ServiceException | CompletionException e) {
        failedReplicas.add(candidates.removeLast());
        if (candidates.isEmpty()) {
          throw e;
        }
      }
    }
  }

  /** Returns the sums by hour, and the union of the coverages. */
  private static Digests sumDigests(List<Digests> terms) {
    DigestAccumulator sums = new DigestAccumulator();
    terms.forEach(term -> sums.addDigests(term.hours()));
    return new Digests(
        terms.stream().map(Digests::coverage).reduce(Coverage.EMPTY, Coverage::union),
        sums.getDigests());
  }
}
