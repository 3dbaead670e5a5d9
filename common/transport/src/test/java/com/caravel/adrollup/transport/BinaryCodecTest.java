package com.caravel.adrollup.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.topology.HashRange;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class BinaryCodecTest {
  private record Sample(
      long number,
      @Nullable Long optional,
      double ratio,
      boolean flag,
      String text,
      Lane lane,
      List<List<Integer>> lists,
      @Nullable Map<String, HashRange> ranges,
      List<Metric> metrics,
      Coverage coverage,
      Words words) {}

  private static final class Words {
    private final long[] values;

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    private Words(long[] values) {
      this.values = values;
    }

    @JsonValue
    private long[] getValues() {
      return values;
    }
  }

  private static final BinaryCodec<Sample> CODEC = BinaryCodec.of(Sample.class);
  private static final Sample SPARSE =
      new Sample(
          0,
          null,
          Double.NaN,
          false,
          "",
          Lane.CONTROL,
          List.of(),
          null,
          List.of(),
          Coverage.EMPTY,
          new Words(new long[0]));
  private static final Sample FULL =
      new Sample(
          Long.MIN_VALUE,
          7L,
          -0.5,
          true,
          "m\u00e9t\u00e9o".repeat(200),
          Lane.FILES,
          List.of(List.of(1, -1), List.of()),
          Map.of("all", HashRange.FULL),
          List.of(Metric.CTR, Metric.ofSum("margin", Measure.ofAmount(2), true)),
          Coverage.of(new StreamId("east", "east-1", 1), 2, 5),
          new Words(new long[] {1, Long.MAX_VALUE}));

  @Test
  void decodedValueHasTheSameJson() throws IOException {
    for (Sample sample : List.of(SPARSE, FULL)) {
      assertThat(Json.toBytes(CODEC.decodeValue(CODEC.encodeValue(sample))))
          .isEqualTo(Json.toBytes(sample));
    }
  }

  @Test
  void truncatedOrExtendedBytesAreRejected() {
    ByteBuffer encoded = CODEC.encodeValue(FULL);
    for (int length = 0; length <= encoded.remaining() + 1; length++) {
      ByteBuffer changed =
          ByteBuffer.allocate(encoded.remaining() + 1)
              .put(encoded.duplicate())
              .position(0)
              .limit(length);
      if (length != encoded.remaining()) {
        assertThatThrownBy(() -> CODEC.decodeValue(changed)).isInstanceOf(IOException.class);
      }
    }
  }

  @Test
  void lengthBeyondTheInputIsRejectedBeforeItIsAllocated() {
    ByteBuffer encoded = CODEC.encodeValue(SPARSE);
    encoded.putInt(encoded.limit() - Integer.BYTES, Integer.MAX_VALUE);

    assertThatThrownBy(() -> CODEC.decodeValue(encoded))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("Sample is malformed");
  }
}
