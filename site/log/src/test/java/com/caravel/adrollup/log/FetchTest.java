package com.caravel.adrollup.log;

import static com.caravel.adrollup.log.SimulatedGroup.RECORD_BYTES;
import static com.caravel.adrollup.log.SimulatedGroup.TIMEOUT_MS;
import static com.caravel.adrollup.log.SimulatedGroup.WRITER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.log.LogProtocol.FetchRequest;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.transport.Lane;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FetchTest {
  private final SimulatedGroup group = new SimulatedGroup(Settings.DEFAULTS);

  @Test
  void limitsTheResponseByRangeAndSize() {
    group.appendBatches(10);
    assertThat(fetchOffsets(2, 5, 1 << 20)).containsExactly(2L, 3L, 4L);
    assertThat(fetchOffsets(2, 9, 3 * RECORD_BYTES - 1)).containsExactly(2L, 3L);
    assertThat(fetchOffsets(9, 99, 1)).containsExactly(9L);
    assertThat(fetchOffsets(10, 99, 1 << 20)).isEmpty();
    assertThat(fetchOffsets(4, 4, 1 << 20)).isEmpty();
    assertThatThrownBy(() -> fetchOffsets(5, 4, 1)).hasMessageContaining("start_offset=5");
  }

  @Test
  void longPollReturnsTheNextBatchOrTimesOut() {
    FetchRequest request = new FetchRequest(group.getStream(), 0, Long.MAX_VALUE, 1 << 20, 5_000);
    assertThat(group.fetchRecords(WRITER, request)).isEmpty();

    CompletableFuture<List<LogRecord>> poll =
        group.client.fetchRecords(WRITER, Lane.FRESH, request, TIMEOUT_MS);
    group.simulation.runFor(1_000);
    assertThat(poll).isNotDone();
    group.simulation.await(group.startAppend(42));
    group.simulation.runFor(100);
    assertThat(poll.resultNow())
        .extracting(LogRecord::getBatch)
        .containsExactly(SimulatedGroup.createBatch(42));
  }

  @Test
  void servesABatchLargerThanEveryChunkAfterARestart() {
    byte[] contents = new byte[5 << 20];
    new SplittableRandom(1).nextBytes(contents);
    StreamId stream = group.getStream();
    group.appendBatches(1);
    group.simulation.await(group.getLog(WRITER).append(ByteBuffer.wrap(contents), 9));
    group.startNode(WRITER);
    LogRecord record =
        group.fetchRecords(WRITER, new FetchRequest(stream, 1, 2, 100, 0)).getFirst();
    assertThat(record.getBatch()).isEqualTo(ByteBuffer.wrap(contents));
    assertThat(record.getEventCount()).isEqualTo(9);
  }

  @Test
  void aFetchFromASealedSegmentDoesNotReadItsOtherLargeBatches() {
    int batchBytes = 64 << 10;
    StreamId stream = group.getStream();
    for (int index = 0; index < 300; index++) {
      group.simulation.await(group.getLog(WRITER).append(ByteBuffer.allocate(batchBytes), index));
    }
    group.startNode(WRITER);
    group.awaitCatchUp();
    long initialReadBytes = group.getMachine(WRITER).getDisk().getReadBytes();

    assertThat(group.fetchRecords(WRITER, new FetchRequest(stream, 200, 202, 1 << 20, 0)))
        .extracting(LogRecord::getEventCount)
        .containsExactly(200, 201);

    assertThat(group.getMachine(WRITER).getDisk().getReadBytes() - initialReadBytes)
        .isLessThan(3L * batchBytes);
  }

  private List<Long> fetchOffsets(long startOffset, long endOffset, int maxBytes) {
    return group
        .fetchRecords(
            WRITER, new FetchRequest(group.getStream(), startOffset, endOffset, maxBytes, 0))
        .stream()
        .map(LogRecord::getOffset)
        .toList();
  }
}
