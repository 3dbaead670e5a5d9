package com.caravel.adrollup.model.event;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConflictOrderTest {
  private static EventBuilder createBuilder(int revision) {
    return Event.builder("id", 1, EventType.CLICK, 1).setRevision(revision);
  }

  @Test
  void earlierBodiesWinInEitherArrivalOrder() {
    List<Event> winnersFirst =
        Stream.of(
                createBuilder(2).setCostMicros(9),
                createBuilder(1).setVoid(true).setCostMicros(9),
                createBuilder(1),
                createBuilder(0).setCostMicros(-1).setCampaign(9),
                createBuilder(0),
                createBuilder(0).setRevenueMicros(1),
                createBuilder(0).setAdFormat("a"),
                // U+FF21 precedes U+1F600 by code point, but follows it in UTF-16.
                createBuilder(0).setPublisher("Ａ"),
                createBuilder(0).setPublisher("😀"),
                createBuilder(0).setCreative(1),
                createBuilder(0).setCampaign(1))
            .map(EventBuilder::build)
            .toList();
    for (int first = 0; first < winnersFirst.size(); first++) {
      for (int second = 0; second < winnersFirst.size(); second++) {
        assertThat(ConflictOrder.displaces(winnersFirst.get(first), winnersFirst.get(second)))
            .as("%d against %d", first, second)
            .isEqualTo(first < second);
      }
    }
  }
}
