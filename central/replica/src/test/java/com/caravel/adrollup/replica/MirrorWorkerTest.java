package com.caravel.adrollup.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.mirror.MirrorSettings;
import com.caravel.adrollup.model.settings.Settings;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A group that writes about 180 KB/s, which is several times the budget of one node. */
class MirrorWorkerTest {
  private static final Settings SETTINGS =
      Settings.DEFAULTS.with(MirrorSettings.RATE_PER_CORE.key(), "20KiB");

  private final ReplicationFixture fixture = new ReplicationFixture(1, 4, SETTINGS);
  private final String mirror = fixture.getCandidate(0);

  @Test
  void usesAsFewWorkersAsTheRateNeedsAndFetchesEachByteOnce() {
    assertThat(fixture.writeFor(20_000)).isLessThan(1_200);
    fixture.awaitConvergence(2_000);
    fixture.simulation.runFor(1_000);

    assertThat(fixture.getLinkAmplification()).isEqualTo(1.0);
    assertThat(listWorkers()).hasSizeBetween(2, 7);
    assertThat(fixture.centralNodes)
        .allMatch(name -> fixture.getWorkerBytes(name) < 20 * 2 * (20 << 10) * 5 / 4);
    fixture.simulation.runFor(15_000);
    assertThat(fixture.getMirrorStatus(mirror).groups().getFirst().workerCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"pause", "kill", "restart", "slow", "cut from site", "cut from replicas"})
  void staysFreshWhileAWorkerFails(String fault) {
    fixture.setThroughput(4 << 20);
    fixture.writeFor(4_000);
    String worker = listWorkers().getFirst();
    var network = fixture.simulation.getNetwork();
    switch (fault) {
      case "pause" -> fixture.setPaused(worker, true);
      case "kill", "restart" -> fixture.simulation.getMachine(worker).kill();
      case "slow" -> fixture.setSlowdown(worker, 100);
      case "cut from site" -> network.setPartitioned(fixture.siteNodes, List.of(worker), true);
      default ->
          fixture.centralNodes.stream()
              .filter(name -> !name.equals(mirror) && !name.equals(worker))
              .forEach(name -> network.setRequestsBlocked(name, worker, true));
    }
    if (fault.equals("restart")) {
      fixture.startNode(worker);
    }

    assertThat(fixture.writeFor(12_000)).isLessThan(4_000);

    fixture.setSlowdown(worker, 1);
    fixture.awaitConvergence(20_000);
    assertThat(fixture.getLinkAmplification()).isLessThan(1.1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "worker", "mirror"})
  void replaysOnMoreWorkersThanOneCacheCouldFeed(String killedRole) {
    var replay =
        new ReplicationFixture(2, 4, SETTINGS.with(MirrorSettings.CACHE_SIZE.key(), "1MiB"));
    replay.setLinkCut(true);
    replay.writeFor(60_000);
    long healMs = replay.simulation.getTimeMs();
    replay.setLinkCut(false);
    assertThat(replay.writeFor(3_000)).isLessThan(3_000);
    if (!killedRole.equals("none")) {
      replay.simulation.getMachine(replay.getCandidate(killedRole.equals("mirror") ? 0 : 1)).kill();
    }

    // One node's window of 192 KiB would need 15 s.
    assertThat(replay.writeFor(killedRole.equals("none") ? 5_000 : 9_000)).isLessThan(5_000);

    assertThat(replay.getWatermarkMs(replay.getCandidate(2))).isGreaterThan(healMs);
    replay.awaitConvergence(3_000);
    assertThat(replay.getLinkAmplification()).isLessThan(killedRole.equals("none") ? 1.01 : 1.25);
  }

  @Test
  void addsWorkersIfOnlyItsWindowIsTooSmall() {
    var limited =
        new ReplicationFixture(
            3, 4, Settings.DEFAULTS.with(MirrorSettings.CACHE_SIZE.key(), "256KiB"));
    limited.writeFor(10_000);

    // The window of one node's cache allows 120 KB/s.
    assertThat(limited.writeFor(10_000)).isLessThan(2_000);
  }

  @Test
  void keepsItsWorkersAlthoughOneReplicaReachesNone() {
    String isolated = fixture.getCandidate(11);
    fixture.centralNodes.stream()
        .filter(name -> !name.equals(mirror) && !name.equals(isolated))
        .forEach(name -> fixture.simulation.getNetwork().setRequestsBlocked(isolated, name, true));

    assertThat(fixture.writeFor(20_000)).isLessThan(3_000);

    assertThat(listWorkers()).hasSizeLessThanOrEqualTo(7);
    assertThat(fixture.getLinkAmplification()).isLessThanOrEqualTo(1.0);
  }

  private List<String> listWorkers() {
    return fixture.centralNodes.stream()
        .filter(name -> fixture.getWorkerBytes(name) > 0)
        .sorted(Comparator.comparingLong(name -> -fixture.getWorkerBytes(name)))
        .toList();
  }
}
