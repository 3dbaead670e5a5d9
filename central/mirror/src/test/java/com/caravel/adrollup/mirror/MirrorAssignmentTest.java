package com.caravel.adrollup.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.simulation.Simulation;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MirrorAssignmentTest {
  @ParameterizedTest
  @CsvSource({"1, 3, 2", "2, 6, 1", "4, 12, 2", "8, 18, 1"})
  void spreadsStripesEvenly(int shardCount, int expectedMirrorCount, int maxStripeCount) {
    Topology topology =
        Simulation.createTopology(
            List.of("a", "b", "c", "d", "e", "f"), shardCount, Settings.DEFAULTS);
    Map<String, Integer> stripeCountsByNode = new TreeMap<>();
    for (SiteGroup group : topology.groups()) {
      for (Stripe stripe : Stripe.listStripes(topology, group)) {
        List<String> candidates = MirrorAssignment.rankCandidates(topology, stripe, "central-2");
        assertThat(candidates).contains("central-2").doesNotHaveDuplicates();
        assertThat(MirrorAssignment.rankCandidates(topology, stripe, "central-1").subList(0, 3))
            .isEqualTo(candidates.subList(0, 3));
        stripeCountsByNode.merge(candidates.getFirst(), 1, Integer::sum);
      }
    }
    assertThat(stripeCountsByNode.values())
        .hasSize(expectedMirrorCount)
        .allMatch(count -> count <= maxStripeCount);
  }

  @Test
  void spreadsAGroupsMirrorsAndEachStripesSuccessorsOverTheZones() {
    List<String> zones = List.of("x", "y", "z");
    Topology topology =
        Simulation.createZonedTopology(List.of("a", "b", "c", "d"), 16, Settings.DEFAULTS, zones);
    for (SiteGroup group : topology.groups()) {
      List<List<String>> zonesByStripe =
          Stripe.listStripes(topology, group).stream()
              .map(
                  stripe ->
                      MirrorAssignment.rankCandidates(topology, stripe, "central-1").stream()
                          .map(name -> topology.getNode(name).zone())
                          .toList())
              .toList();
      assertThat(zonesByStripe.stream().map(List::getFirst)).hasSameElementsAs(zones);
      assertThat(zonesByStripe).allMatch(ranked -> ranked.subList(0, 3).containsAll(zones));
    }
  }
}
