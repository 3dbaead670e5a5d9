package com.caravel.adrollup.metadata;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.QuorumCall;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;

/**
 * The states of some nodes, each of which was read after the poll began.
 *
 * @param knownHead this node's head at that time
 * @param problems why each of the other polled nodes has no state
 * @param stoppedNodes those of them whose calls failed without a timeout
 */
record StatePoll(
    LogHead knownHead,
    Map<String, MetadataProtocol.NodeState> states,
    Map<String, String> problems,
    Set<String> stoppedNodes) {
  /** Polls nodeNames; see {@link QuorumCall#callNodes}. Event loop only. */
  static CompletableFuture<StatePoll> pollNodes(
      NodeEnvironment environment,
      LogHead knownHead,
      List<String> nodeNames,
      Predicate<StatePoll> isSufficient,
      long stragglerTimeoutMs) {
    return pollNodes(
        environment,
        knownHead,
        nodeNames,
        isSufficient,
        stragglerTimeoutMs,
        MetadataProtocol.REQUEST_TIMEOUT_MS);
  }

  static CompletableFuture<StatePoll> pollNodes(
      NodeEnvironment environment,
      LogHead knownHead,
      List<String> nodeNames,
      Predicate<StatePoll> isSufficient,
      long stragglerTimeoutMs,
      long timeoutMs) {
    Set<String> stoppedNodes = new TreeSet<>();
    var request = new MetadataProtocol.StateRequest(knownHead.index(), /* requestsMerge= */ false);
    return QuorumCall.callNodes(
            environment.loop(),
            nodeNames,
            nodeName ->
                MetadataProtocol.callNode(
                        environment, nodeName, MetadataProtocol.GET_STATE, request, timeoutMs)
                    .whenComplete(
                        (_, failure) -> {
                          if (failure != null
                              && !(Futures.unwrap(failure) instanceof TimeoutException)) {
                            stoppedNodes.add(nodeName);
                          }
                        }),
            states -> isSufficient.test(new StatePoll(knownHead, states, Map.of(), Set.of())),
            stragglerTimeoutMs)
        .thenApply(
            call ->
                new StatePoll(knownHead, call.getResponses(), call.getProblems(), stoppedNodes));
  }

  LogHead getNewestHead() {
    return states.values().stream()
        .map(MetadataProtocol.NodeState::newerHead)
        .filter(Objects::nonNull)
        .max(Comparator.comparingLong(LogHead::index))
        .orElse(knownHead);
  }

  /** Stores the newest head in replica. */
  CompletableFuture<MetadataReplica.View> learnNewestHead(MetadataReplica replica, String ownName) {
    LogHead head = getNewestHead();
    return replica.learnHead(
        head,
        states.entrySet().stream()
            .filter(entry -> head.equals(entry.getValue().newerHead()))
            .map(Map.Entry::getKey)
            .findFirst()
            .orElse(ownName));
  }

  /** Returns, in order, the voters that have answered and whose votes count. */
  List<String> selectAvailable(List<String> voters) {
    return voters.stream()
        .filter(voter -> states.containsKey(voter) && states.get(voter).canVote(voter, voters))
        .toList();
  }

  /** Returns the highest index of an entry that a polled node has accepted, or 0. */
  long getAcceptedIndex() {
    return states.values().stream()
        .mapToLong(state -> state.vote().acceptedBallot().index())
        .reduce(0, Math::max);
  }

  ServiceException createNoQuorumError(List<String> voters) {
    Map<String, String> problemsByVoter = new TreeMap<>(problems);
    states.forEach(
        (nodeName, state) -> {
          if (!state.canVote(nodeName, voters)) {
            problemsByVoter.put(nodeName, state.describeAwaitedPeers(nodeName, voters));
          }
        });
    problemsByVoter.keySet().retainAll(voters);
    return MetadataProtocol.createNoQuorumError(problemsByVoter);
  }
}
