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
import java.util.stream.Stream;

/** The part of a pass that compares long-term rollups with the peers. Methods block. */
record ExpiredDayComparison(
    ReplicaClient client,
    ExpiredDayVerifier verifier,
    ReconcileProtocol.PassRequest request,
    TaskState state) {
  /**
   * Records the differences in state. It waits for up to {@link ReconcileProtocol#TIMEOUT_MS} for
   * replicas that are still expiring or repairing a day, unless a statement has started the pass.
   */
  void compareWithPeers() throws InterruptedException {
    if (!verifier.hasExpiredDays(request.range())) {
      return;
    }
    NodeEnvironment environment = client.environment();
    String nodeName = environment.nodeName();
    long deadlineMs = environment.clock().getMonotonicMs() + ReconcileProtocol.TIMEOUT_MS;
    List<String> peers = environment.topology().getShardOfNode(nodeName).getPeers(nodeName);
    while (true) {
      var _ = fetchDigests(nodeName);
      List<ExpiredDayDigests> peerDigests = new ArrayList<>();
      for (String peer : peers) {
        fetchDigests(peer).ifPresent(peerDigests::add);
      }
      ExpiredDayVerifier.Result result = verifier.compareDays(request.range(), peerDigests);
      List<String> details = describeDifferences(result);
      details.forEach(
          detail -> state.addDifference(new Difference(Difference.Kind.REPLICA, nodeName, detail)));
      if (!details.isEmpty()
          || result.uncomparedDays().isEmpty()
          || peerDigests.size() < peers.size()
          || request.kind() == RunKind.STATEMENT) {
        return;
      } else if (environment.clock().getMonotonicMs() >= deadlineMs) {
        state.addOmission(
            new Omission(
                nodeName,
                "%d expired days from %s were not compared, because a replica is still expiring or repairing them"
                    .formatted(
                        result.uncomparedDays().size(),
                        new Timestamp(result.uncomparedDays().getFirst()))));
        return;
      }
      Thread.sleep(ReconcileProtocol.POLL_INTERVAL_MS);
    }
  }

  private static List<String> describeDifferences(ExpiredDayVerifier.Result result) {
    return Stream.concat(
            result.minorityDays().stream().map(ExpiredDayVerifier::describeMinorityDay),
            result.conflictingDays().stream()
                .map(
                    day ->
                        "The long-term rollups of the day %s differ from a peer's, and no two available replicas agree"
                            .formatted(new Timestamp(day))))
        .toList();
  }

  /** Makes nodeName compute all of its digests. Records an omission if that fails. */
  private Optional<ExpiredDayDigests> fetchDigests(String nodeName) throws InterruptedException {
    try {
      ExpiredDayDigests digests;
      do {
        digests =
            client.callReplica(nodeName, ExpiredDayDigests.ENDPOINT, Message.of(request.range()));
      } while (!digests.complete());
      return Optional.of(digests);
    } catch (ServiceException | CompletionException e) {
      state.addOmission(
          new Omission(nodeName, "its expired days were not compared: " + e.getMessage()));
      return Optional.empty();
    }
  }
}
