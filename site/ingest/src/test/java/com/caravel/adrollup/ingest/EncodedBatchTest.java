package com.caravel.adrollup.ingest;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.CorruptBatchException;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class EncodedBatchTest {
  private static final long TIME_MS = 1_790_000_000_000L;
  private static final int ROW_COUNT_OFFSET = 10;

  @Test
  void refusesAnUndecodableBatchThatHasAValidChecksum() {
    Event event = Event.builder("e1", TIME_MS, EventType.CLICK, 1).build();
    ByteBuffer faulty =
        BatchCodec.encode(EventBatch.of(List.of(event))).putInt(ROW_COUNT_OFFSET, 2);
    // This computes the checksum again.
    ByteBuffer checksummed = BatchCodec.addSavedTime(faulty, TIME_MS);

    assertThatThrownBy(() -> new EncodedBatch(checksummed, 2))
        .isInstanceOf(IllegalStateException.class)
        .hasCauseInstanceOf(CorruptBatchException.class);
  }
}
