package com.caravel.adrollup.log;

import static com.caravel.adrollup.log.SimulatedGroup.FIRST_PEER;
import static com.caravel.adrollup.log.SimulatedGroup.RECORD_BYTES;
import static com.caravel.adrollup.log.SimulatedGroup.SECOND_PEER;
import static com.caravel.adrollup.log.SimulatedGroup.WRITER;
import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.simulation.SimulatedDisk;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.transport.DiskFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryTest {
  private final SimulatedGroup group =
      new SimulatedGroup(Settings.DEFAULTS.with("log_segment_size", 4 * RECORD_BYTES + "B"));
  private final Simulation simulation = group.simulation;
  private final StreamId stream = group.getStream();
  private final SimulatedDisk disk = group.getMachine(WRITER).getDisk();

  @Test
  void keepsTheCompleteRecordsOfAFileTornAtAnyByte() throws IOException {
    group.appendBatches(3);
    killPeers();
    for (int sizeBytes = 0; sizeBytes <= 3 * RECORD_BYTES; sizeBytes++) {
      SimulatedDisk torn = disk.copy();
      group.getMachine(WRITER).replaceDisk(torn);
      try (DiskFile file = torn.open(group.listSegmentPaths(WRITER).getFirst())) {
        file.truncate(sizeBytes);
      }
      torn.setTotalBytes(0);
      group.startNode(WRITER);
      assertThat(group.readBatchNumbers(WRITER, stream))
          .isEqualTo(LongStream.range(0, sizeBytes / RECORD_BYTES).boxed().toList());
    }
  }

  @Test
  void losesOnlyTheRecordThatContainsAFlippedBit() throws IOException {
    group.appendBatches(7);
    killPeers();
    List<String> paths = group.listSegmentPaths(WRITER);
    for (long position = 0; position < 7L * RECORD_BYTES; position++) {
      long corruptOffset = position / RECORD_BYTES;
      SimulatedDisk corrupt = disk.copy();
      corrupt.flipBit(
          paths.get((int) corruptOffset / 4),
          position % (4L * RECORD_BYTES) * Byte.SIZE + position % Byte.SIZE);
      group.getMachine(WRITER).replaceDisk(corrupt);
      group.startNode(WRITER);
      assertThat(group.readBatchNumbers(WRITER, stream))
          .isEqualTo(
              LongStream.range(0, 7).filter(offset -> offset != corruptOffset).boxed().toList());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6})
  void keepsIntactRecordsOnAFullDiskAndRepairsTheFileLater(int corruptOffset) throws IOException {
    group.appendBatches(7);
    killPeers();
    disk.flipBit(
        group.listSegmentPaths(WRITER).get(corruptOffset / 4),
        (long) corruptOffset % 4 * RECORD_BYTES * Byte.SIZE);
    disk.setTotalBytes(0);

    for (int startCount = 0; startCount < 2; startCount++) {
      group.startNode(WRITER);
      simulation.runFor(90_000);
      assertThat(group.readBatchNumbers(WRITER, stream))
          .isEqualTo(
              LongStream.range(0, 7).filter(offset -> offset != corruptOffset).boxed().toList());
    }

    disk.setTotalBytes(SimulatedDisk.DEFAULT_TOTAL_BYTES);
    group.startNode(FIRST_PEER);
    group.startNode(SECOND_PEER);
    simulation.runFor(90_000);
    assertThat(disk.listCorruptFiles()).isEmpty();
    killPeers();
    group.startNode(WRITER);
    assertThat(group.readBatchNumbers(WRITER, stream))
        .isEqualTo(LongStream.range(0, 7).boxed().toList());
  }

  @Test
  void evictionKeepsACorruptFileThatHasUnreleasedRecords() throws IOException {
    group.appendBatches(3);
    group.releaseBatches(Coverage.of(stream, 0, 1));
    killPeers();
    disk.flipBit(group.listSegmentPaths(WRITER).getFirst(), (long) RECORD_BYTES * Byte.SIZE);
    disk.setTotalBytes(0);

    group.startNode(WRITER);
    simulation.runFor(90_000);

    assertThat(group.readBatchNumbers(WRITER, stream)).containsExactly(2L);
  }

  @Test
  void scrubRepairsCorruptAndMissingFilesIncludingReleasedOnes() throws IOException {
    group.appendBatches(10);
    group.releaseBatches(Coverage.of(stream, 0, 4));
    List<String> paths = group.listSegmentPaths(WRITER);
    disk.flipBit(paths.get(0), 1_000);
    disk.delete(paths.get(1));
    disk.delete(paths.get(2));
    simulation.runFor(90_000);
    assertThat(group.getLog(WRITER).getStatus().corruptFileCount()).isEqualTo(3);
    assertThat(group.getLog(WRITER).getStatus().caughtUp()).isTrue();

    killPeers();
    assertThat(group.readBatchNumbers(WRITER, stream))
        .isEqualTo(LongStream.range(0, 10).boxed().toList());
  }

  @Test
  void scrubRepairsAFileThatFailsToOpenWithAnIoError() throws IOException {
    group.appendBatches(10);
    disk.damageInode(group.listSegmentPaths(WRITER).getFirst());
    simulation.runFor(90_000);
    assertThat(group.getLog(WRITER).getStatus().corruptFileCount()).isEqualTo(1);

    killPeers();
    assertThat(group.readBatchNumbers(WRITER, stream))
        .isEqualTo(LongStream.range(0, 10).boxed().toList());
  }

  @Test
  void startRepairsASealedFileThatFailsToOpenWithAnIoError() throws IOException {
    group.appendBatches(10);
    disk.damageInode(group.listSegmentPaths(WRITER).getFirst());
    group.startNode(WRITER);
    group.awaitCatchUp();

    killPeers();
    assertThat(group.readBatchNumbers(WRITER, stream))
        .isEqualTo(LongStream.range(0, 10).boxed().toList());
  }

  @Test
  void corruptNodeCountsTowardNoCheckpointUntilRepaired() throws IOException {
    group.appendBatches(2);
    killPeers();
    disk.flipBit(group.listSegmentPaths(WRITER).getFirst(), 0);
    simulation.runFor(90_000);
    assertThat(group.getInventory(WRITER).caughtUp()).isFalse();
  }

  @Test
  void haltsWithoutAcknowledgingAfterAnFsyncError() {
    List<Throwable> haltCauses = new ArrayList<>();
    group.getMachine(WRITER).setHaltListener(haltCauses::add);
    group.appendBatches(1);
    disk.setFailNextSync(true);
    CompletableFuture<Long> append = group.startAppend(1);
    simulation.runFor(1_000);
    assertThat(append).isNotCompleted();
    assertThat(haltCauses).singleElement().isInstanceOf(IOException.class);
  }

  @Test
  void survivesAnAppendThatFillsTheDisk() {
    group.appendBatches(1);
    disk.setTotalBytes(disk.getTotalBytes() - disk.getUsableBytes() + RECORD_BYTES / 2);
    group.assertAppendRefused("write_failed");
    disk.setTotalBytes(1L << 40);
    simulation.await(group.startAppend(2));
    simulation.runFor(5_000);
    // The peers stored the refused batch, and the writer has copied it back.
    assertThat(group.readBatchNumbers(WRITER, stream)).containsExactly(0L, 0L, 2L);
  }

  @Test
  void survivesALackOfFileDescriptorsAtAnyOperation() {
    List<Throwable> haltCauses = new ArrayList<>();
    group.getMachine(WRITER).setHaltListener(haltCauses::add);
    group.appendBatches(8);
    for (int openCount = 0; openCount < 8; openCount++) {
      disk.setRemainingOpenCount(openCount);
      for (int index = 0; index < 5; index++) {
        var _ = group.startAppend(index);
        simulation.runFor(100);
      }
      simulation.runFor(70_000);
      disk.setRemainingOpenCount(Long.MAX_VALUE);
      simulation.runFor(5_000);
    }
    assertThat(haltCauses).isEmpty();
    assertThat(group.getLog(WRITER).getStatus().corruptFileCount()).isZero();
    simulation.await(group.startAppend(99));
    killPeers();
    assertThat(group.readBatchNumbers(WRITER, stream))
        .startsWith(0L, 1L, 2L, 3L, 4L, 5L, 6L, 7L)
        .endsWith(99L);
  }

  private void killPeers() {
    group.getMachine(FIRST_PEER).kill();
    group.getMachine(SECOND_PEER).kill();
  }
}
