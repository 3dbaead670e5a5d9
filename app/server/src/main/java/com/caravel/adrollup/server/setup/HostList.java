package com.caravel.adrollup.server.setup;

import com.caravel.adrollup.model.settings.FeatureLevel;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.transport.netty.Addresses;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * A list of machines, one {@code SITE HOST [HTTP_PORT RPC_PORT]} per line, with {@code #} comments.
 * The site of a central host can be {@code central:ZONE}.
 */
public final class HostList {
  private static final String DEFAULT_HTTP_PORT = "7443";
  private static final String DEFAULT_RPC_PORT = "7444";

  private static final String ZONE_PREFIX = Topology.CENTRAL_SITE + ":";

  private final Map<String, List<NodeSpec>> nodesBySite = new LinkedHashMap<>();
  private final Set<InetSocketAddress> usedAddresses = new HashSet<>();

  private HostList() {}

  /** Parses lines, or throws an IllegalArgumentException that names the invalid one. */
  public static HostList parse(List<String> lines) {
    HostList hosts = new HostList();
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index).replaceFirst("#.*", "").strip();
      try {
        if (!line.isEmpty()) {
          hosts.addHost(line.split("\\s+", -1));
        }
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "Invalid host on line %d, '%s': %s".formatted(index + 1, line, e.getMessage()), e);
      }
    }
    return hosts;
  }

  /**
   * Returns a node of generation 1 on the machine {@code [central:ZONE] HOST [HTTP_PORT RPC_PORT]}.
   */
  public static NodeSpec parseNode(String name, NodeRole role, String host) {
    String[] fields = host.strip().split("\\s+", -1);
    String zone = parseZone(fields[0]);
    fields = zone.isEmpty() ? fields : Arrays.copyOfRange(fields, 1, fields.length);
    if (fields.length != 1 && fields.length != 3) {
      throw new IllegalArgumentException(
          "Invalid host '%s': expected [central:ZONE] HOST [HTTP_PORT RPC_PORT]".formatted(host));
    }
    return new HostList().createNode(name, role, fields).withZone(zone);
  }

  /** Returns a node of generation 1 for each host, by site. */
  public List<NodeSpec> getNodes() {
    return nodesBySite.values().stream().flatMap(List::stream).toList();
  }

  /**
   * Returns version 1, in which each three consecutive hosts of a site form a group or a shard.
   * With zones, the n-th hosts of the three zones form a shard.
   */
  public Topology createTopology(String clusterId, Settings settings) {
    if (!nodesBySite.containsKey(Topology.CENTRAL_SITE) || nodesBySite.size() < 2) {
      throw new IllegalArgumentException(
          "The hosts have the sites %s, expected 'central' and at least one other"
              .formatted(nodesBySite.keySet()));
    }
    List<SiteGroup> groups = new ArrayList<>();
    List<Shard> shards = new ArrayList<>();
    nodesBySite.forEach(
        (site, nodes) -> {
          List<List<String>> replicaSets = partitionNodes(site, nodes);
          for (int index = 0; index < replicaSets.size(); index++) {
            if (site.equals(Topology.CENTRAL_SITE)) {
              shards.add(
                  new Shard(
                      index,
                      HashRange.FULL.split(replicaSets.size()).get(index),
                      replicaSets.get(index)));
            } else {
              groups.add(
                  new SiteGroup(
                      index == 0 ? site : site + "-g" + (index + 1), site, replicaSets.get(index)));
            }
          }
        });
    return new Topology(
        clusterId, 1, getNodes(), groups, shards, FeatureLevel.applyInitialLevel(settings));
  }

  private void addHost(String[] fields) {
    if (fields.length != 2 && fields.length != 4) {
      throw new IllegalArgumentException("expected SITE HOST [HTTP_PORT RPC_PORT]");
    }
    String zone = parseZone(fields[0]);
    String site = zone.isEmpty() ? fields[0] : Topology.CENTRAL_SITE;
    List<NodeSpec> nodes = nodesBySite.computeIfAbsent(site, _ -> new ArrayList<>());
    nodes.add(
        createNode(
                site + "-" + (nodes.size() + 1),
                site.equals(Topology.CENTRAL_SITE) ? NodeRole.CENTRAL : NodeRole.SITE,
                Arrays.copyOfRange(fields, 1, fields.length))
            .withZone(zone));
  }

  /** Returns the empty string unless site names a zone. */
  private static String parseZone(String site) {
    if (site.equals(ZONE_PREFIX)) {
      throw new IllegalArgumentException(
          "'%s' lacks a zone, expected central:ZONE".formatted(site));
    }
    return site.startsWith(ZONE_PREFIX) ? site.substring(ZONE_PREFIX.length()) : "";
  }

  private NodeSpec createNode(String name, NodeRole role, String[] fields) {
    if (fields[0].matches("[^:]+:\\d+")) {
      throw new IllegalArgumentException(
          "'%s' has a port after a colon, expected HOST HTTP_PORT RPC_PORT".formatted(fields[0]));
    }
    String httpAddress =
        reserveAddress(fields[0], fields.length == 3 ? fields[1] : DEFAULT_HTTP_PORT);
    String rpcAddress =
        reserveAddress(fields[0], fields.length == 3 ? fields[2] : DEFAULT_RPC_PORT);
    String url = "https://" + httpAddress;
    if (URI.create(url).getHost() == null) {
      throw new IllegalArgumentException(
          "'%s' is not a host name or IP address".formatted(fields[0]));
    }
    return new NodeSpec(name, role, 1, rpcAddress, url);
  }

  private String reserveAddress(String host, String port) {
    String address = host + ":" + port;
    if (!usedAddresses.add(Addresses.parse(address))) {
      throw new IllegalArgumentException("address=%s is used twice".formatted(address));
    }
    return address;
  }

  private static List<List<String>> partitionNodes(String site, List<NodeSpec> nodes) {
    if (nodes.stream().anyMatch(node -> !node.zone().isEmpty())) {
      return partitionByZone(nodes);
    }
    if (nodes.size() % Topology.REPLICATION_FACTOR != 0) {
      throw new IllegalArgumentException(
          "site=%s has %d hosts, expected a multiple of %d"
              .formatted(site, nodes.size(), Topology.REPLICATION_FACTOR));
    }
    return nodes.stream()
        .map(NodeSpec::name)
        .gather(Gatherers.windowFixed(Topology.REPLICATION_FACTOR))
        .toList();
  }

  private static List<List<String>> partitionByZone(List<NodeSpec> nodes) {
    Map<String, List<String>> namesByZone = new LinkedHashMap<>();
    nodes.forEach(
        node -> namesByZone.computeIfAbsent(node.zone(), _ -> new ArrayList<>()).add(node.name()));
    int shardCount = nodes.size() / Topology.REPLICATION_FACTOR;
    if (namesByZone.containsKey("")
        || namesByZone.size() != Topology.REPLICATION_FACTOR
        || namesByZone.values().stream().anyMatch(names -> names.size() != shardCount)) {
      throw new IllegalArgumentException(
          "The central hosts by zone are %s, expected a zone for every host, and equally many hosts in each of %d zones"
              .formatted(namesByZone, Topology.REPLICATION_FACTOR));
    }
    return IntStream.range(0, shardCount)
        .mapToObj(index -> namesByZone.values().stream().map(names -> names.get(index)).toList())
        .toList();
  }
}
