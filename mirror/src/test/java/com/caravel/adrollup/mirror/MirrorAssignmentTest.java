package com.caravel.adrollup.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.simulation.Simulation;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class MirrorAssignmentTest {
  @Test
  void spreadsGroupsAndMovesThemOnlyToAddedNodes() {
    Topology smaller = Simulation.createTopology(List.of("east"), 4, Settings.DEFAULTS);
    Topology larger = Simulation.createTopology(List.of("east"), 5, Settings.DEFAULTS);
    Map<String, Integer> groupCountsByNode = new TreeMap<>();
    for (int index = 0; index < 1_200; index++) {
      List<String> candidates =
          MirrorAssignment.rankCandidates(smaller, "group-" + index, "central-7");
      assertThat(candidates).contains("central-7").doesNotHaveDuplicates();
      assertThat(MirrorAssignment.rankCandidates(larger, "group-" + index, "central-1").getFirst())
          .isIn(candidates.getFirst(), "central-13", "central-14", "central-15");
      groupCountsByNode.merge(candidates.getFirst(), 1, Integer::sum);
    }
    assertThat(groupCountsByNode.values()).hasSize(12).allMatch(count -> count > 60 && count < 140);
  }
}
