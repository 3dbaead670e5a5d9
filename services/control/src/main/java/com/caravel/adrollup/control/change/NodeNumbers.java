package com.caravel.adrollup.control.change;

import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Topology;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Numbers new nodes, which are named {@code SITE-NUMBER}. */
public final class NodeNumbers {
  private NodeNumbers() {}

  /** Returns a number above that of every node that site has had. */
  public static int findNextNumber(Topology topology, String site) {
    Pattern pattern = Pattern.compile(Pattern.quote(site) + "-\\d{1,9}");
    int lastNumber =
        Stream.concat(topology.nodes().stream(), topology.getRetiredNodes().stream())
            .map(NodeSpec::name)
            .filter(pattern.asMatchPredicate())
            .mapToInt(name -> Integer.parseInt(name.substring(site.length() + 1)))
            .max()
            .orElse(0);
    if (site.equals(Topology.CENTRAL_SITE)) {
      // A concurrent reclaim deletes the chunks under the node names of a cancelled split.
      lastNumber = Math.max(lastNumber, Topology.REPLICATION_FACTOR * topology.getNextShardId());
    }
    return lastNumber + 1;
  }
}
