package com.caravel.adrollup.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.control.change.LatenessFence;
import com.caravel.adrollup.control.change.Step;
import com.caravel.adrollup.control.change.UpdateSettings;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.settings.LatenessSettings;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.simulation.Simulation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LatenessFenceTest {
  private static final long NOW_MS = 1_790_000_000_000L;
  private static final long HOUR_MS = 3_600_000;

  private final Map<String, ClusterObservation.SiteNode> reachableNodes = new HashMap<>();
  private Topology topology = Simulation.createTopology(List.of("east"), 1, Settings.DEFAULTS);

  @Test
  void lowerValueAppliesOnlyToWatermarksAfterEverySiteHasIt() {
    setMaxLateness("24h");
    setMaxLateness("12h");
    assertThat(getLatenessHours(NOW_MS + HOUR_MS)).isEqualTo(48);

    for (String name : topology.groups().getFirst().nodes()) {
      reachableNodes.put(
          name, new ClusterObservation.SiteNode(true, Coverage.EMPTY, Coverage.EMPTY, name, true));
    }
    setMaxLateness("12h");

    assertThat(getLatenessHours(NOW_MS)).isEqualTo(48);
    assertThat(getLatenessHours(NOW_MS + HOUR_MS)).isEqualTo(12);
    setMaxLateness("72h");
    assertThat(getLatenessHours(NOW_MS)).isEqualTo(72);
  }

  private long getLatenessHours(long watermarkMs) {
    return LatenessSettings.getMaxLatenessMs(topology.settings(), watermarkMs) / HOUR_MS;
  }

  private void setMaxLateness(String value) {
    var observation =
        new ClusterObservation(topology, NOW_MS, reachableNodes, Map.of(), Map.of(), Map.of());
    Step step =
        new UpdateSettings(settings -> settings.with("max_lateness", value)).planStep(observation);
    if (LatenessFence.amendStep(observation, step) instanceof Step.Publish publish) {
      topology = publish.successor();
      setMaxLateness(value);
    }
  }
}
