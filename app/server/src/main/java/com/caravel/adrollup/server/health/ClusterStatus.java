package com.caravel.adrollup.server.health;

import com.caravel.adrollup.log.LogSettings;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.Topology;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The answer to {@code GET /v1/cluster/status}: site nodes by group, then central nodes by shard.
 */
public record ClusterStatus(List<Member> nodes, long maxOutageMs) {
  /** One node. It has either a status, or the error with which the request for it failed. */
  public record Member(
      String name,
      NodeRole role,
      @Nullable String site,
      @Nullable Integer shard,
      @Nullable String zone,
      @Nullable NodeStatus status,
      @Nullable String error) {
    public Member withOutcome(@Nullable NodeStatus newStatus, @Nullable String newError) {
      return new Member(name, role, site, shard, zone, newStatus, newError);
    }
  }

  /** Returns the nodes of topology, each without a status. */
  public static ClusterStatus listMembers(Topology topology) {
    Stream<Member> siteNodes =
        topology.groups().stream()
            .flatMap(
                group ->
                    group.nodes().stream()
                        .map(
                            name ->
                                new Member(
                                    name, NodeRole.SITE, group.site(), null, null, null, null)));
    Stream<Member> centralNodes =
        topology.shards().stream()
            .flatMap(
                shard ->
                    shard.replicas().stream()
                        .map(
                            name ->
                                new Member(
                                    name,
                                    NodeRole.CENTRAL,
                                    null,
                                    shard.id(),
                                    findZone(topology, name),
                                    null,
                                    null)));
    return new ClusterStatus(
        Stream.concat(siteNodes, centralNodes).toList(),
        topology.settings().getMillis(LogSettings.MAX_OUTAGE));
  }

  private static @Nullable String findZone(Topology topology, String nodeName) {
    String zone = topology.getNode(nodeName).zone();
    return zone.isEmpty() ? null : zone;
  }
}
