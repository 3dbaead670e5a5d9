package com.caravel.adrollup.store.cube;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.event.Tuples;
import com.caravel.adrollup.store.dictionary.Dictionary;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class PrefixOrderTest {
  @Test
  void ordersTextsByTheirFirst16BytesAndThenByCode() {
    Random random = new Random(1);
    Dictionary dictionary = new Dictionary();
    for (int index = 0; index < 3000; index++) {
      StringBuilder text =
          new StringBuilder("prefix-that-many-share".substring(random.nextInt(20)));
      random.ints(random.nextInt(6), 0, 3).forEach(choice -> text.append("azé".charAt(choice)));
      Event event =
          Event.builder("id", 1, EventType.CLICK, 1).setPublisher(text.toString()).build();
      var _ =
          dictionary
              .requireGroup(DimensionGroup.INVENTORY)
              .internTuple(Tuples.encode(event, DimensionGroup.INVENTORY));
    }
    int[] codes = IntStream.range(0, dictionary.getValueCount(Dimension.PUBLISHER)).toArray();

    assertThat(PrefixOrder.sortValues(dictionary, Dimension.PUBLISHER, codes))
        .isEqualTo(
            Arrays.stream(codes)
                .boxed()
                .sorted(
                    Comparator.comparing(
                        code -> Arrays.copyOf(dictionary.getUtf8(Dimension.PUBLISHER, code), 16),
                        Arrays::compareUnsigned))
                .mapToInt(Integer::intValue)
                .toArray());
  }
}
