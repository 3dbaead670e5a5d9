package com.caravel.adrollup.cli.status;

import com.caravel.adrollup.log.SiteLogStatus;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import java.util.ArrayList;
import java.util.List;

/** Decides whether writes, reports and watermarks would all continue without one node. */
record StopGuard(ClusterView view) {
  /** Returns the reasons for which nodeName must keep running; none if it may stop. */
  List<String> findBlockers(String nodeName) {
    Topology topology = view.getTopology();
    boolean isSiteNode = topology.getNode(nodeName).role() == NodeRole.SITE;
    List<String> peerNames =
        isSiteNode
            ? topology.getGroupOfNode(nodeName).getPeers(nodeName)
            : topology.getShardOfNode(nodeName).getPeers(nodeName);
    NodeView node = view.getNodes(List.of(nodeName)).getFirst();
    List<String> blockers = new ArrayList<>();
    for (NodeView peer : view.getNodes(peerNames)) {
      peer.describeUnreadiness().ifPresent(blockers::add);
      if (peer.isCutOff() && node.error() == null) {
        blockers.add("%s is cut off from the central nodes".formatted(peer.name()));
      }
      peer.findLog().ifPresent(log -> blockers.addAll(findLogBlockers(node, peer.name(), log)));
    }
    for (SiteGroup group : topology.getReportedGroups()) {
      for (String peerName : peerNames) {
        if (isCurrent(group, nodeName) && !isCurrent(group, peerName)) {
          blockers.add(
              "%s is current with group %s, but %s is not"
                  .formatted(nodeName, group.name(), peerName));
        }
      }
    }
    return blockers;
  }

  private static List<String> findLogBlockers(
      NodeView node, String peerName, SiteLogStatus peerLog) {
    List<String> blockers = new ArrayList<>();
    if (peerLog.refusalCode() != null
        && node.findLog().filter(log -> log.refusalCode() == null).isPresent()) {
      blockers.add("%s refuses writes: %s".formatted(peerName, peerLog.refusalCode()));
    }
    peerLog.peers().stream()
        .filter(other -> !other.reachable() && !other.name().equals(node.name()))
        .forEach(other -> blockers.add("%s cannot reach %s".formatted(peerName, other.name())));
    return blockers;
  }

  private boolean isCurrent(SiteGroup group, String replicaName) {
    return view.findBestProgress(group, List.of(replicaName))
        .filter(progress -> !view.isDelayed(progress))
        .isPresent();
  }
}
