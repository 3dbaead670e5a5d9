package com.caravel.adrollup.metadata;

import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.Timer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Keeps this node's copy of the log current and intact, also without a quorum of the voters. Event
 * loop only, unless stated.
 */
final class CacheUpdater {
  /** The wait for a node's copy, which includes an fsync. */
  private static final long DISTRIBUTION_TIMEOUT_MS = 2_000;

  private static final long DISTRIBUTION_REQUEST_TIMEOUT_MS = 10_000;

  private final NodeEnvironment environment;
  private final MetadataReplica replica;
  private final SegmentStore segments;
  private final BooleanSupplier hasUnimportedDocuments;

  /** The nodes that missed a distribution, and have not answered one since. */
  private final Set<String> unresponsiveNodes = new HashSet<>();

  private boolean hasPolledCluster;
  private volatile boolean caughtUp;
  private int scrubCount;

  CacheUpdater(
      NodeEnvironment environment,
      MetadataReplica replica,
      SegmentStore segments,
      BooleanSupplier hasUnimportedDocuments) {
    this.environment = environment;
    this.replica = replica;
    this.segments = segments;
    this.hasUnimportedDocuments = hasUnimportedDocuments;
  }

  /** Returns whether half of the central nodes have answered since this node started. */
  boolean hasPolledCluster() {
    return hasPolledCluster;
  }

  /** Returns whether this node has copied their documents too. Thread-safe. */
  boolean isCaughtUp() {
    return caughtUp;
  }

  /**
   * Copies the newest head of most of the voters, or else of half of the central nodes. That misses
   * a committed entry only if the nodes that had learned it are unreachable or have lost it.
   */
  CompletableFuture<?> refreshCache() {
    if (!caughtUp) {
      // This node may have lost its own copy, so it awaits every other.
      return pollCluster(MetadataProtocol.REQUEST_TIMEOUT_MS).thenAccept(this::finishCatchUp);
    }
    LogHead head = replica.getHead();
    List<String> nodeNames = head.listVotersAndCandidates(environment.topology());
    Predicate<StatePoll> hasMajority = poll -> poll.states().size() > nodeNames.size() / 2;
    return StatePoll.pollNodes(environment, head, nodeNames, hasMajority, 0)
        .thenCompose(
            poll ->
                hasMajority.test(poll)
                    ? learnNewestHead(poll)
                    : pollCluster(MetadataProtocol.STRAGGLER_TIMEOUT_MS));
  }

  /** Copies what a random node has, and the segments that this node has lost. */
  CompletableFuture<?> runAntiEntropy() {
    List<String> nodeNames = listShuffledNodes();
    LogHead head = replica.getHead();
    return StatePoll.pollNodes(environment, head, nodeNames.subList(0, 1), _ -> true, 0)
        .thenCompose(
            poll ->
                poll.getNewestHead().equals(head)
                    ? segments.fetchSegments(head.segments(), nodeNames).thenApply(_ -> poll)
                    : CompletableFuture.completedFuture(poll))
        .thenCompose(this::learnNewestHead);
  }

  CompletableFuture<?> scrubNextSegment() {
    List<SegmentId> ids = replica.getHead().segments();
    return ids.isEmpty()
        ? CompletableFuture.allOf()
        : repairSegment(ids.get(Math.floorMod(scrubCount++, ids.size())));
  }

  /** Verifies a segment, and copies it from another node if it is corrupt. */
  CompletableFuture<?> repairSegment(SegmentId id) {
    return segments
        .verifySegment(id)
        .thenCompose(_ -> segments.fetchSegments(List.of(id), listShuffledNodes()));
  }

  /**
   * Sends this node's head to nodeNames, and returns those that have stored it. An unresponsive
   * node delays one call, not each of a sequence.
   *
   * @param requiredCount the number of answers for which it waits in any case
   */
  CompletableFuture<Set<String>> distributeHead(List<String> nodeNames, int requiredCount) {
    LogHead head = replica.getHead();
    List<String> awaitedNodes =
        nodeNames.stream().filter(name -> !unresponsiveNodes.contains(name)).toList();
    Set<String> holders = new TreeSet<>();
    Set<String> pendingNodes = new TreeSet<>(nodeNames);
    CompletableFuture<Boolean> finished = new CompletableFuture<>();
    Timer timer =
        environment.loop().schedule(DISTRIBUTION_TIMEOUT_MS, () -> finished.complete(true));
    for (String nodeName : nodeNames) {
      var _ =
          MetadataProtocol.callNode(
                  environment,
                  nodeName,
                  MetadataProtocol.LEARN,
                  head,
                  DISTRIBUTION_REQUEST_TIMEOUT_MS)
              .whenComplete(
                  (_, failure) -> {
                    pendingNodes.remove(nodeName);
                    if (failure == null) {
                      holders.add(nodeName);
                      unresponsiveNodes.remove(nodeName);
                    }
                    if (pendingNodes.isEmpty()
                        || (holders.size() >= requiredCount
                            && Collections.disjoint(pendingNodes, awaitedNodes))) {
                      finished.complete(true);
                    }
                  });
    }
    return finished.thenApply(
        _ -> {
          timer.cancel();
          unresponsiveNodes.addAll(pendingNodes);
          return Set.copyOf(holders);
        });
  }

  private CompletableFuture<StatePoll> pollCluster(long stragglerTimeoutMs) {
    List<String> established = MetadataProtocol.listEstablishedNodes(environment.topology());
    int requiredCount = Math.ceilDiv(established.size(), 2);
    return StatePoll.pollNodes(
            environment,
            replica.getHead(),
            established,
            poll -> poll.states().size() >= requiredCount,
            stragglerTimeoutMs)
        .thenCompose(
            poll -> {
              if (poll.states().size() < requiredCount) {
                throw MetadataProtocol.createUnavailableError(
                    "%d central nodes answered, but %d must"
                        .formatted(poll.states().size(), requiredCount));
              }
              hasPolledCluster = true;
              return learnNewestHead(poll);
            });
  }

  private void finishCatchUp(StatePoll poll) {
    if (!poll.getNewestHead().migrated()
        && !hasUnimportedDocuments.getAsBoolean()
        && poll.states().values().stream()
            .anyMatch(MetadataProtocol.NodeState::hasUnimportedDocuments)) {
      throw MetadataProtocol.createUnavailableError(
          "Other nodes have yet to import their documents into the metadata log");
    }
    caughtUp = true;
  }

  private CompletableFuture<StatePoll> learnNewestHead(StatePoll poll) {
    return poll.learnNewestHead(replica, environment.nodeName()).thenApply(_ -> poll);
  }

  private List<String> listShuffledNodes() {
    List<String> nodeNames =
        new ArrayList<>(MetadataProtocol.listCentralNodes(environment.topology()));
    nodeNames.remove(environment.nodeName());
    Collections.shuffle(nodeNames, environment.random());
    return nodeNames;
  }
}
