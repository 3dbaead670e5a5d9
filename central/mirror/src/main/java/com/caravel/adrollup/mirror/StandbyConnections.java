package com.caravel.adrollup.mirror;

import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.List;

/**
 * Keeps connections open to the sites whose mirror this node is next in line to become. On a 250 ms
 * link, the handshakes for inventories and then for batches would add 1.5 s to a change of mirror.
 * Event loop only.
 */
final class StandbyConnections {
  private static final long INTERVAL_MS = 20_000;
  private static final int CANDIDATE_COUNT = 3;
  private static final List<Lane> LANES = List.of(Lane.CONTROL, Lane.SITE_FRESH, Lane.SITE_BACKLOG);

  private final NodeEnvironment environment;
  private long topologyVersion;
  private List<String> siteNodes = List.of();

  StandbyConnections(NodeEnvironment environment) {
    this.environment = environment;
  }

  /** Schedules the first attempt, which leaves the cores to the node's start. */
  void start() {
    environment.loop().schedule(INTERVAL_MS, this::prepareConnections);
  }

  private void prepareConnections() {
    Topology topology = environment.topology();
    if (topology.version() != topologyVersion) {
      topologyVersion = topology.version();
      siteNodes =
          topology.groups().stream()
              .filter(group -> isCandidate(topology, group))
              .flatMap(group -> group.nodes().stream())
              .toList();
    }
    siteNodes.forEach(
        nodeName -> LANES.forEach(lane -> environment.rpc().prepareConnections(nodeName, lane)));
    start();
  }

  private boolean isCandidate(Topology topology, SiteGroup group) {
    String nodeName = environment.nodeName();
    return MirrorAssignment.rankCandidates(topology, group.name(), nodeName).indexOf(nodeName)
        < CANDIDATE_COUNT;
  }
}
