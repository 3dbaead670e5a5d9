package com.caravel.adrollup.model.topology;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.schema.Schema;
import com.caravel.adrollup.model.settings.FeatureLevel;
import com.caravel.adrollup.model.settings.LineageState;
import com.caravel.adrollup.model.settings.Setting;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.settings.SplitSettings;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One immutable version of the cluster's layout and settings. {@link SinceFeatureLevel} explains
 * how to add a field.
 */
public record Topology(
    String clusterId,
    long version,
    List<NodeSpec> nodes,
    List<SiteGroup> groups,
    List<Shard> shards,
    Settings settings,
    List<DataLoss> dataLosses,
    List<RetiredGroup> retiredGroups,
    @SinceFeatureLevel(FeatureLevel.RELEASE_0_4) Schema schema) {

  /** The number of nodes in a site group and of replicas in a shard. */
  public static final int REPLICATION_FACTOR = 3;

  /** The prefix of central nodes' names, which no site may have. */
  public static final String CENTRAL_SITE = "central";

  public static final Setting<String> SIGNATURE =
      Setting.ofString(
          "topology_signature",
          "",
          "The operator's signature of the rest of the topology. Commands set it.");

  public Topology {
    nodes = nodes.stream().sorted(Comparator.comparing(NodeSpec::name)).toList();
    groups = List.copyOf(groups);
    shards = shards.stream().sorted(Comparator.comparingInt(Shard::id)).toList();
    dataLosses = List.copyOf(dataLosses);
    retiredGroups = List.copyOf(retiredGroups);
    schema = Objects.requireNonNullElse(schema, Schema.BUILT_IN);
  }

  /** Creates a topology without declared losses, retired groups or declared fields. */
  public Topology(
      String clusterId,
      long version,
      List<NodeSpec> nodes,
      List<SiteGroup> groups,
      List<Shard> shards,
      Settings settings) {
    this(
        clusterId, version, nodes, groups, shards, settings, List.of(), List.of(), Schema.BUILT_IN);
  }

  /**
   * Creates version 1, with one group per site. Site nodes are named {@code SITE-1} to {@code
   * SITE-3}, and central nodes {@code central-1} and upward.
   */
  public static Topology create(
      String clusterId,
      List<String> sites,
      int shardCount,
      Settings settings,
      BiFunction<String, NodeRole, NodeSpec> nodeFactory) {
    List<NodeSpec> nodes = new ArrayList<>();
    List<SiteGroup> groups = new ArrayList<>();
    for (String site : sites) {
      groups.add(new SiteGroup(site, site, createNodeNames(site, 1)));
      groups.getLast().nodes().forEach(name -> nodes.add(nodeFactory.apply(name, NodeRole.SITE)));
    }
    List<Shard> shards = new ArrayList<>();
    for (HashRange range : HashRange.FULL.split(shardCount)) {
      shards.add(
          new Shard(
              shards.size(),
              range,
              createNodeNames(CENTRAL_SITE, 1 + REPLICATION_FACTOR * shards.size())));
      shards
          .getLast()
          .replicas()
          .forEach(name -> nodes.add(nodeFactory.apply(name, NodeRole.CENTRAL)));
    }
    return new Topology(
        clusterId, 1, nodes, groups, shards, FeatureLevel.applyInitialLevel(settings));
  }

  /** Returns the next version, in which newSettings replace the settings. */
  public Topology withSettings(Settings newSettings) {
    return new TopologyBuilder(this).setSettings(newSettings).build();
  }

  /** Returns this version with another value of {@link #SIGNATURE}. */
  public Topology withSignature(String signature) {
    return new Topology(
        clusterId,
        version,
        nodes,
        groups,
        shards,
        settings.with(SIGNATURE.key(), signature),
        dataLosses,
        retiredGroups,
        schema);
  }

  /** Returns a generation that no node of any name has had, for a node that the successor adds. */
  public int getNextGeneration() {
    return Math.toIntExact(version + 1);
  }

  /** Returns an id above that of every present, split or cancelled shard. */
  public int getNextShardId() {
    long lastId =
        settings.get(SplitSettings.CANCELLED_SHARDS).stream()
            .reduce((long) shards.getLast().id(), Math::max);
    return Math.toIntExact(lastId + 1);
  }

  /**
   * Returns the id under which backups and archived rows are stored; in a drill, the original's.
   */
  public String getStorageClusterId() {
    LineageState state = LineageState.read(settings);
    return state.isDrill() ? state.drillSource() : clusterId;
  }

  /** Returns the distinct zones of the central nodes, in the order of the shards' replicas. */
  public List<String> getZones() {
    return shards.stream().flatMap(shard -> getZones(shard).stream()).distinct().toList();
  }

  /** Returns the distinct zones of the replicas of shard, in their order. */
  public List<String> getZones(Shard shard) {
    return shard.replicas().stream()
        .map(name -> getNode(name).zone())
        .filter(zone -> !zone.isEmpty())
        .distinct()
        .toList();
  }

  /** Returns the shards that answer queries. Their ranges partition the hash space. */
  public List<Shard> getActiveShards() {
    return shards.stream().filter(shard -> shard.state() == ShardState.ACTIVE).toList();
  }

  /** Returns the shards that receive new batches and that releases wait for, by ascending id. */
  public List<Shard> getFoldingShards() {
    return shards.stream().filter(shard -> shard.state() != ShardState.RETIRING).toList();
  }

  /** Returns the groups whose minimum watermark, by site, is that site's watermark. */
  public List<SiteGroup> getReportedGroups() {
    return groups.stream()
        .filter(group -> group.state() != GroupState.PROVISIONING)
        .filter(group -> group.state() != GroupState.RECOVERING)
        .toList();
  }

  /** Returns the batches that an operator has declared lost. */
  public Coverage getLostCoverage() {
    return dataLosses.stream().map(DataLoss::ranges).reduce(Coverage.EMPTY, Coverage::union);
  }

  /** Returns the declared disk losses of a group, oldest first. */
  public List<DiskLoss> getDiskLosses(String groupName) {
    return dataLosses.stream()
        .filter(loss -> loss.group().equals(groupName))
        .flatMap(loss -> Stream.ofNullable(loss.diskLoss()))
        .toList();
  }

  /** Returns the batches of a group that were mirrored from disks which it has lost since. */
  public Coverage getMirroredFromLostDisks(String groupName) {
    return getDiskLosses(groupName).stream()
        .map(DiskLoss::mirrored)
        .reduce(Coverage.EMPTY, Coverage::union);
  }

  /** Returns the batches of retired groups that a replica must hold before it answers. */
  public Coverage getRetiredCoverage() {
    return retiredGroups.stream()
        .map(RetiredGroup::coverage)
        .reduce(Coverage.EMPTY, Coverage::union)
        .difference(getLostCoverage());
  }

  /** Returns the shard from which child is being split, or null. */
  public @Nullable Shard findParent(Shard child) {
    return shards.stream()
        .filter(shard -> shard.range().isProperSupersetOf(child.range()))
        .findFirst()
        .orElse(null);
  }

  /** Returns the shards into which parent is being split. */
  public List<Shard> getChildren(Shard parent) {
    return shards.stream()
        .filter(shard -> parent.range().isProperSupersetOf(shard.range()))
        .toList();
  }

  public @Nullable SiteGroup findGroup(String name) {
    return groups.stream().filter(group -> group.name().equals(name)).findFirst().orElse(null);
  }

  public @Nullable RetiredGroup findRetiredGroup(String name) {
    return retiredGroups.stream()
        .filter(group -> group.name().equals(name))
        .findFirst()
        .orElse(null);
  }

  public @Nullable RetiredGroup findRetiredGroupOfNode(String nodeName) {
    return retiredGroups.stream()
        .filter(group -> group.getNodeNames().contains(nodeName))
        .findFirst()
        .orElse(null);
  }

  /** Returns the former nodes of the retired groups. Their names are never reused. */
  public List<NodeSpec> getRetiredNodes() {
    return retiredGroups.stream().flatMap(group -> group.nodes().stream()).toList();
  }

  /** Like {@link #findNode}, but also finds the former nodes of retired groups. */
  public @Nullable NodeSpec findCurrentOrRetiredNode(String name) {
    NodeSpec current = findNode(name);
    return current != null
        ? current
        : getRetiredNodes().stream()
            .filter(node -> node.name().equals(name))
            .findFirst()
            .orElse(null);
  }

  public @Nullable Shard findShard(int id) {
    return shards.stream().filter(shard -> shard.id() == id).findFirst().orElse(null);
  }

  public @Nullable NodeSpec findNode(String name) {
    int low = 0;
    int high = nodes.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      int order = nodes.get(middle).name().compareTo(name);
      if (order == 0) {
        return nodes.get(middle);
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return null;
  }

  public NodeSpec getNode(String name) {
    return requireElement(Stream.ofNullable(findNode(name)), "node", name);
  }

  public NodeSpec getCurrentOrRetiredNode(String name) {
    return requireElement(Stream.ofNullable(findCurrentOrRetiredNode(name)), "node", name);
  }

  public SiteGroup getGroup(String name) {
    return requireElement(
        groups.stream().filter(group -> group.name().equals(name)), "group", name);
  }

  public SiteGroup getGroupOfNode(String nodeName) {
    return requireElement(
        groups.stream().filter(group -> group.nodes().contains(nodeName)), "site node", nodeName);
  }

  /** Like {@link #getGroupOfNode}; a retired group is returned as it would be during a recovery. */
  public SiteGroup getCurrentOrRetiredGroupOfNode(String nodeName) {
    RetiredGroup retired = findRetiredGroupOfNode(nodeName);
    return retired == null ? getGroupOfNode(nodeName) : retired.toRecoveringGroup();
  }

  public Shard getShard(int id) {
    return requireElement(shards.stream().filter(shard -> shard.id() == id), "shard", id);
  }

  public Shard getShardOfNode(String nodeName) {
    return requireElement(
        shards.stream().filter(shard -> shard.replicas().contains(nodeName)), "replica", nodeName);
  }

  /** Returns the sites that answers list, in the order of their first groups. */
  public List<String> getSites() {
    return getReportedGroups().stream().map(SiteGroup::site).distinct().toList();
  }

  public List<NodeSpec> getCentralNodes() {
    return nodes.stream().filter(node -> node.role() == NodeRole.CENTRAL).toList();
  }

  private <T> T requireElement(Stream<T> matches, String kind, Object name) {
    return matches
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "Topology version=%d has no %s '%s'".formatted(version, kind, name)));
  }

  private static List<String> createNodeNames(String prefix, int firstNumber) {
    return IntStream.range(firstNumber, firstNumber + REPLICATION_FACTOR)
        .mapToObj(number -> prefix + "-" + number)
        .toList();
  }
}
