package com.caravel.adrollup.server.health;

import com.caravel.adrollup.model.Build;
import com.caravel.adrollup.server.node.NodeContext;
import com.caravel.adrollup.transport.Access;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.Endpoint;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads this node's status, and gathers that of all nodes. Thread-safe. */
final class StatusCollector {
  private static final Endpoint<Empty, NodeStatus> GET_STATUS =
      new Endpoint<>("node.get_status", Empty.class, NodeStatus.class, Access.CENTRAL);
  private static final long TIMEOUT_MS = 3_000;

  private final NodeContext node;
  private final NodeEnvironment environment;
  private @Nullable CompletableFuture<ClusterStatus> lastCollection;

  StatusCollector(NodeContext node) {
    this.node = node;
    environment = node.getEnvironment();
  }

  void registerEndpoint() {
    // A section's supplier may wait for the event loop, so it must run on another thread.
    environment
        .rpc()
        .register(
            GET_STATUS,
            (_, _) ->
                CompletableFuture.supplyAsync(
                    () -> Message.of(readLocalStatus()), Thread::startVirtualThread));
  }

  NodeStatus readLocalStatus() {
    List<String> reasons = node.collectNotReadyReasons();
    try {
      return new NodeStatus(
          environment.nodeName(),
          node.getRole(),
          node.getConfig().generation(),
          Build.CURRENT,
          environment.topology().version(),
          environment.clock().getWallTimeMs(),
          environment.clock().getMonotonicMs(),
          reasons.isEmpty(),
          reasons,
          environment.disk().getUsableBytes(),
          environment.disk().getTotalBytes(),
          node.collectStatusSections());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Asks every node. Concurrent callers share one round of requests. */
  synchronized CompletableFuture<ClusterStatus> collectClusterStatus() {
    if (lastCollection == null || lastCollection.isDone()) {
      ClusterStatus members = ClusterStatus.listMembers(environment.topology());
      lastCollection =
          Futures.collectAll(members.nodes().stream().map(this::fetchStatus).toList())
              .thenApply(nodes -> new ClusterStatus(nodes, members.maxOutageMs()));
    }
    return lastCollection.copy();
  }

  private CompletableFuture<ClusterStatus.Member> fetchStatus(ClusterStatus.Member member) {
    return environment
        .rpc()
        .call(member.name(), Lane.CONTROL, GET_STATUS, Empty.MESSAGE, TIMEOUT_MS)
        .thenApply(response -> member.withOutcome(response.body(), null))
        .exceptionally(
            failure ->
                member.withOutcome(null, String.valueOf(Futures.unwrap(failure).getMessage())));
  }
}
