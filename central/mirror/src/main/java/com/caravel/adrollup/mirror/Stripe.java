package com.caravel.adrollup.mirror;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The streams of a site group that one mirror ships: all of them if count is 1, and otherwise those
 * that the group's node with index wrote. Its checkpoints describe the whole group.
 */
public record Stripe(String group, int index, int count) {
  /** Returns stripes that together have each stream of group once. */
  public static List<Stripe> listStripes(Topology topology, SiteGroup group) {
    boolean striped =
        topology.getActiveShards().size()
            >= topology.settings().get(MirrorSettings.STRIPE_MIN_SHARDS);
    int count = striped ? group.nodes().size() : 1;
    return IntStream.range(0, count)
        .mapToObj(index -> new Stripe(group.name(), index, count))
        .toList();
  }

  /** Returns this stripe's part of coverage, which has only streams of siteGroup. */
  public Coverage selectStreams(Coverage coverage, SiteGroup siteGroup) {
    Coverage selected = coverage;
    if (index < count - 1) {
      selected = coverage.filterByNode(group, siteGroup.nodes().get(index));
    } else {
      // The last stripe also has the streams of nodes that have left the group.
      for (String nodeName : siteGroup.nodes().subList(0, count - 1)) {
        selected = selected.difference(coverage.filterByNode(group, nodeName));
      }
    }
    return selected;
  }

  String getName() {
    return count == 1 ? group : group + '.' + index;
  }
}
