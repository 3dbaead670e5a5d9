package com.caravel.adrollup.metadata;

import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the voters equal to the reachable replicas of the first active shard. Event loop only.
 *
 * <p>A restarted voter must reach all other voters. So once a replica has been unreachable for
 * {@link #SUSPENSION_DELAY_MS}, the other two remove it from the voters, after which either or both
 * may restart. It becomes a voter again when all three have merged each other's states.
 */
final class VoterMonitor {
  static final long SUSPENSION_DELAY_MS = 15_000;

  /** A peer whose polls time out for a shorter time may only be slow. */
  private static final long PEER_WAIT_MS = 5_000;

  private static final Logger LOGGER = LoggerFactory.getLogger(VoterMonitor.class);

  private final NodeEnvironment environment;
  private final MetadataReplica replica;
  private final MetadataClient client;
  private final Map<String, Long> failureStartTimesMs = new HashMap<>();
  private volatile boolean joined;
  private volatile boolean suspended;

  VoterMonitor(NodeEnvironment environment, MetadataReplica replica, MetadataClient client) {
    this.environment = environment;
    this.replica = replica;
    this.client = client;
  }

  /**
   * Returns whether the log has stopped depending on this node's start: another node may stop now,
   * or one is down already. Thread-safe.
   */
  boolean hasJoined() {
    return joined;
  }

  /** Returns whether this node should be a voter, but is none. Thread-safe. */
  boolean isSuspended() {
    return suspended;
  }

  CompletableFuture<?> checkVoters() {
    List<String> candidates = LogHead.listCandidates(environment.topology());
    if (joined && !candidates.contains(environment.nodeName())) {
      return CompletableFuture.allOf();
    }
    return StatePoll.pollNodes(environment, replica.getHead(), candidates, _ -> false, 0)
        .thenCompose(
            poll ->
                poll.learnNewestHead(replica, environment.nodeName())
                    .thenCompose(view -> updateVoters(candidates, poll, view.head())));
  }

  private CompletableFuture<Boolean> updateVoters(
      List<String> candidates, StatePoll poll, LogHead head) {
    long nowMs = environment.clock().getMonotonicMs();
    failureStartTimesMs.keySet().retainAll(poll.problems().keySet());
    poll.problems().keySet().forEach(name -> failureStartTimesMs.putIfAbsent(name, nowMs));
    List<String> reachable = candidates.stream().filter(poll.states()::containsKey).toList();
    boolean canAllVote = poll.selectAvailable(reachable).equals(reachable);
    boolean hasExpectedVoters = head.selectVoters(environment.topology()).equals(reachable);
    boolean isCandidate = candidates.contains(environment.nodeName());
    boolean hasStoppedPeer =
        poll.stoppedNodes().stream().anyMatch(candidates::contains)
            || failureStartTimesMs.values().stream()
                .anyMatch(startMs -> nowMs - startMs >= PEER_WAIT_MS);
    joined |=
        hasStoppedPeer
            || (head.hasImported(environment.nodeName())
                && (!isCandidate
                    || (reachable.equals(candidates) && canAllVote && hasExpectedVoters)));
    suspended =
        isCandidate && !head.selectVoters(environment.topology()).contains(environment.nodeName());
    if (!isCandidate
        || hasExpectedVoters
        || !canAllVote
        || reachable.size() < LogHead.QUORUM_SIZE
        || failureStartTimesMs.values().stream()
            .anyMatch(startMs -> nowMs - startMs < SUSPENSION_DELAY_MS)) {
      return CompletableFuture.completedFuture(false);
    }
    return client
        .submitChange(new Change.SetVoters(reachable))
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                LOGGER.warn(
                    "Cannot change to voters={}: {}",
                    reachable,
                    Futures.unwrap(failure).toString());
              }
            })
        .thenApply(
            applied -> {
              // Nodes that disagree about a peer change the voters once per delay at most.
              failureStartTimesMs.clear();
              if (applied) {
                LOGGER.info("The metadata log has voters={}", reachable);
              }
              return applied;
            });
  }
}
