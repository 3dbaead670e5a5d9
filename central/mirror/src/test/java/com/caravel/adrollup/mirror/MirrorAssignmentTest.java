package com.caravel.adrollup.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MirrorAssignmentTest {
  @ParameterizedTest
  @CsvSource({"1, 3, 2", "2, 6, 1", "8, 6, 1"})
  void spreadsGroupsEvenly(int shardCount, int expectedMirrorCount, int maxGroupCount) {
    Topology topology =
        Simulation.createTopology(
            List.of("a", "b", "c", "d", "e", "f"), shardCount, Settings.DEFAULTS);
    Map<String, Integer> groupCountsByNode = new TreeMap<>();
    for (SiteGroup group : topology.groups()) {
      List<String> candidates =
          MirrorAssignment.rankCandidates(topology, group.name(), "central-2");
      assertThat(candidates).contains("central-2").doesNotHaveDuplicates();
      assertThat(MirrorAssignment.rankCandidates(topology, group.name(), "central-1").subList(0, 3))
          .isEqualTo(candidates.subList(0, 3));
      groupCountsByNode.merge(candidates.getFirst(), 1, Integer::sum);
    }
    assertThat(groupCountsByNode.values())
        .hasSize(expectedMirrorCount)
        .allMatch(count -> count <= maxGroupCount);
  }

  @Test
  void spreadsMirrorsSuccessorsAndWorkersOverTheZones() {
    List<String> zones = List.of("x", "y", "z");
    Topology topology =
        Simulation.createZonedTopology(List.of("a", "b", "c"), 16, Settings.DEFAULTS, zones);
    List<String> mirrors = new ArrayList<>();
    for (SiteGroup group : topology.groups()) {
      List<String> candidates =
          MirrorAssignment.rankCandidates(topology, group.name(), "central-1");
      mirrors.add(candidates.getFirst());
      assertThat(listZones(topology, candidates.subList(0, 3))).hasSameElementsAs(zones);
      assertThat(listZones(topology, MirrorAssignment.rankWorkers(topology, group.name(), 3)))
          .hasSameElementsAs(zones);
    }
    assertThat(listZones(topology, mirrors)).hasSameElementsAs(zones);
    assertThat(MirrorAssignment.rankWorkers(topology, "a", 45))
        .doesNotContainAnyElementsOf(mirrors);
  }

  @Test
  void prefersSuccessorsThatMirrorNoOtherGroup() {
    List<String> groups = List.of("a", "b", "c", "d", "e", "f");
    Topology topology = Simulation.createTopology(groups, 3, Settings.DEFAULTS);
    List<List<String>> rankings =
        groups.stream()
            .map(group -> MirrorAssignment.rankCandidates(topology, group, "central-1"))
            .toList();

    assertThat(rankings.stream().flatMap(ranking -> ranking.subList(1, 4).stream()))
        .doesNotContainAnyElementsOf(rankings.stream().map(List::getFirst).toList());
  }

  private static List<String> listZones(Topology topology, List<String> nodeNames) {
    return nodeNames.stream().map(name -> topology.getNode(name).zone()).toList();
  }
}
