package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.query.result.Timestamp;
import com.caravel.adrollup.replica.ExpiredDayDigests;
import com.caravel.adrollup.replica.ExpiredDayVerifier;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;

/** The part of a pass that compares long-term rollups with the peers. Methods block. */
record ExpiredDayComparison(
    ReplicaClient client,
    ExpiredDayVerifier verifier,
    ReconcileProtocol.PassRequest request,
    TaskState state) {
  /**
   * Records the differences in state. It waits for up to {@link ReconcileProtocol#TIMEOUT_MS} for
   * replicas that are still expiring or repairing a day. An automatic pass waits only for its own
   * repair.
   */
  void compareWithPeers() throws InterruptedException {
    if (!verifier.hasExpiredDays(request.range())) {
      return;
    }
    NodeEnvironment environment = client.environment();
    String nodeName = environment.nodeName();
    long deadlineMs = environment.clock().getMonotonicMs() + ReconcileProtocol.TIMEOUT_MS;
    List<String> peers = environment.topology().getShardOfNode(nodeName).getPeers(nodeName);
    boolean isManual = request.kind() == RunKind.INCREMENTAL || request.isFull();
    boolean hasStartedRepair = false;
    while (true) {
      var _ = fetchDigests(nodeName);
      List<ExpiredDayDigests> peerDigests = new ArrayList<>();
      for (String peer : peers) {
        fetchDigests(peer).ifPresent(peerDigests::add);
      }
      ExpiredDayVerifier.Result result = verifier.compareDays(request.range(), peerDigests);
      result
          .minorityDays()
          .forEach(day -> addDifference(ExpiredDayVerifier.describeMinorityDay(day)));
      hasStartedRepair |= !result.minorityDays().isEmpty();
      boolean shouldRepeat =
          !(result.minorityDays().isEmpty() && result.uncomparedDays().isEmpty())
              && peerDigests.size() == peers.size()
              && (hasStartedRepair || isManual);
      if (!shouldRepeat || environment.clock().getMonotonicMs() >= deadlineMs) {
        recordFinalResult(result, /* timedOut= */ shouldRepeat);
        return;
      }
      environment.threads().sleep(ReconcileProtocol.POLL_INTERVAL_MS);
    }
  }

  private void recordFinalResult(ExpiredDayVerifier.Result result, boolean timedOut) {
    for (long day : result.conflictingDays()) {
      addDifference(
          "The long-term rollups of the day %s differ from a peer's, and no two available replicas agree"
              .formatted(new Timestamp(day)));
    }
    List<Long> days = result.uncomparedDays();
    if (timedOut && !days.isEmpty()) {
      state.addOmission(
          new Omission(
              client.environment().nodeName(),
              "%d expired days from %s were not compared, because a replica is still expiring or repairing them"
                  .formatted(days.size(), new Timestamp(days.getFirst()))));
    }
  }

  private void addDifference(String detail) {
    state.addDifference(
        new Difference(Difference.Kind.REPLICA, client.environment().nodeName(), detail));
  }

  /** Makes nodeName compute all of its digests. Records an omission if that fails. */
  private Optional<ExpiredDayDigests> fetchDigests(String nodeName) throws InterruptedException {
    // A statement must not wait for a compaction, which a full disk can prevent.
    var digestRequest =
        new ExpiredDayDigests.Request(request.range(), request.kind() == RunKind.STATEMENT);
    try {
      ExpiredDayDigests digests;
      do {
        digests =
            client.callReplica(nodeName, ExpiredDayDigests.ENDPOINT, Message.of(digestRequest));
      } while (!digests.complete());
      return Optional.of(digests);
    } catch (ServiceException | CompletionException e) {
      state.addOmission(
          new Omission(nodeName, "its expired days were not compared: " + e.getMessage()));
      return Optional.empty();
    }
  }
}
