package com.caravel.adrollup.serving;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.serving.build.Fingerprints;
import com.caravel.adrollup.serving.build.InputCodec;
import com.caravel.adrollup.serving.build.InputRows;
import com.caravel.adrollup.serving.table.TablePartition;
import com.caravel.adrollup.serving.table.TableSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Tests the operations between a replica's scan and a table's builder. */
class InputRowsTest {
  private static final List<Dimension> DIMENSIONS = TestEvents.ALL_DIMENSIONS;

  @ParameterizedTest
  @EnumSource(TestEvents.Amounts.class)
  void pagesHaveTheEventsOfTheirPartitions(TestEvents.Amounts amounts) {
    TestEvents generator =
        new TestEvents(new SplittableRandom(1), amounts, false, 0, 4 * TableSpec.CELL_MS);
    List<Event> distinct = Stream.generate(generator::createEvent).limit(6_000).toList();
    List<Event> events = Stream.concat(distinct.stream(), distinct.stream()).toList();
    List<InputRows> pages = new ArrayList<>();

    InputRows.fromEvents(events, DIMENSIONS)
        .splitRows(
            InputRows.listKeyAxes(DIMENSIONS),
            Dimension.PUBLISHER,
            4,
            page -> pages.add(InputCodec.decodeRows(InputCodec.encodeRows(page.sumRows()))));

    assertThat(pages).hasSize(4);
    for (int index = 0; index < pages.size(); index++) {
      TablePartition partition = new TablePartition(Dimension.PUBLISHER, index, pages.size());
      List<Event> expected =
          events.stream().filter(event -> TestTables.isInPartition(event, partition)).toList();
      assertThat(new Fingerprints().addRows(pages.get(index)).encodeTotals())
          .isEqualTo(
              new Fingerprints()
                  .addRows(InputRows.fromEvents(expected, DIMENSIONS))
                  .encodeTotals());
    }
  }

  @Test
  void sumHidesNoNegativeAmount() {
    List<Event> events =
        LongStream.of(5, -1, 7, -1, Long.MAX_VALUE)
            .mapToObj(
                cost -> Event.builder("id", 0, EventType.CLICK, 1).setCostMicros(cost).build())
            .toList();

    InputRows rows = InputRows.fromEvents(events, DIMENSIONS).sumRows();

    assertThat(rows.sums()[0]).containsExactly(2, 1, 1, 1);
    assertThat(rows.sums()[1]).containsExactly(12, -1, -1, Long.MAX_VALUE);
  }
}
