package com.caravel.adrollup.model.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.IdentityHash;
import com.caravel.adrollup.model.topology.HashRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class EventBatchTest {
  @Test
  void builtBatchIsIndependentOfItsBuilder() {
    List<Event> events = RandomEvents.createEvents(new Random(1), 300);
    EventBatchBuilder builder = new EventBatchBuilder();
    events.forEach(builder::addEvent);
    EventBatch first = builder.build();
    builder.clear();
    for (int row = first.getRowCount() - 1; row >= 0; row--) {
      builder.addRow(first, row);
    }
    assertThat(first.toEvents()).isEqualTo(events);
    assertThat(builder.build().toEvents()).isEqualTo(events.reversed());
    assertThat(first.getIdentityHashes())
        .isEqualTo(events.stream().mapToLong(IdentityHash::compute).toArray());
    assertThat((long) first.getTuples(DimensionGroup.GEO).getTupleCount())
        .isEqualTo(
            events.stream()
                .map(event -> List.of(event.country(), event.region()))
                .distinct()
                .count());
  }

  @Test
  void refusesRowWithoutTuples() {
    EventBatchBuilder builder = new EventBatchBuilder();
    builder.setIdText(new byte[] {'a'}, 0, 1);
    assertThatThrownBy(() -> builder.finishRow(0, 0, 0, 0, 0, false))
        .hasMessageContaining("Incomplete");
  }

  @Test
  void splitGivesEachRangeExactlyItsEvents() {
    for (int seed = 0; seed < 30; seed++) {
      Random random = new Random(seed);
      List<Event> events = RandomEvents.createEvents(random, 1 + random.nextInt(200));
      List<HashRange> ranges = new ArrayList<>(HashRange.FULL.split(1 + random.nextInt(17)));
      long boundary = IdentityHash.compute(events.getFirst()) >>> 32;
      ranges.addAll(
          List.of(
              HashRange.FULL, new HashRange(0, boundary), new HashRange(boundary, boundary + 1)));
      List<EventBatch> parts = BatchSplitter.split(EventBatch.of(events), ranges);
      for (int index = 0; index < ranges.size(); index++) {
        HashRange range = ranges.get(index);
        assertThat(BatchCodec.decode(BatchCodec.encode(parts.get(index))).toEvents())
            .as("seed=%d", seed)
            .isEqualTo(
                events.stream()
                    .filter(event -> range.contains(IdentityHash.compute(event)))
                    .toList());
      }
    }
  }
}
