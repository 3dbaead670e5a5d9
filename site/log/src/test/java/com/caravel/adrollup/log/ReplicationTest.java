package com.caravel.adrollup.log;

import static com.caravel.adrollup.log.SimulatedGroup.FIRST_PEER;
import static com.caravel.adrollup.log.SimulatedGroup.NODES;
import static com.caravel.adrollup.log.SimulatedGroup.SECOND_PEER;
import static com.caravel.adrollup.log.SimulatedGroup.WRITER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.simulation.SimulatedDisk;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.transport.Futures;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ReplicationTest {
  private final SimulatedGroup group =
      new SimulatedGroup(Settings.DEFAULTS.with("log_max_pending_bytes", "64KiB"));
  private final Simulation simulation = group.simulation;

  @Test
  void acknowledgesOnlyAfterTheWritersOwnSync() {
    group.getMachine(WRITER).setDiskStalled(true);
    CompletableFuture<Long> append = group.startAppend(7);
    simulation.runFor(1_000);
    assertThat(group.readBatchNumbers(FIRST_PEER, group.getStream())).containsExactly(7L);
    assertThat(group.readBatchNumbers(SECOND_PEER, group.getStream())).containsExactly(7L);
    assertThat(append).isNotDone();

    group.getMachine(WRITER).setDiskStalled(false);
    assertThat(simulation.await(append)).isZero();
  }

  @Test
  void discardsTheConfirmationOfAPeerThatLostItsDisk() {
    group.getMachine(SECOND_PEER).kill();
    group.getMachine(WRITER).setDiskStalled(true);
    CompletableFuture<Long> append = group.startAppend(7);
    simulation.runFor(200);
    group.getMachine(FIRST_PEER).replaceDisk(new SimulatedDisk(1));
    group.startNode(FIRST_PEER);
    group.getMachine(FIRST_PEER).setDiskStalled(true);
    simulation.runFor(200);
    group.getMachine(WRITER).setDiskStalled(false);
    simulation.runFor(200);
    assertThat(append).isNotDone();

    group.getMachine(FIRST_PEER).setDiskStalled(false);
    simulation.await(append);
    assertThat(group.readBatchNumbers(FIRST_PEER, group.getStream())).containsExactly(7L);
  }

  @Test
  void takesWritesButDoesNotCatchUpWhileOnePeerIsDown() {
    group.appendBatches(3);
    group.getMachine(SECOND_PEER).kill();
    group.startNode(WRITER);
    group.appendBatches(3);
    simulation.runFor(30_000);
    assertThat(group.getInventory(WRITER).awaitedPeers()).containsExactly(SECOND_PEER);

    group.getMachine(SECOND_PEER).replaceDisk(new SimulatedDisk(1));
    group.startNode(SECOND_PEER);
    group.awaitCatchUp();
    assertThat(group.getInventory(SECOND_PEER).stored().getBatchCount()).isEqualTo(6);
  }

  @Test
  void pausedPeerDelaysNoAcknowledgementAndFillsItsGapLater() {
    int batchCount = 2_000;
    group.getMachine(FIRST_PEER).setPaused(true);
    for (int number = 0; number < batchCount; number++) {
      long startMs = simulation.getTimeMs();
      simulation.await(group.startAppend(number));
      assertThat(simulation.getTimeMs() - startMs).isLessThan(100);
    }
    group.getMachine(FIRST_PEER).setPaused(false);
    group.getMachine(SECOND_PEER).kill();
    simulation.await(group.startAppend(batchCount));
    simulation.runFor(10_000);
    assertThat(group.readBatchNumbers(FIRST_PEER, group.getStream()))
        .isEqualTo(LongStream.rangeClosed(0, batchCount).boxed().toList());
  }

  @Test
  void concurrentAppendsShareCommitsAndMessages() {
    long initialMessageCount = simulation.getNetwork().getMessageCount();
    List<Long> numbers = LongStream.range(0, 100).boxed().toList();
    assertThat(
            simulation.await(Futures.collectAll(numbers.stream().map(group::startAppend).toList())))
        .isEqualTo(numbers);
    assertThat(simulation.getNetwork().getMessageCount() - initialMessageCount).isLessThan(20);
  }

  @Test
  void refusesWritesWithoutAPeerAndResumesByItself() {
    simulation.getNetwork().setPartitioned(List.of(WRITER), NODES, true);
    group.assertAppendRefused("append_timeout");
    simulation.runFor(1_000);
    group.assertAppendRefused("no_quorum");
    assertThat(group.getInventory(WRITER).stored().getBatchCount()).isEqualTo(1);

    simulation.getNetwork().unblockAll();
    simulation.runFor(6_000);
    assertThat(simulation.await(group.startAppend(1))).isEqualTo(1);
  }

  @Test
  void boundsTheQueueOfAStalledDiskAfterAppendsTimeOut() {
    group.getMachine(WRITER).setDiskStalled(true);
    CompletableFuture<Long> append = group.getLog(WRITER).append(ByteBuffer.allocate(64 << 10), 1);
    assertThatThrownBy(() -> simulation.await(append)).hasMessageContaining("log_append_timeout");
    group.assertAppendRefused("log_overloaded");

    group.getMachine(WRITER).setDiskStalled(false);
    simulation.runFor(100);
    assertThat(simulation.await(group.startAppend(1))).isEqualTo(1);
  }

  @Test
  void refusesAppendsAboveThePendingLimit() {
    List<CompletableFuture<Long>> appends =
        LongStream.range(0, 200).mapToObj(group::startAppend).toList();
    group.assertAppendRefused("log_overloaded");
    simulation.runFor(2_000);
    long savedCount = appends.stream().filter(append -> !append.isCompletedExceptionally()).count();
    assertThat(simulation.await(group.startAppend(0))).isEqualTo(savedCount).isBetween(100L, 199L);
  }
}
