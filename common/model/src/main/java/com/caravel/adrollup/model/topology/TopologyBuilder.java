package com.caravel.adrollup.model.topology;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.schema.Schema;
import com.caravel.adrollup.model.settings.Settings;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Derives the successor of a topology. */
public final class TopologyBuilder {
  private final Topology base;
  private final Map<String, NodeSpec> nodesByName = new TreeMap<>();
  private final Map<String, SiteGroup> groupsByName = new LinkedHashMap<>();
  private final Map<Integer, Shard> shardsById = new TreeMap<>();
  private final List<DataLoss> dataLosses;
  private final List<RetiredGroup> retiredGroups;
  private Settings settings;
  private Schema schema;
  private String clusterId;
  private long version;

  public TopologyBuilder(Topology base) {
    this.base = base;
    clusterId = base.clusterId();
    version = base.version() + 1;
    settings = base.settings();
    schema = base.schema();
    base.nodes().forEach(this::putNode);
    base.groups().forEach(this::putGroup);
    base.shards().forEach(this::putShard);
    dataLosses = new ArrayList<>(base.dataLosses());
    retiredGroups = new ArrayList<>(base.retiredGroups());
  }

  public TopologyBuilder putNode(NodeSpec node) {
    nodesByName.put(node.name(), node);
    return this;
  }

  public TopologyBuilder putGroup(SiteGroup group) {
    groupsByName.put(group.name(), group);
    return this;
  }

  public TopologyBuilder putShard(Shard shard) {
    shardsById.put(shard.id(), shard);
    return this;
  }

  /** Removes group and its nodes; coverage is what every replica must hold of its log. */
  public TopologyBuilder retireGroup(SiteGroup group, Coverage coverage) {
    groupsByName.remove(group.name());
    List<NodeSpec> nodes = group.nodes().stream().map(base::getNode).toList();
    group.nodes().forEach(nodesByName::remove);
    return putRetiredGroup(new RetiredGroup(group.name(), group.site(), coverage, nodes));
  }

  public TopologyBuilder putRetiredGroup(RetiredGroup group) {
    retiredGroups.removeIf(retired -> retired.name().equals(group.name()));
    retiredGroups.add(group);
    return this;
  }

  /** Removes shard and its nodes. */
  public TopologyBuilder removeShard(Shard shard) {
    shardsById.remove(shard.id());
    shard.replicas().forEach(nodesByName::remove);
    return this;
  }

  public TopologyBuilder addDataLoss(DataLoss loss) {
    dataLosses.add(loss);
    return this;
  }

  public TopologyBuilder removeDataLoss(DataLoss loss) {
    dataLosses.remove(loss);
    return this;
  }

  public TopologyBuilder setSettings(Settings newSettings) {
    settings = newSettings;
    return this;
  }

  public TopologyBuilder setSchema(Schema newSchema) {
    schema = newSchema;
    return this;
  }

  public TopologyBuilder setClusterId(String newClusterId) {
    clusterId = newClusterId;
    return this;
  }

  /** Replaces the default, which is the version after the base's. */
  public TopologyBuilder setVersion(long newVersion) {
    version = newVersion;
    return this;
  }

  public Topology build() {
    return new Topology(
        clusterId,
        version,
        List.copyOf(nodesByName.values()),
        List.copyOf(groupsByName.values()),
        List.copyOf(shardsById.values()),
        settings,
        dataLosses,
        retiredGroups,
        schema);
  }
}
