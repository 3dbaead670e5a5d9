package com.caravel.adrollup.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.store.StoreSnapshot;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The watermarks that answers state while a site is cut off and wall clocks are wrong. */
class WatermarkAgeTest {
  private static final long HOUR_MS = Duration.ofHours(1).toMillis();
  private static final long MAX_LAG_MS = Settings.DEFAULTS.getMillis(CommonSettings.MAX_LAG);

  private final ReplicationFixture fixture =
      new ReplicationFixture(1, 1, Settings.DEFAULTS.with("store_flush_interval", "1s"));
  private final Simulation simulation = fixture.simulation;

  @Test
  void shardThatMissedTheCorrectionOfFastClocksDiscardsItsWatermark() {
    long cutTimeMs = cutLinkUnderFastClocks();
    killCentralNodes();
    setClockOffsets(fixture.centralNodes, 0);
    simulation.skipTime(2 * HOUR_MS);

    for (int startCount = 0; startCount < 2; startCount++) {
      fixture.centralNodes.forEach(fixture::startNode);
      simulation.runFor(10_000);
      assertNoWatermarkAfter(cutTimeMs);
    }
  }

  @Test
  void correctionDiscardsAWatermarkWhoseTimeHasPassed() {
    long cutTimeMs = cutLinkUnderFastClocks();
    simulation.skipTime(2 * HOUR_MS);

    for (String nodeName : fixture.centralNodes) {
      setClockOffsets(List.of(nodeName), 0);
      simulation.runFor(10_000);
    }

    assertNoWatermarkAfter(cutTimeMs);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void slowClocksNeverMakeAnOldWatermarkLookRecent(boolean restarts) {
    fixture.writeFor(5_000);
    fixture.setLinkCut(true);
    simulation.runFor(3_000);
    if (restarts) {
      fixture.centralNodes.forEach(nodeName -> simulation.getMachine(nodeName).cutPower());
    }
    simulation.skipTime(HOUR_MS);
    simulation.runFor(1_000);

    setClockOffsets(fixture.centralNodes, -HOUR_MS);
    if (restarts) {
      fixture.centralNodes.forEach(fixture::startNode);
    }

    assertSiteLooksDelayed("central-1");
  }

  @Test
  void slowReplicaTakesNoOldWatermarkFromPeersAsRecent() {
    fixture.writeFor(5_000);
    fixture.setLinkCut(true);
    simulation.skipTime(HOUR_MS);

    setClockOffsets(List.of("central-1"), -HOUR_MS - 15_000);
    fixture.startNode("central-1");

    assertSiteLooksDelayed("central-1");
  }

  @Test
  void restartKeepsTheWatermarkOfACutOffSite() {
    fixture.writeFor(5_000);
    fixture.setLinkCut(true);
    long cutTimeMs = simulation.getTimeMs();
    killCentralNodes();

    fixture.centralNodes.forEach(fixture::startNode);
    simulation.runFor(2 * MAX_LAG_MS);

    assertThat(readStatedWatermarkMs("central-1")).isBetween(cutTimeMs - 3_000, cutTimeMs);
  }

  @Test
  void oneTemporarilySlowClockCostsNoWatermark() {
    fixture.writeFor(5_000);
    fixture.setLinkCut(true);
    simulation.runFor(10_000);
    long watermarkMs = readStatedWatermarkMs("central-1");
    simulation.skipTime(2 * HOUR_MS);

    for (long offsetMs : List.of(-HOUR_MS, 0L)) {
      setClockOffsets(List.of("central-1"), offsetMs);
      simulation.runFor(10_000);
    }

    assertThat(fixture.centralNodes).map(this::readStatedWatermarkMs).containsOnly(watermarkMs);
  }

  @Test
  void shardRestartAfterOneSlowClockKeepsTheWatermark() {
    long watermarkMs = cutLinkAndReadWatermarkMs();
    stepOneClockBack();

    for (int startCount = 0; startCount < 2; startCount++) {
      killCentralNodes();
      assertWatermarkAfterStart(watermarkMs);
    }
  }

  @Test
  void shardRebootAfterOneSlowClockKeepsTheWatermark() {
    long watermarkMs = cutLinkAndReadWatermarkMs();
    stepOneClockBack();

    fixture.centralNodes.forEach(nodeName -> simulation.getMachine(nodeName).cutPower());

    assertWatermarkAfterStart(watermarkMs);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storedConfirmationDoesNotSurviveAClockCorrection(boolean reboots) {
    long cutTimeMs = cutLinkUnderFastClocks();
    setClockOffsets(List.of("central-1"), 0);
    simulation.runFor(10_000);
    if (reboots) {
      fixture.centralNodes.forEach(nodeName -> simulation.getMachine(nodeName).cutPower());
    } else {
      killCentralNodes();
    }
    setClockOffsets(fixture.centralNodes, 0);
    simulation.skipTime(2 * HOUR_MS);

    fixture.centralNodes.forEach(fixture::startNode);
    simulation.runFor(10_000);

    assertNoWatermarkAfter(cutTimeMs);
  }

  @Test
  void restartedReplicaWithAFastClockPassesNoWatermarkToCorrectedPeers() {
    long cutTimeMs = cutLinkUnderFastClocks();
    simulation.skipTime(2 * HOUR_MS);
    setClockOffsets(List.of("central-1", "central-2"), 0);
    simulation.runFor(10_000);
    fixture.startNode("central-3");
    simulation.runFor(10_000);

    setClockOffsets(fixture.centralNodes, 0);
    simulation.runFor(10_000);

    assertNoWatermarkAfter(cutTimeMs);
  }

  @Test
  void oneSlowClockAfterAShardRestartKeepsTheWatermark() {
    long watermarkMs = cutLinkAndReadWatermarkMs();
    killCentralNodes();
    fixture.centralNodes.forEach(fixture::startNode);
    simulation.runFor(10_000);

    stepOneClockBack();

    assertThat(fixture.centralNodes).map(this::readStatedWatermarkMs).containsOnly(watermarkMs);
  }

  @Test
  void slowClocksDoNotHideABacklogAfterAReboot() {
    fixture.writeFor(5_000);
    simulation.runFor(3_000);
    fixture.centralNodes.forEach(nodeName -> simulation.getMachine(nodeName).cutPower());
    fixture.writeFor(20_000);
    simulation.runFor(40_000);
    fixture.setBandwidth(50_000);

    setClockOffsets(fixture.centralNodes, -60_000);
    fixture.centralNodes.forEach(fixture::startNode);
    simulation.runFor(3_000);

    for (int second = 0; second < 15; second++) {
      assertThat(
              simulation.getMachine("central-1").getWallTimeMs()
                  - readStatedWatermarkMs("central-1"))
          .isGreaterThan(MAX_LAG_MS);
      simulation.runFor(1_000);
    }
  }

  @ParameterizedTest
  @CsvSource({"10000, false", "3600000, true"})
  void shardRebootKeepsAWatermarkThatOnlyOneClockContradicted(long stepMs, boolean isReverted) {
    long watermarkMs = cutLinkAndReadWatermarkMs();
    setClockOffsets(List.of("central-1"), -stepMs);
    simulation.runFor(4_000);
    setClockOffsets(List.of("central-1"), isReverted ? 0 : -stepMs);
    simulation.runFor(4_000);

    fixture.centralNodes.forEach(nodeName -> simulation.getMachine(nodeName).cutPower());
    setClockOffsets(fixture.centralNodes, 0);

    assertWatermarkAfterStart(watermarkMs);
  }

  @Test
  @ExpectedToFail(
      value = "The inputs equal those of storedConfirmationDoesNotSurviveAClockCorrection",
      withExceptions = AssertionError.class)
  void shardRebootWhileOneClockIsBeforeTheWatermarkKeepsIt() {
    shardRebootKeepsAWatermarkThatOnlyOneClockContradicted(HOUR_MS, false);
  }

  @Test
  @ExpectedToFail(
      value = "Two slow clocks look like the correction of fast ones",
      withExceptions = AssertionError.class)
  void shardRebootAfterTwoSlowClocksKeepsTheWatermark() {
    long watermarkMs = cutLinkAndReadWatermarkMs();
    for (long offsetMs : List.of(-10_000L, 0L)) {
      setClockOffsets(List.of("central-1", "central-2"), offsetMs);
      simulation.runFor(4_000);
    }

    fixture.centralNodes.forEach(nodeName -> simulation.getMachine(nodeName).cutPower());

    assertWatermarkAfterStart(watermarkMs);
  }

  @Test
  void replicaThatBootsWithASlowClockDiscardsNoWatermarkOfItsPeers() {
    long watermarkMs = cutLinkAndReadWatermarkMs();
    fixture.centralNodes.forEach(nodeName -> simulation.getMachine(nodeName).cutPower());
    setClockOffsets(List.of("central-1"), -HOUR_MS);
    fixture.startNode("central-1");
    simulation.runFor(5_000);

    List<String> peers = List.of("central-2", "central-3");
    for (String nodeName : peers) {
      fixture.startNode(nodeName);
      simulation.runFor(5_000);
    }

    assertThat(peers).map(this::readStatedWatermarkMs).containsOnly(watermarkMs);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rebootedReplicasLearnOfACorrectionFromOnePeer(boolean peerRestarts) {
    long cutTimeMs = cutLinkUnderFastClocks();
    simulation.skipTime(2 * HOUR_MS);
    List<String> rebootedNodes = List.of("central-2", "central-3");
    rebootedNodes.forEach(nodeName -> simulation.getMachine(nodeName).cutPower());
    simulation.runFor(5_000);
    setClockOffsets(fixture.centralNodes, 0);
    simulation.runFor(5_000);
    if (peerRestarts) {
      fixture.startNode("central-1");
      simulation.runFor(5_000);
    }

    rebootedNodes.forEach(fixture::startNode);
    simulation.runFor(10_000);

    assertNoWatermarkAfter(cutTimeMs);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rebootedReplicasKeepTheCorrectionOfAStoppedPeer(boolean restartsBeforeReboot) {
    long cutTimeMs = cutLinkUnderFastClocks();
    setClockOffsets(List.of("central-1"), 0);
    simulation.runFor(10_000);
    simulation.getMachine("central-1").kill();
    List<String> rebootedNodes = List.of("central-2", "central-3");
    if (restartsBeforeReboot) {
      rebootedNodes.forEach(fixture::startNode);
      simulation.runFor(5_000);
    }
    rebootedNodes.forEach(nodeName -> simulation.getMachine(nodeName).cutPower());
    setClockOffsets(rebootedNodes, 0);
    simulation.skipTime(2 * HOUR_MS);

    rebootedNodes.forEach(fixture::startNode);
    simulation.runFor(10_000);

    assertThat(rebootedNodes)
        .map(this::readStatedWatermarkMs)
        .allMatch(timeMs -> timeMs <= cutTimeMs);
  }

  private long cutLinkAndReadWatermarkMs() {
    fixture.writeFor(5_000);
    fixture.setLinkCut(true);
    simulation.runFor(30_000);
    return readStatedWatermarkMs("central-1");
  }

  /** Makes the clock of central-1 10 s slow for 4 s. */
  private void stepOneClockBack() {
    for (long offsetMs : List.of(-10_000L, 0L)) {
      setClockOffsets(List.of("central-1"), offsetMs);
      simulation.runFor(4_000);
    }
  }

  private void assertWatermarkAfterStart(long expectedMs) {
    fixture.centralNodes.forEach(fixture::startNode);
    simulation.runFor(10_000);
    assertThat(fixture.centralNodes).map(this::readStatedWatermarkMs).containsOnly(expectedMs);
  }

  /** Returns the true time of the cut. */
  private long cutLinkUnderFastClocks() {
    setClockOffsets(fixture.siteNodes, HOUR_MS);
    setClockOffsets(fixture.centralNodes, HOUR_MS);
    fixture.writeFor(5_000);
    fixture.setLinkCut(true);
    return simulation.getTimeMs();
  }

  private void assertNoWatermarkAfter(long timeMs) {
    for (String nodeName : fixture.centralNodes) {
      assertThat(readStatedWatermarkMs(nodeName)).isLessThanOrEqualTo(timeMs);
    }
  }

  private void assertSiteLooksDelayed(String nodeName) {
    simulation.runFor(3_000);
    for (int second = 0; second < 40; second++) {
      assertThat(simulation.getMachine(nodeName).getWallTimeMs() - readStatedWatermarkMs(nodeName))
          .isGreaterThan(MAX_LAG_MS);
      simulation.runFor(1_000);
    }
  }

  private long readStatedWatermarkMs(String nodeName) {
    try (StoreSnapshot snapshot = fixture.getReplica(nodeName).pinSnapshot()) {
      return snapshot.getWatermarksMs().getOrDefault(ReplicationFixture.SITE, 0L);
    }
  }

  private void killCentralNodes() {
    fixture.centralNodes.forEach(nodeName -> simulation.getMachine(nodeName).kill());
  }

  private void setClockOffsets(List<String> nodeNames, long offsetMs) {
    nodeNames.forEach(nodeName -> simulation.getMachine(nodeName).setClockOffsetMs(offsetMs));
  }
}
