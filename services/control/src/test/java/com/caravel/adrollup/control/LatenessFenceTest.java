package com.caravel.adrollup.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.control.change.LatenessFence;
import com.caravel.adrollup.control.change.Step;
import com.caravel.adrollup.control.change.UpdateSettings;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.settings.LatenessSettings;
import com.caravel.adrollup.model.settings.LatenessState;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.simulation.Simulation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LatenessFenceTest {
  private static final long NOW_MS = 1_790_000_000_000L;
  private static final long HOUR_MS = 3_600_000;

  private final Map<String, ClusterObservation.SiteNode> reachableNodes = new HashMap<>();
  private final Map<String, ClusterObservation.ReplicaNode> replicas = new HashMap<>();
  private Topology topology = Simulation.createTopology(List.of("east"), 1, Settings.DEFAULTS);

  @Test
  void lowerValueAppliesOnlyToWatermarksAfterEverySiteHasIt() {
    setMaxLateness("24h");
    setMaxLateness("12h");
    assertThat(getLatenessHours(NOW_MS + HOUR_MS)).isEqualTo(48);

    addSiteNodes(NOW_MS, NOW_MS);
    setMaxLateness("12h");

    assertThat(getLatenessHours(NOW_MS)).isEqualTo(48);
    assertThat(getLatenessHours(NOW_MS + HOUR_MS)).isEqualTo(12);
    setMaxLateness("72h");
    assertThat(getLatenessHours(NOW_MS)).isEqualTo(72);
  }

  @Test
  void raisedValueReopensNoPeriod() {
    setMaxLateness("60h");
    setMaxLateness("72h");

    assertThat(List.of(-1L, 0L, 5L, 24L, 100L))
        .map(hours -> getAcceptedHours(NOW_MS + hours * HOUR_MS))
        .containsExactly(48L, 48L, 53L, 72L, 72L);
  }

  @Test
  void loweringThatClosedNoPeriodCanBeUndoneAtOnce() {
    setMaxLateness("1h");
    assertThat(getAcceptedHours(NOW_MS)).isEqualTo(1);
    setMaxLateness("48h");
    assertThat(getAcceptedHours(NOW_MS)).isEqualTo(48);
  }

  @Test
  void restoredWatermarkFromBeforeTwoLoweringsUsesTheFirstValue() {
    topology =
        topology.withSettings(
            topology
                .settings()
                .with("max_lateness", "24h")
                .with(LatenessSettings.PREVIOUS.key(), "48h")
                .with(LatenessSettings.LOWERED_AT.key(), Long.toString(NOW_MS - HOUR_MS)));
    replicas.put(
        "central-1",
        new ClusterObservation.ReplicaNode(
            true, Coverage.EMPTY, Coverage.EMPTY, Map.of("east", NOW_MS), null));
    setMaxLateness("12h");
    assertThat(getLatenessHours(NOW_MS - 2 * HOUR_MS)).isEqualTo(48);

    setMaxLateness("48h");
    assertThat(getAcceptedHours(NOW_MS)).isEqualTo(24);
  }

  @ParameterizedTest
  @CsvSource({"6, 0, 6", "0, 6, 6", "-720, -720, -720"})
  void raiseTakesItsTimeFromTheSites(long clockHours, long boundHours, long expectedHours) {
    addSiteNodes(NOW_MS + clockHours * HOUR_MS, NOW_MS + boundHours * HOUR_MS);
    setMaxLateness("72h");

    assertThat(getAcceptedHours(NOW_MS + (expectedHours + 1) * HOUR_MS)).isEqualTo(49);
  }

  @ParameterizedTest
  @CsvSource({"1", "24", "100"})
  void secondRaiseWithOneFastClockReopensNoPeriod(long offsetHours) {
    addSiteNodes(NOW_MS, NOW_MS);
    setMaxLateness("72h");
    assertThat(getAcceptedHours(NOW_MS)).isEqualTo(48);

    addSiteNodes(NOW_MS + offsetHours * HOUR_MS, NOW_MS);
    reachableNodes.keySet().retainAll(List.of("east-1"));
    setMaxLateness("96h");

    assertThat(getAcceptedHours(NOW_MS)).as("accepted hours after the second raise").isEqualTo(48);

    setMaxLateness("120h");
    assertThat(List.of(0L, 5L, 24L, 148L))
        .map(hours -> getAcceptedHours(NOW_MS + hours * HOUR_MS))
        .containsExactly(48L, 53L, 72L, 120L);
  }

  @Test
  void additionUnderSlowClocksFirstRecordsTheBound() {
    addSiteNodes(NOW_MS, NOW_MS + HOUR_MS);
    Step addition = new Step.Publish(topology, "Adding a group");

    topology =
        ((Step.Publish) LatenessFence.amendAddition(createObservation(), addition)).successor();

    assertThat(topology.settings().get(LatenessSettings.INITIAL_BOUND)).isEqualTo(NOW_MS + HOUR_MS);
    assertThat(LatenessFence.amendAddition(createObservation(), addition)).isSameAs(addition);
  }

  private ClusterObservation createObservation() {
    return new ClusterObservation(topology, NOW_MS, reachableNodes, replicas, Map.of(), Map.of());
  }

  private void addSiteNodes(long wallTimeMs, long boundMs) {
    for (String name : topology.groups().getFirst().nodes()) {
      reachableNodes.put(
          name,
          new ClusterObservation.SiteNode(
              true, Coverage.EMPTY, Coverage.EMPTY, name, true, wallTimeMs, boundMs));
    }
  }

  private long getAcceptedHours(long timeMs) {
    return LatenessState.read(topology.settings()).getAcceptedLatenessMs(timeMs) / HOUR_MS;
  }

  private long getLatenessHours(long watermarkMs) {
    return LatenessState.read(topology.settings()).getMaxLatenessMs(watermarkMs) / HOUR_MS;
  }

  private void setMaxLateness(String value) {
    var observation = createObservation();
    Step step =
        new UpdateSettings(settings -> settings.with("max_lateness", value)).planStep(observation);
    if (LatenessFence.amendStep(observation, step) instanceof Step.Publish publish) {
      topology = publish.successor();
      setMaxLateness(value);
    }
  }
}
