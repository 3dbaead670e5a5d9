package com.caravel.adrollup.model.batch;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventBuilder;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.model.topology.HashRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class BatchJoinerTest {
  private static final long THIRD = HashRange.SPACE_SIZE / 3;
  private static final List<HashRange> RANGES =
      List.of(
          new HashRange(THIRD, HashRange.SPACE_SIZE),
          new HashRange(0, THIRD),
          new HashRange(5, 6),
          HashRange.FULL);

  @Test
  void aPartOfJoinedBatchesIsTheConcatenationOfTheirParts() {
    Random random = new Random(1);
    for (int round = 0; round < 100; round++) {
      List<EventBatch> batches = new ArrayList<>();
      for (int batchCount = 1 + random.nextInt(6); batches.size() < batchCount; ) {
        batches.add(createBatch(random));
      }

      List<BatchSplitter.Part> parts = BatchSplitter.joinAndSplit(batches, RANGES);

      for (int index = 0; index < RANGES.size(); index++) {
        HashRange range = RANGES.get(index);
        List<EventBatch> expected =
            batches.stream().map(batch -> BatchSplitter.selectRange(batch, range)).toList();
        EventBatch actual = BatchCodec.decode(BatchCodec.encode(parts.get(index).rows()));
        assertThat(actual.toEvents())
            .isEqualTo(expected.stream().flatMap(batch -> batch.toEvents().stream()).toList());
        assertThat(actual.hasCanonicalTuples()).isTrue();
        assertThat(parts.get(index).rowCounts())
            .isEqualTo(expected.stream().mapToInt(EventBatch::getRowCount).toArray());
      }
    }
  }

  /** Returns a batch, possibly empty, that may have one declared dimension and one amount. */
  private static EventBatch createBatch(Random random) {
    int declaredIndex = random.nextInt(-2, 3);
    List<Event> events = new ArrayList<>();
    for (Event event : RandomEvents.createEvents(random, Math.max(0, random.nextInt(-5, 40)))) {
      EventBuilder builder = event.toBuilder();
      if (declaredIndex >= 0 && random.nextBoolean()) {
        builder
            .setDeclaredValue(createDimension(declaredIndex), "v" + random.nextInt(3))
            .setDeclaredAmount(
                Measure.listDeclaredAmounts(3).get(declaredIndex), random.nextLong());
      }
      events.add(builder.build());
    }
    return EventBatch.of(events);
  }

  private static Dimension createDimension(int declaredIndex) {
    return Dimension.ofDeclared(
        "d" + declaredIndex,
        DimensionGroup.ofIndex(DimensionGroup.COUNT + declaredIndex),
        /* numeric= */ false);
  }
}
