package com.caravel.adrollup.client;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Chooses the node for each attempt of a producer. Confined to the producer's thread. */
final class NodeSelector {
  /** One attempt and one hedge. More would only multiply the load on a busy site. */
  private static final int MAX_ATTEMPTS_PER_SITE = 2;

  private static final long PROBE_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

  /** The own site's nodes, then the failover nodes; each least recently used first. */
  private final List<List<NodeState>> sites;

  /** The nodes that lost to a hedge, with the time when each may receive one batch again. */
  private final Map<NodeState, Long> probeTimesBySlowNode = new HashMap<>();

  NodeSelector(List<URI> urls, List<URI> failoverUrls) {
    sites = List.of(createNodes(urls), createNodes(failoverUrls));
  }

  /** Returns the node for a batch that is in flight to activeNodes, or null if none is eligible. */
  @Nullable NodeState selectNode(Set<NodeState> activeNodes) {
    NodeState node = findNode(activeNodes, false);
    return node != null ? node : findNode(activeNodes, true);
  }

  void markSlow(NodeState node) {
    probeTimesBySlowNode.put(node, System.nanoTime() + PROBE_INTERVAL_NANOS);
  }

  void recordSuccess(NodeState node) {
    node.recordSuccess();
    probeTimesBySlowNode.remove(node);
  }

  /** Returns the time until the first node's backoff ends. */
  long getMinRetryDelayNanos() {
    long nowNanos = System.nanoTime();
    return sites.stream()
        .flatMap(List::stream)
        .mapToLong(node -> node.getRetryDelayNanos(nowNanos))
        .min()
        .orElseThrow();
  }

  private @Nullable NodeState findNode(Set<NodeState> activeNodes, boolean includeSlowNodes) {
    long nowNanos = System.nanoTime();
    for (List<NodeState> nodes : sites) {
      if (nodes.stream().filter(activeNodes::contains).count() >= MAX_ATTEMPTS_PER_SITE) {
        continue;
      }
      for (int index = 0; index < nodes.size(); index++) {
        NodeState node = nodes.get(index);
        boolean isSlow = probeTimesBySlowNode.getOrDefault(node, nowNanos) - nowNanos > 0;
        if (!activeNodes.contains(node)
            && node.getRetryDelayNanos(nowNanos) <= 0
            && (includeSlowNodes || !isSlow)) {
          probeTimesBySlowNode.replace(node, nowNanos + PROBE_INTERVAL_NANOS);
          nodes.add(nodes.remove(index));
          return node;
        }
      }
    }
    return null;
  }

  private static List<NodeState> createNodes(List<URI> urls) {
    return urls.stream().map(NodeState::new).collect(Collectors.toCollection(ArrayList::new));
  }
}
