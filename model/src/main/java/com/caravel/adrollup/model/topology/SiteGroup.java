package com.caravel.adrollup.model.topology;

import java.util.List;

/** Three site nodes that replicate one log. A site has one or more groups. */
public record SiteGroup(String name, String site, List<String> nodes) {
  public SiteGroup {
    Names.checkName("site", site);
    Names.checkName("group", name);
    nodes = List.copyOf(nodes);
  }

  /** Returns the group's nodes other than nodeName. */
  public List<String> getPeers(String nodeName) {
    return nodes.stream().filter(node -> !node.equals(nodeName)).toList();
  }
}
