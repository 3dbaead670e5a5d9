package com.caravel.adrollup.backup;

import com.caravel.adrollup.model.settings.LineageSettings;
import com.caravel.adrollup.model.settings.LineageState;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.model.topology.TopologyBuilder;
import java.io.IOException;
import java.util.List;

/** Starts a lineage, in which new nodes replace all replicas of the shards that are lost. */
public final class Takeover {
  private Takeover() {}

  /**
   * Ends the ownership of every existing lineage, and returns the unsigned topology of the new one.
   * Sites that have it reject the predecessors of replacements. Blocks.
   *
   * @param token a random number that identifies this call
   */
  public static Topology startLineage(
      ClusterStorage storage, List<NodeSpec> replacements, long token) throws IOException {
    int lineage = storage.claimNextLineage(token);
    int version = getFirstVersion(lineage);
    TopologyBuilder builder = new TopologyBuilder(storage.topology());
    replacements.forEach(node -> builder.putNode(node.withGeneration(version)));
    return builder
        .setVersion(version)
        .setSettings(
            LineageState.applyTransition(
                storage.topology().settings(), state -> state.takeOver(lineage)))
        .build();
  }

  /** Returns whether the latest takeover in the topology of storage has replaced nodeName. */
  static boolean hasReplaced(ClusterStorage storage, String nodeName) {
    return storage.topology().getNode(nodeName).generation()
        == getFirstVersion(storage.getLineage());
  }

  private static int getFirstVersion(int lineage) {
    return Math.multiplyExact(lineage, LineageSettings.VERSIONS_PER_LINEAGE);
  }
}
