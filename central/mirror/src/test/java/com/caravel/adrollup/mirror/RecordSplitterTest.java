package com.caravel.adrollup.mirror;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.log.LogRecord;
import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.BatchSplitter;
import com.caravel.adrollup.model.batch.CorruptBatchException;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.simulation.Simulation;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RecordSplitterTest {
  private static final StreamId STREAM = new StreamId("east", "east-1", 1);
  private static final int BATCH_COUNT = 12;
  private static final int CORRUPT_OFFSET = 8;

  @ParameterizedTest
  @CsvSource({"16, 1, 3", "4, 50, 3", "2, 2000, 4"})
  void joinsTheBatchesAroundACorruptOne(int shardCount, int rowCount, int expectedFrameCount) {
    Topology topology = Simulation.createTopology(List.of("east"), shardCount, Settings.DEFAULTS);
    List<ByteBuffer> batches =
        IntStream.range(0, BATCH_COUNT).mapToObj(offset -> encodeBatch(offset, rowCount)).toList();
    batches.get(CORRUPT_OFFSET).put(20, (byte) ~batches.get(CORRUPT_OFFSET).get(20));
    Routing routing = new Routing(topology);

    Chunk.Local chunk =
        Chunk.create(
            STREAM,
            IntStream.range(0, BATCH_COUNT)
                .mapToObj(index -> LogRecord.create(STREAM, index, 0, rowCount, batches.get(index)))
                .toList(),
            routing);

    for (Shard shard : topology.shards()) {
      ByteBuffer payload = ByteBuffer.wrap(chunk.getFrames(routing.getPartIndex(shard.id())));
      List<BatchFrame> frames = BatchFrame.readFrames(payload, BATCH_COUNT);
      assertThat(payload.remaining()).isZero();
      assertThat(frames).hasSize(expectedFrameCount);
      List<BatchFrame> singles =
          frames.stream().flatMap(frame -> frame.splitFrame().stream()).toList();
      assertThat(singles).hasSize(BATCH_COUNT);
      for (int offset = 0; offset < BATCH_COUNT; offset++) {
        BatchFrame frame = singles.get(offset);
        if (offset == CORRUPT_OFFSET) {
          assertThatThrownBy(() -> decodeEvents(frame)).isInstanceOf(CorruptBatchException.class);
        } else {
          EventBatch batch = BatchCodec.decode(batches.get(offset));
          assertThat(decodeEvents(frame))
              .isEqualTo(BatchSplitter.selectRange(batch, shard.range()).toEvents());
        }
      }
    }
  }

  private static List<Event> decodeEvents(BatchFrame frame) {
    return frame.hasRows() ? BatchCodec.decode(frame.getRows()).toEvents() : List.of();
  }

  private static ByteBuffer encodeBatch(int offset, int rowCount) {
    List<Event> events =
        IntStream.range(0, rowCount)
            .mapToObj(row -> Event.builder(offset + "-" + row, row, EventType.CLICK, 7).build())
            .toList();
    return BatchCodec.addSavedTime(BatchCodec.encode(EventBatch.of(events)), 1_000 + offset);
  }
}
