package com.caravel.adrollup.model.batch;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.error.UnsupportedFormatException;
import com.caravel.adrollup.model.event.ConflictOrder;
import com.caravel.adrollup.model.event.DeclaredValues;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.event.Measure;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DeclaredBatchTest {
  private static final int VERSION_OFFSET = 8;
  private static final DimensionGroup FIRST_GROUP = DimensionGroup.ofIndex(DimensionGroup.COUNT);
  private static final Event PLAIN = Event.builder("a", 5, EventType.CLICK, 7).build();

  @ParameterizedTest
  @EnumSource
  void restoresEveryFieldAfterCopiesAndATimeOfSaving(BatchCompression compression) {
    List<Event> events = createEvents(new Random(1), 300);
    ByteBuffer encoded = BatchCodec.encode(EventBatch.of(events), compression);
    EventBatch batch = BatchCodec.decode(encoded);
    EventBatchBuilder copy = new EventBatchBuilder();
    IntStream.range(0, events.size()).forEach(row -> copy.addRow(batch, row));

    assertThat(copy.build().toEvents()).isEqualTo(events);
    assertThat(batch.selectRows(new int[] {9, 2}, 2).toEvents())
        .containsExactly(events.get(9), events.get(2));
    ByteBuffer stamped = BatchCodec.addSavedTime(encoded, 42);
    assertThat((int) stamped.get(VERSION_OFFSET)).isEqualTo(3);
    assertThat(BatchCodec.decode(stamped).toEvents())
        .isEqualTo(events.stream().map(event -> event.withSavedAtMs(42)).toList());
  }

  @Test
  void defaultsLeaveTheBytesOfEarlierVersions() {
    EventBatchBuilder builder = new EventBatchBuilder();
    createEvents(new Random(1), 9).forEach(builder::addEvent);
    builder.clear();
    builder.setValue(FIRST_GROUP, new byte[0], 0, 0);
    builder.setInteger(FIRST_GROUP, 0);
    builder.setAmount(Measure.ofAmount(2), 0);

    assertThat(BatchCodec.encode(builder.addEvent(PLAIN).build()))
        .isEqualTo(BatchCodec.encode(EventBatch.of(List.of(PLAIN))));
  }

  @Test
  void eachTypeIsAnotherIdentity() {
    List<Event> events =
        IntStream.range(0, 4 * EventType.MAX_COUNT)
            .mapToObj(
                index ->
                    Event.builder(
                            "a",
                            index / EventType.MAX_COUNT,
                            EventType.fromCode(index % EventType.MAX_COUNT),
                            7)
                        .build())
            .toList();

    assertThat(EventBatch.of(events).getIdentityHashes()).doesNotHaveDuplicates();
  }

  @Test
  void declaredValuesDecideAConflictLast() {
    Event declared = PLAIN.toBuilder().setDeclaredAmount(Measure.ofAmount(2), -1).build();
    Event costlier = declared.toBuilder().setCostMicros(1).build();

    assertThat(ConflictOrder.selectWinner(PLAIN, declared))
        .isEqualTo(ConflictOrder.selectWinner(declared, PLAIN));
    assertThat(ConflictOrder.selectWinner(PLAIN, costlier)).isEqualTo(PLAIN);
  }

  @Test
  void corruptionUnderAValidChecksumIsRefusedOrReadable() {
    Random random = new Random(2);
    byte[] bytes =
        BatchCodec.encode(EventBatch.of(createEvents(random, 4)), BatchCompression.NONE).array();
    for (int attempt = 0; attempt < 4 * bytes.length; attempt++) {
      ByteBuffer corrupt =
          ByteBuffer.wrap(bytes.clone())
              .put(Math.max(VERSION_OFFSET, attempt % bytes.length), (byte) random.nextInt());
      CRC32C checksum = new CRC32C();
      checksum.update(corrupt.duplicate().position(VERSION_OFFSET));
      try {
        assertThat(BatchCodec.decode(corrupt.putInt(4, (int) checksum.getValue())).toEvents())
            .hasSize(4);
      } catch (CorruptBatchException | UnsupportedFormatException e) {
        assertThat(e).hasMessageMatching(".+");
      }
    }
  }

  /** Returns events of all types, with values in a random half of all possible fields. */
  private static List<Event> createEvents(Random random, int count) {
    List<Event> events = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      byte[][] tuples = new byte[DimensionGroup.MAX_COUNT - DimensionGroup.COUNT][];
      Arrays.setAll(
          tuples,
          group ->
              random.nextBoolean()
                  ? new byte[0]
                  : ("v" + random.nextInt(1 + group * group)).getBytes(StandardCharsets.UTF_8));
      long[] amounts = new long[Measure.MAX_AMOUNT_COUNT - Measure.BUILT_IN_AMOUNT_COUNT];
      Arrays.setAll(amounts, _ -> random.nextBoolean() ? 0 : random.nextLong());
      events.add(
          Event.builder(
                  "e" + index, index, EventType.fromCode(random.nextInt(EventType.MAX_COUNT)), 7)
              .setDeclared(DeclaredValues.of(tuples, amounts))
              .build());
    }
    return events;
  }
}
