package com.caravel.adrollup.log;

import static com.caravel.adrollup.log.SimulatedGroup.NODES;
import static com.caravel.adrollup.log.SimulatedGroup.TIMEOUT_MS;
import static com.caravel.adrollup.log.SimulatedGroup.WRITER;
import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.log.LogProtocol.FetchRequest;
import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.BatchCompression;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.simulation.SimulatedDisk;
import com.caravel.adrollup.simulation.SimulatedMachine;
import com.caravel.adrollup.simulation.Simulation;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LogPurgeTest {
  private static final long PURGED_ADVERTISER = 7;
  private static final long KEPT_ADVERTISER = 8;
  private static final List<List<Long>> ORIGINAL_BATCHES =
      List.of(
          List.of(PURGED_ADVERTISER, KEPT_ADVERTISER),
          List.of(PURGED_ADVERTISER),
          List.of(KEPT_ADVERTISER));

  private final SimulatedGroup group = new SimulatedGroup(Settings.DEFAULTS);
  private final Simulation simulation = group.simulation;
  private final StreamId stream = group.getStream();

  @BeforeEach
  void appendBatches() {
    for (List<Event> events : createBatches(true)) {
      simulation.await(
          group.getLog(WRITER).append(BatchCodec.encode(EventBatch.of(events)), events.size()));
    }
  }

  @Test
  void removesOnlyThePurgedAdvertiserAndKeepsEveryOffset() {
    releaseAndPurge(ORIGINAL_BATCHES.size());

    for (String nodeName : NODES) {
      assertThat(readBatches(nodeName)).isEqualTo(createBatches(false));
      assertThat(group.getLog(nodeName).getStatus().corruptFileCount()).isZero();
      group.getMachine(nodeName).cutPower();
      group.startNode(nodeName);
      assertThat(readBatches(nodeName)).isEqualTo(createBatches(false));
    }
  }

  @Test
  void keepsASegmentWithAnUnreleasedBatch() {
    releaseAndPurge(1);

    assertThat(readBatches(WRITER)).isEqualTo(createBatches(true));
  }

  @Test
  void powerLossDuringTheRewriteLosesNoOtherEvent() {
    SimulatedMachine machine = group.getMachine(WRITER);
    SimulatedDisk unpurged = machine.getDisk().copy();
    releaseAndPurge(ORIGINAL_BATCHES.size());

    for (int delayMs = 0; delayMs < 10; delayMs++) {
      machine.replaceDisk(unpurged.copy());
      group.startNode(WRITER);
      simulation.runUntil(() -> machine.getDisk().exists("log/purge.tmp"), TIMEOUT_MS);
      simulation.runFor(delayMs);
      machine.cutPower();
      group.startNode(WRITER);
      assertThat(readBatches(WRITER)).isIn(List.of(createBatches(true), createBatches(false)));

      simulation.runFor(10_000);
      assertThat(readBatches(WRITER)).isEqualTo(createBatches(false));
    }
  }

  @Test
  void purgeDoesNotEnlargeAZstdBatch() {
    SplittableRandom random = new SplittableRandom(1);
    List<Event> events =
        LongStream.range(0, 1_000)
            .mapToObj(
                index ->
                    Event.builder(
                            Long.toHexString(random.nextLong()),
                            Simulation.START_TIME_MS,
                            EventType.CLICK,
                            index % 100)
                        .build())
            .toList();
    ByteBuffer batch = BatchCodec.encode(EventBatch.of(events), BatchCompression.ZSTD);
    long offset = simulation.await(group.getLog(WRITER).append(batch.slice(), events.size()));

    releaseAndPurge(ORIGINAL_BATCHES.size() + 1);

    ByteBuffer purged =
        group
            .fetchRecords(WRITER, new FetchRequest(stream, offset, Long.MAX_VALUE, 1 << 20, 0))
            .getFirst()
            .getBatch();
    assertThat(BatchCodec.decode(purged).getRowCount()).isEqualTo(990);
    assertThat(purged.remaining()).isLessThan(batch.remaining());
  }

  private void releaseAndPurge(int releasedBatchCount) {
    group.releaseBatches(Coverage.of(stream, 0, releasedBatchCount));
    group.publishSettings(
        RetentionSettings.addId(
            simulation.getTopology().settings(),
            RetentionSettings.PURGED_ADVERTISERS,
            PURGED_ADVERTISER));
    simulation.runFor(30_000);
  }

  private List<List<Event>> readBatches(String nodeName) {
    return group
        .fetchRecords(nodeName, new FetchRequest(stream, 0, Long.MAX_VALUE, 1 << 20, 0))
        .stream()
        .map(record -> BatchCodec.decode(record.getBatch()).toEvents())
        .toList();
  }

  private static List<List<Event>> createBatches(boolean includesPurged) {
    return ORIGINAL_BATCHES.stream()
        .map(
            advertisers ->
                advertisers.stream()
                    .filter(advertiser -> includesPurged || advertiser != PURGED_ADVERTISER)
                    .map(LogPurgeTest::createEvent)
                    .toList())
        .toList();
  }

  private static Event createEvent(long advertiser) {
    return Event.builder(
            "event-" + advertiser, Simulation.START_TIME_MS, EventType.CLICK, advertiser)
        .setPlacement("placement-" + advertiser)
        .setSavedAtMs(Simulation.START_TIME_MS + 1)
        .build();
  }
}
