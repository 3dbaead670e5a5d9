package com.caravel.adrollup.metadata;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.Timer;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;

/** Reads and changes the log through a quorum of the voters. Event loop only. */
final class MetadataClient {
  /** A poll ends with its quorum, so only a request that would fail waits this long. */
  private static final long QUORUM_TIMEOUT_MS = 4_000;

  private static final long SUBMIT_TIMEOUT_MS = 6_000;
  private static final long RETRY_DELAY_MS = 100;
  private static final long PING_INTERVAL_MS = 500;

  /** A segment is copied to the proposer, and from there to the voters. */
  private static final int COPIES_PER_SUBMISSION = 2;

  private final NodeEnvironment environment;
  private final MetadataReplica replica;
  private final SegmentStore segments;

  /** A proposer that has failed this node's last change, perhaps because its disk is full. */
  private String failedProposer = "";

  MetadataClient(NodeEnvironment environment, MetadataReplica replica, SegmentStore segments) {
    this.environment = environment;
    this.replica = replica;
    this.segments = segments;
  }

  /**
   * Returns a view with every entry that was committed before this call. No entry that depends on a
   * topology older than this node's can be committed afterwards.
   */
  CompletableFuture<MetadataReplica.View> readCommitted() {
    long topologyVersion = environment.topology().version();
    return pollVoters(0)
        .thenCompose(
            poll -> {
              MetadataReplica.View view = replica.getView();
              long acceptedIndex = poll.getAcceptedIndex();
              if (isCurrent(view, poll, topologyVersion)) {
                return CompletableFuture.completedFuture(view);
              }
              // An accepted entry may be committed, so the read must decide its index first.
              return submitChange(new Change.Advance(acceptedIndex))
                  .thenCompose(
                      _ ->
                          isCurrent(replica.getView(), poll, topologyVersion)
                              ? CompletableFuture.completedFuture(replica.getView())
                              : readCommitted());
            });
  }

  /** Returns false if change conflicts. After a failure, it may be applied now or later. */
  CompletableFuture<Boolean> submitChange(Change change) {
    // Of two voters, a quorum has both.
    boolean hasSpareVoter =
        replica.getHead().selectVoters(environment.topology()).size() > LogHead.QUORUM_SIZE;
    return pollVoters(hasSpareVoter ? MetadataProtocol.STRAGGLER_TIMEOUT_MS : 0)
        .thenCompose(poll -> sendChange(poll, change));
  }

  /** Sends change to proposer. The result fails as soon as that node stops answering pings. */
  CompletableFuture<MetadataProtocol.Outcome> callProposer(String proposer, Change change) {
    long timeoutMs =
        SUBMIT_TIMEOUT_MS
            + COPIES_PER_SUBMISSION * MetadataProtocol.computeTimeoutMs(change.listNewSegments());
    CompletableFuture<MetadataProtocol.Outcome> call =
        MetadataProtocol.callNode(
            environment,
            proposer,
            MetadataProtocol.SUBMIT,
            new MetadataProtocol.SubmitRequest(change),
            timeoutMs);
    schedulePing(proposer, call);
    return call.exceptionally(
        failure -> {
          throw MetadataProtocol.createUnavailableError(
              Futures.unwrap(failure) instanceof ServiceException error
                  ? error.getDetail()
                  : "node=%s did not confirm the change".formatted(proposer));
        });
  }

  /** Stores revisions on this node's disk, and returns the change that adds them. */
  CompletableFuture<Change> prepareWrite(
      long baseIndex, List<String> readSubjects, List<Revision> revisions) {
    List<String> kinds =
        revisions.stream().map(revision -> revision.getId().kind()).distinct().toList();
    return segments
        .writeSegment(revisions)
        .thenApply(segment -> new Change.Write(baseIndex, readSubjects, kinds, segment));
  }

  /** Calls operation again after each failure: once, and then until retryPeriodMs have passed. */
  <T> CompletableFuture<T> runWithRetries(
      long retryPeriodMs, Callable<CompletableFuture<T>> operation) {
    long deadlineMs = environment.clock().getMonotonicMs() + retryPeriodMs;
    return Futures.invokeSafely(operation)
        .exceptionallyCompose(_ -> retryUntil(deadlineMs, operation));
  }

  private void schedulePing(String proposer, CompletableFuture<?> call) {
    Runnable ping =
        () -> {
          var _ =
              StatePoll.pollNodes(environment, replica.getHead(), List.of(proposer), _ -> true, 0)
                  .thenAccept(
                      poll -> {
                        if (poll.states().isEmpty()) {
                          call.completeExceptionally(new TimeoutException("node=" + proposer));
                        } else {
                          schedulePing(proposer, call);
                        }
                      });
        };
    Timer timer = environment.loop().schedule(PING_INTERVAL_MS, ping);
    var _ = call.whenComplete((_, _) -> timer.cancel());
  }

  private <T> CompletableFuture<T> retryUntil(
      long deadlineMs, Callable<CompletableFuture<T>> operation) {
    return MetadataProtocol.sleep(environment.loop(), RETRY_DELAY_MS)
        .thenCompose(_ -> Futures.invokeSafely(operation))
        .exceptionallyCompose(
            failure ->
                environment.clock().getMonotonicMs() < deadlineMs
                    ? retryUntil(deadlineMs, operation)
                    : CompletableFuture.failedFuture(failure));
  }

  /** Returns whether poll proves that no entry after the head of view was committed before it. */
  private boolean isCurrent(MetadataReplica.View view, StatePoll poll, long topologyVersion) {
    return view.isComplete()
        && view.head().topologyVersion() >= topologyVersion
        && view.head().index() >= poll.getAcceptedIndex()
        && hasQuorum(poll, view.head());
  }

  private boolean hasQuorum(StatePoll poll, LogHead head) {
    return poll.selectAvailable(head.selectVoters(environment.topology())).size()
        >= LogHead.QUORUM_SIZE;
  }

  /** Learns the newest head of the voters, and fails unless a quorum of its voters can vote. */
  private CompletableFuture<StatePoll> pollVoters(long stragglerTimeoutMs) {
    LogHead known = replica.getHead();
    List<String> nodeNames = known.listVotersAndCandidates(environment.topology());
    return StatePoll.pollNodes(
            environment,
            known,
            nodeNames,
            poll -> hasQuorum(poll, poll.getNewestHead()),
            stragglerTimeoutMs,
            QUORUM_TIMEOUT_MS)
        .thenCompose(
            poll -> poll.learnNewestHead(replica, environment.nodeName()).thenApply(_ -> poll))
        .thenCompose(
            poll -> {
              List<String> voters = poll.getNewestHead().selectVoters(environment.topology());
              if (hasQuorum(poll, poll.getNewestHead())) {
                return CompletableFuture.completedFuture(poll);
              } else if (!nodeNames.containsAll(voters)) {
                return pollVoters(stragglerTimeoutMs);
              }
              throw poll.createNoQuorumError(voters);
            });
  }

  private CompletableFuture<Boolean> sendChange(StatePoll poll, Change change) {
    List<String> voters = poll.getNewestHead().selectVoters(environment.topology());

    List<String> available = poll.selectAvailable(voters);
    String proposer =
        available.stream()
            .filter(voter -> !voter.equals(failedProposer))
            .findFirst()
            .orElseThrow(() -> poll.createNoQuorumError(voters));
    return callProposer(proposer, change)
        .whenComplete((_, failure) -> failedProposer = failure == null ? "" : proposer)
        .thenCompose(
            outcome ->
                replica.learnHead(outcome.head(), proposer).thenApply(_ -> outcome.applied()));
  }
}
