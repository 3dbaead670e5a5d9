package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.query.result.Timestamp;
import com.caravel.adrollup.replica.Replica;
import com.caravel.adrollup.store.ExportRequest;
import com.caravel.adrollup.store.HourDigest;
import com.caravel.adrollup.store.RowExport;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Compares this replica's hour digests with a peer's while both keep folding.
 *
 * <p>It takes a local snapshot, then the peer's digests at a coverage that contains the first, then
 * a second local snapshot that contains the peer's coverage. Events are only ever added, so an hour
 * that is equal in both local snapshots must be equal at the peer.
 */
record ReplicaComparison(
    NodeEnvironment environment,
    ReplicaClient client,
    Replica replica,
    TimeRange range,
    Consumer<Difference> differenceListener) {
  private static final int BATCH_ROW_COUNT = 50_000;

  /** Returns the digests that the peer shares. Sends it the rows of each hour that differs. */
  Set<HourDigest> compareWithPeer(String peer) throws InterruptedException {
    ReconcileProtocol.Digests before = fetchDigests(environment.nodeName(), Coverage.EMPTY);
    ReconcileProtocol.Digests remote = fetchDigests(peer, before.coverage());
    ReconcileProtocol.Digests after = fetchDigests(environment.nodeName(), remote.coverage());
    Set<Long> differingHours = findDifferingHours(before, remote);
    differingHours.removeAll(findDifferingHours(before, after));
    // Replicas apply a raw floor at different times.
    differingHours.removeIf(hour -> hour < Math.max(remote.rawFloorMs(), after.rawFloorMs()));
    for (long hourStartMs : differingHours) {
      differenceListener.accept(
          new Difference(
              Difference.Kind.REPLICA,
              peer,
              "The hour %s differs from that of %s, which supplied %d missing rows"
                  .formatted(
                      new Timestamp(hourStartMs),
                      environment.nodeName(),
                      sendHour(peer, hourStartMs))));
    }
    return new HashSet<>(remote.hours());
  }

  private ReconcileProtocol.Digests fetchDigests(String nodeName, Coverage requiredCoverage)
      throws InterruptedException {
    return client.callReplica(
        nodeName,
        ReconcileProtocol.DIGESTS,
        Message.of(new ReconcileProtocol.DigestRequest(range, requiredCoverage)));
  }

  private long sendHour(String peer, long hourStartMs) throws InterruptedException {
    long missingCount = 0;
    try (StoreSnapshot snapshot =
        Futures.await(replica.pinSnapshot().retainFor(StoreSnapshot.Reader.INTERACTIVE))) {
      RowExport export =
          snapshot.exportAllBodies(
              ExportRequest.ofTimeRange(hourStartMs, Hours.getHourRange(hourStartMs).toMs()));
      for (EventBatch batch = export.readBatch(BATCH_ROW_COUNT);
          batch != null;
          batch = export.readBatch(BATCH_ROW_COUNT)) {
        missingCount +=
            client.callReplica(
                peer,
                ReconcileProtocol.UNION,
                new Message<>(
                    new ReconcileProtocol.CoveredRequest(Coverage.EMPTY),
                    BatchCodec.encode(batch)));
      }
    }
    return missingCount;
  }

  static Set<Long> findDifferingHours(
      ReconcileProtocol.Digests left, ReconcileProtocol.Digests right) {
    Set<HourDigest> shared = new HashSet<>(left.hours());
    shared.retainAll(new HashSet<>(right.hours()));
    return Stream.concat(left.hours().stream(), right.hours().stream())
        .filter(hour -> !shared.contains(hour))
        .map(HourDigest::hourStartMs)
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
