package com.caravel.adrollup.model.topology;

import java.util.List;
import java.util.Objects;

/** Three site nodes that replicate one log. A site has one or more groups. */
public record SiteGroup(String name, String site, List<String> nodes, GroupState state) {
  public SiteGroup {
    Names.checkName("site", site);
    Names.checkName("group", name);
    nodes = List.copyOf(nodes);
    Objects.requireNonNull(state, "state");
  }

  /** Creates an active group. */
  public SiteGroup(String name, String site, List<String> nodes) {
    this(name, site, nodes, GroupState.ACTIVE);
  }

  public SiteGroup withState(GroupState newState) {
    return new SiteGroup(name, site, nodes, newState);
  }

  /** Returns whether the group's nodes may acknowledge a write. */
  public boolean acceptsWrites() {
    return state == GroupState.ACTIVE;
  }

  /** Returns the group's nodes other than nodeName. */
  public List<String> getPeers(String nodeName) {
    return nodes.stream().filter(node -> !node.equals(nodeName)).toList();
  }
}
