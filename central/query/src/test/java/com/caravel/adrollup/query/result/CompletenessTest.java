package com.caravel.adrollup.query.result;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.query.CompletenessRequirement;
import com.caravel.adrollup.model.settings.LatenessSettings;
import com.caravel.adrollup.model.settings.LatenessState;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.simulation.Simulation;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class CompletenessTest {
  private static final Topology TOPOLOGY =
      Simulation.createTopology(List.of("east", "west"), 2, Settings.DEFAULTS);
  private static final long NOW_MS = Instant.parse("2027-01-07T12:00:02.250Z").toEpochMilli();
  private static final SnapshotWatermarks FRESH =
      new SnapshotWatermarks(NOW_MS, Map.of("east", NOW_MS, "west", NOW_MS));

  @Test
  void watermarkIsTheMinimumOverShardsAndSites() {
    Completeness completeness = computeWithWestLag(1_000, NOW_MS - 1_000);
    assertThat(completeness.status()).isEqualTo(Completeness.Status.COMPLETE);
    assertThat(completeness.watermark()).hasToString("2027-01-07T12:00:01.250Z");
    assertThat(completeness.closedBefore()).hasToString("2027-01-05T11:40:01.250Z");
    assertThat(computeWithWestLag(1_000, NOW_MS - 999).status())
        .isEqualTo(Completeness.Status.CURRENT);
  }

  @Test
  void delayedSiteMakesEveryRangePartial() {
    assertThat(computeWithWestLag(15_000, 1).status()).isEqualTo(Completeness.Status.COMPLETE);
    Completeness completeness = computeWithWestLag(15_001, 1);
    assertThat(completeness.status()).isEqualTo(Completeness.Status.PARTIAL);
    assertThat(completeness.sites())
        .extracting(Completeness.Site::delayed)
        .containsExactly(false, true);
    assertThatThrownBy(
            () -> completeness.checkRequirement(new CompletenessRequirement(true, false, null), 1))
        .hasMessageContaining("[west] are delayed");
  }

  @Test
  void slowCoordinatorClockDoesNotHideADelay() {
    SnapshotWatermarks stale =
        new SnapshotWatermarks(NOW_MS, Map.of("east", NOW_MS, "west", NOW_MS - 60_000));
    assertThat(
            Completeness.compute(TOPOLOGY, TOPOLOGY, List.of(FRESH, stale), NOW_MS - 3_600_000, 1)
                .status())
        .isEqualTo(Completeness.Status.PARTIAL);
  }

  @Test
  void unreachedSiteHasNullWatermarks() throws IOException {
    Completeness completeness =
        Completeness.compute(
            TOPOLOGY,
            TOPOLOGY,
            List.of(FRESH, new SnapshotWatermarks(NOW_MS, Map.of("east", NOW_MS))),
            NOW_MS,
            1);
    assertThat(Json.MAPPER.writeValueAsString(completeness))
        .isEqualToIgnoringWhitespace(
            """
            {"status": "partial", "watermark": null, "closed_before": null, "sites": [
              {"site": "east", "watermark": "2027-01-07T12:00:02.250Z", "delayed": false},
              {"site": "west", "watermark": null, "delayed": true}]}
            """);
    assertThat(Json.MAPPER.readValue(Json.toBytes(completeness), Completeness.class))
        .isEqualTo(completeness);
  }

  @Test
  void loweredMaxLatenessDoesNotApplyToEarlierWatermarks() {
    Topology lowered =
        TOPOLOGY.withSettings(
            Settings.DEFAULTS
                .with("max_lateness", "24h")
                .with(LatenessSettings.PREVIOUS.key(), "48h")
                .with(LatenessSettings.LOWERED_AT.key(), Long.toString(NOW_MS + 1)));

    assertThat(
            Completeness.compute(lowered, lowered, List.of(FRESH, FRESH), NOW_MS, 1).closedBefore())
        .isEqualTo(computeWithWestLag(0, 1).closedBefore());
  }

  @Test
  void raisedMaxLatenessLeavesPeriodsClosed() {
    Topology raised = raiseMaxLateness(NOW_MS - 1_000);

    assertThat(
            Completeness.compute(raised, raised, List.of(FRESH, FRESH), NOW_MS, 1).closedBefore())
        .isEqualTo(computeWithWestLag(1_000, 1).closedBefore());
  }

  @Test
  @ExpectedToFail(
      value = "A watermark from before a raise uses the raised max_lateness",
      withExceptions = AssertionError.class)
  void raisedMaxLatenessLeavesPeriodsOfEarlierWatermarksClosed() {
    Topology raised = raiseMaxLateness(NOW_MS + 1_000);

    assertThat(
            Completeness.compute(raised, raised, List.of(FRESH, FRESH), NOW_MS, 1).closedBefore())
        .isEqualTo(computeWithWestLag(0, 1).closedBefore());
  }

  @Test
  @ExpectedToFail(
      value = "A fast coordinator has the inputs of a correct one with slow, delayed replicas",
      withExceptions = AssertionError.class)
  void fastCoordinatorClockCausesNoPartialStatus() {
    assertThat(
            Completeness.compute(TOPOLOGY, TOPOLOGY, List.of(FRESH, FRESH), NOW_MS + 60_000, 1)
                .status())
        .isEqualTo(Completeness.Status.COMPLETE);
  }

  @Test
  void requireClosedComparesTheEndOfTheRange() {
    Completeness completeness = computeWithWestLag(0, 1);
    long closedBeforeMs = Objects.requireNonNull(completeness.closedBefore()).epochMs();
    CompletenessRequirement requirement = new CompletenessRequirement(false, true, null);
    completeness.checkRequirement(requirement, closedBeforeMs);
    assertThatThrownBy(() -> completeness.checkRequirement(requirement, closedBeforeMs + 1))
        .hasMessageContaining("after closed_before");
  }

  @Test
  void siteThatIsAddedOrRemovedDuringTheQueryCounts() {
    Topology eastOnly =
        Simulation.createTopology(List.of("east"), 2, Settings.DEFAULTS)
            .withSettings(Settings.DEFAULTS);
    List<SnapshotWatermarks> snapshots =
        List.of(FRESH, new SnapshotWatermarks(NOW_MS, Map.of("east", NOW_MS, "west", 0L)));
    assertThat(Completeness.compute(TOPOLOGY, eastOnly, snapshots, NOW_MS, 1).status())
        .isEqualTo(Completeness.Status.PARTIAL);
    assertThat(Completeness.compute(eastOnly, TOPOLOGY, snapshots, NOW_MS, 1).status())
        .isEqualTo(Completeness.Status.PARTIAL);
  }

  private static Topology raiseMaxLateness(long timeMs) {
    return TOPOLOGY.withSettings(
        LatenessState.recordChange(
            Settings.DEFAULTS, Settings.DEFAULTS.with("max_lateness", "30d"), timeMs));
  }

  private static Completeness computeWithWestLag(long lagMs, long toMs) {
    SnapshotWatermarks lagging =
        new SnapshotWatermarks(NOW_MS, Map.of("east", NOW_MS, "west", NOW_MS - lagMs));
    return Completeness.compute(TOPOLOGY, TOPOLOGY, List.of(FRESH, lagging), NOW_MS, toMs);
  }
}
