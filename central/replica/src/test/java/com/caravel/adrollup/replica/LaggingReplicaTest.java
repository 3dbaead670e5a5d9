package com.caravel.adrollup.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.mirror.MirrorSettings;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.settings.Settings;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica that stays behind its peers for a long time, as a slower one does in a replay. */
class LaggingReplicaTest {
  private static final Settings SETTINGS =
      Settings.DEFAULTS
          .with(MirrorSettings.CACHE_SIZE.key(), "1MiB")
          .with(ReplicaSettings.FOLD_MEMORY.key(), "1MiB");

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void fillsAGapInThePeersLogBeforeItReachesTheEnd(int restartedCount) {
    var fixture = new ReplicationFixture(1, 1, SETTINGS);
    String replica = fixture.getCandidate(2);
    fixture.setThroughput(600_000);
    fixture.writeFor(3_000);
    fixture.setPaused(replica, true);
    fixture.writeFor(5_000);
    Coverage missed = fixture.getReplica(fixture.getCandidate(0)).getStore().getCoverage();
    for (int rank = 0; rank < restartedCount; rank++) {
      fixture.startNode(fixture.getCandidate(rank));
      fixture.writeFor(3_000);
    }
    fixture.writeFor(10_000);

    fixture.setSlowdown(replica, 6);
    fixture.setPaused(replica, false);
    fixture.writeFor(40_000);

    assertThat(fixture.getGroupStatus(replica).holdReason()).contains("from peer");
    assertThat(missed.difference(fixture.getReplica(replica).getStore().getCoverage()))
        .isEqualTo(Coverage.EMPTY);
  }

  @Test
  void keepsOtherSitesCurrentWhileItLagsInAReplay() {
    var fixture = new ReplicationFixture(1, 1, SETTINGS, List.of(""), List.of("east", "west"));
    String replica = fixture.getCandidate(2);
    List<String> westNodes = fixture.simulation.getTopology().getGroup("west").nodes();
    fixture.simulation.getNetwork().setPartitioned(westNodes, fixture.centralNodes, true);
    fixture.writeBurst("west-1", 3_000);
    fixture.simulation.runFor(65_000);
    fixture.writeFor(2_000);
    fixture.setPaused(replica, true);
    fixture.simulation.getNetwork().unblockAll();
    fixture.writeFor(10_000);

    fixture.setThroughput(400_000);
    fixture.setPaused(replica, false);
    fixture.writeFor(15_000);

    assertThat(fixture.getReplica(replica).getStatus().groups().getLast().backlogBatchCount())
        .isGreaterThan(1_000);
    assertThat(fixture.getWatermarkMs(replica))
        .isGreaterThan(fixture.simulation.getTimeMs() - 5_000);
  }

  @Test
  void readsManyBlocksOfAPeersLogInEachRoundTrip() {
    var fixture = new ReplicationFixture(1, 1, Settings.DEFAULTS);
    String replica = fixture.getCandidate(2);
    fixture.writeFor(2_000);
    fixture.setPaused(replica, true);
    // A block has the batches of 2 s, so one block in each round trip would take 9 s.
    fixture.writeFor(60_000);
    for (int rank = 0; rank < 2; rank++) {
      fixture.simulation.getNetwork().setLatencyMs(replica, fixture.getCandidate(rank), 150);
    }

    fixture.setPaused(replica, false);

    fixture.awaitConvergence(4_000);
    assertThat(fixture.getReplica(replica).getHandoffBatchCount()).isGreaterThan(1_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void limitsTheRateOfABacklogOnlyWhileItAnswersQueries(boolean hasQueries) {
    var fixture =
        new ReplicationFixture(
            1, 1, Settings.DEFAULTS.with(ReplicaSettings.BACKLOG_RATE_PER_CORE.key(), "500"));
    Replica replica = fixture.getReplica("central-1");
    fixture.setLinkCut(true);
    fixture.writeBurst(3_000);
    for (int step = 0; step < 400; step++) {
      fixture.setLinkCut(step < 200);
      if (hasQueries) {
        replica.pinSnapshot().close();
      }
      fixture.simulation.runFor(50);
    }

    // Two cores get 1,000 rows a second, for a burst of 1 s and the 10 s since the cut. A task has
    // up to 8,192.
    assertThat(replica.getStatus().getStoredEventCount())
        .isBetween(hasQueries ? 6_000L : 60_000L, hasQueries ? 20_000L : 60_000L);
    fixture.awaitConvergence(5_000);
  }
}
