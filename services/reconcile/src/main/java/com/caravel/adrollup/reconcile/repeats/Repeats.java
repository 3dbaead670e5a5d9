package com.caravel.adrollup.reconcile.repeats;

import com.caravel.adrollup.model.event.Event;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Probable re-stamped copies, without their originals.
 *
 * @param truncated whether the search stopped early, so that there may be more
 */
public record Repeats(List<Event> copies, boolean truncated) {
  /** Throws {@code repeated_events} if there are copies. */
  public void checkEmpty() {
    if (copies.isEmpty()) {
      return;
    }
    Map<Long, List<Event>> copiesByAdvertiser =
        copies.stream()
            .collect(Collectors.groupingBy(Event::advertiser, TreeMap::new, Collectors.toList()));
    List<RepeatedEventsException.Totals> totals = new ArrayList<>();
    copiesByAdvertiser.forEach(
        (advertiser, events) ->
            totals.add(
                new RepeatedEventsException.Totals(
                    advertiser,
                    events.size(),
                    sumAmounts(events, Event::costMicros),
                    sumAmounts(events, Event::revenueMicros))));
    throw new RepeatedEventsException(totals, truncated);
  }

  private static BigInteger sumAmounts(List<Event> events, ToLongFunction<Event> amount) {
    return events.stream()
        .mapToLong(amount)
        .mapToObj(BigInteger::valueOf)
        .reduce(BigInteger.ZERO, BigInteger::add);
  }
}
