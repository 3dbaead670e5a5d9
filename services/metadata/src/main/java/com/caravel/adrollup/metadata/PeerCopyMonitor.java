package com.caravel.adrollup.metadata;

import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Detects when the reachable peers have copied the documents of a node that has started. A peer
 * that started while this node was down fails {@link DocumentStore#listCompletely} if this node
 * stops before then. Thread-safe.
 */
public final class PeerCopyMonitor {
  private static final long POLL_INTERVAL_MS = 100;
  private static final long REQUEST_TIMEOUT_MS = 2_000;

  /** Bounds the wait for a peer that answers but cannot copy, as on a full disk. */
  private static final long MAX_WAIT_MS = 10_000;

  /** No key starts with a period, so the responses list no documents. */
  private static final DocumentProtocol.ListRequest REQUEST =
      new DocumentProtocol.ListRequest(".", "");

  private final NodeEnvironment environment;
  private final DocumentStore documents;
  private volatile boolean finished;

  public PeerCopyMonitor(NodeEnvironment environment, DocumentStore documents) {
    this.environment = environment;
    this.documents = documents;
  }

  public void start() {
    environment.loop().execute(this::waitForCatchUp);
  }

  public boolean isFinished() {
    return finished;
  }

  /**
   * Returns the joining nodes that must not become peers yet: those that do not answer, or that
   * have an outstanding copy from or to a node that does.
   */
  public static CompletableFuture<Set<String>> fetchUncopiedJoiningNodes(
      NodeEnvironment environment) {
    List<String> joiningNodes = DocumentProtocol.listJoiningNodes(environment);
    if (joiningNodes.isEmpty()) {
      return CompletableFuture.completedFuture(Set.of());
    }
    Map<String, List<String>> uncopiedPeersByNode = new ConcurrentHashMap<>();
    return CompletableFuture.allOf(
            environment.topology().getCentralNodes().stream()
                .map(
                    node ->
                        fetchUncopiedPeers(environment, node.name())
                            .thenAccept(peers -> uncopiedPeersByNode.put(node.name(), peers)))
                .toArray(CompletableFuture<?>[]::new))
        .handle((_, _) -> selectUncopied(joiningNodes, uncopiedPeersByNode));
  }

  private static Set<String> selectUncopied(
      List<String> joiningNodes, Map<String, List<String>> uncopiedPeersByNode) {
    Set<String> uncopiedNodes = new HashSet<>();
    for (String nodeName : joiningNodes) {
      List<String> ownPeers = uncopiedPeersByNode.get(nodeName);
      if (ownPeers == null
          || ownPeers.stream().anyMatch(uncopiedPeersByNode::containsKey)
          || uncopiedPeersByNode.values().stream().anyMatch(peers -> peers.contains(nodeName))) {
        uncopiedNodes.add(nodeName);
      }
    }
    return uncopiedNodes;
  }

  private void waitForCatchUp() {
    if (documents.isCaughtUp()) {
      pollPeers(environment.clock().getMonotonicMs() + MAX_WAIT_MS);
    } else {
      environment.loop().schedule(POLL_INTERVAL_MS, this::waitForCatchUp);
    }
  }

  private void pollPeers(long deadlineMs) {
    var responses =
        Futures.collectAll(
            DocumentProtocol.listPeers(environment).stream().map(this::fetchIsUncopied).toList());
    environment
        .loop()
        .haltOnFailure(
            responses.thenAccept(
                uncopied -> {
                  if (uncopied.contains(true)
                      && environment.clock().getMonotonicMs() < deadlineMs) {
                    environment.loop().schedule(POLL_INTERVAL_MS, () -> pollPeers(deadlineMs));
                  } else {
                    finished = true;
                  }
                }));
  }

  /** Returns whether peer answers and has yet to copy this node's documents. */
  private CompletableFuture<Boolean> fetchIsUncopied(String peer) {
    return fetchUncopiedPeers(environment, peer)
        .handle((peers, failure) -> failure == null && peers.contains(environment.nodeName()));
  }

  private static CompletableFuture<List<String>> fetchUncopiedPeers(
      NodeEnvironment environment, String nodeName) {
    return environment
        .rpc()
        .call(
            nodeName, Lane.BACKLOG, DocumentProtocol.LIST, Message.of(REQUEST), REQUEST_TIMEOUT_MS)
        .thenApply(response -> response.body().uncopiedPeers());
  }
}
