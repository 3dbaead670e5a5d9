package com.caravel.adrollup.model.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.Checksums;
import com.caravel.adrollup.model.error.UnsupportedFormatException;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BatchCodecTest {
  private static final String VERSION_1_BATCH =
      "QVJFQuUnHcYBAQAAAAEAAADDogAAAaMYXFAAAP8BAC/7AAEABhACGgAQAQUAQAAAACAFAAABABAHBQAPAwANBDYAHQQpAAQaAGoGAAACSU4fAAQcABoIFwAHDQBQAwAGCrw=";

  @ParameterizedTest
  @EnumSource
  void restoresEventsFromTheMiddleOfABuffer(BatchCompression compression) {
    for (int rowCount : new int[] {0, 1, 2, 8, 257, 2000}) {
      List<Event> events = RandomEvents.createEvents(new Random(rowCount), rowCount);
      ByteBuffer encoded = BatchCodec.encode(EventBatch.of(events), compression);
      ByteBuffer padded =
          ByteBuffer.allocate(encoded.limit() + 20)
              .position(7)
              .put(encoded)
              .flip()
              .position(3)
              .slice()
              .position(4);
      assertThat(BatchCodec.decode(padded).toEvents()).isEqualTo(events);
      assertThat(BatchCodec.decode(padded.asReadOnlyBuffer()).toEvents()).isEqualTo(events);
      assertThat(BatchCodec.readRowCount(padded)).isEqualTo(rowCount);
    }
  }

  @Test
  void readsVersion1WithUnchangedIdentityHash() {
    EventBatch batch =
        BatchCodec.decode(ByteBuffer.wrap(Base64.getDecoder().decode(VERSION_1_BATCH)));
    assertThat(batch.toEvents())
        .containsExactly(
            Event.builder("abc", 1_800_000_000_000L, EventType.CLICK, 7)
                .setCountry("IN")
                .setCostMicros(-5)
                .build());
    assertThat(batch.getIdentityHashes()).containsExactly(-1259346487814385949L);
  }

  @Test
  void detectsEveryBitFlipAndTruncation() {
    byte[] bytes =
        BatchCodec.encode(EventBatch.of(RandomEvents.createEvents(new Random(1), 3))).array();
    for (int bit = 0; bit < bytes.length * Byte.SIZE; bit++) {
      byte[] corrupt = bytes.clone();
      int index = bit / Byte.SIZE;
      corrupt[index] ^= (byte) (1 << (bit % Byte.SIZE));
      assertThatThrownBy(() -> BatchCodec.decode(ByteBuffer.wrap(corrupt)))
          .isInstanceOf(CorruptBatchException.class);
      assertThatThrownBy(() -> BatchCodec.decode(ByteBuffer.wrap(bytes, 0, index)))
          .isInstanceOf(CorruptBatchException.class);
    }
  }

  @ParameterizedTest
  @EnumSource
  void corruptionUnderAValidChecksumIsRefusedOrReadable(BatchCompression compression) {
    Random random = new Random(2);
    byte[] bytes =
        BatchCodec.encode(EventBatch.of(RandomEvents.createEvents(random, 4)), compression).array();
    int refusalCount = 0;
    for (int index = 8; index < bytes.length; index++) {
      ByteBuffer corrupt = ByteBuffer.wrap(bytes.clone()).put(index, (byte) random.nextInt());
      CRC32C checksum = new CRC32C();
      checksum.update(corrupt.duplicate().position(8));
      try {
        assertThat(BatchCodec.decode(corrupt.putInt(4, (int) checksum.getValue())).toEvents())
            .hasSize(4);
      } catch (CorruptBatchException | UnsupportedFormatException e) {
        refusalCount++;
      }
    }
    assertThat(refusalCount).isGreaterThan(50);
  }

  @Test
  void addsTimeOfSavingToEitherVersion() {
    for (String reason : List.of("", "Refund")) {
      Event event = Event.builder("a", 5, EventType.CLICK, 7).setReason(reason).build();
      ByteBuffer encoded = BatchCodec.encode(EventBatch.of(List.of(event)));

      assertThat((int) encoded.get(8)).isEqualTo(reason.isEmpty() ? 1 : 2);
      assertThat(BatchCodec.decode(BatchCodec.addSavedTime(encoded, 42)).toEvents())
          .containsExactly(event.withSavedAtMs(42));
    }
  }

  @Test
  void laterVersionIsNotCorruption() {
    ByteBuffer encoded = BatchCodec.encode(EventBatch.of(List.of())).put(8, (byte) 4);
    encoded.putInt(4, Checksums.computeChecksum(encoded.duplicate().position(8)));

    assertThatThrownBy(() -> BatchCodec.decode(encoded))
        .isInstanceOf(UnsupportedFormatException.class);
  }
}
