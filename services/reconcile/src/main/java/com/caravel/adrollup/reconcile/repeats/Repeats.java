package com.caravel.adrollup.reconcile.repeats;

import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.event.Event;
import java.math.BigInteger;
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
  private static final int MAX_LISTED_ADVERTISER_COUNT = 20;

  /**
   * Throws {@code repeated_events} if there are copies. Advertisers differ in currency, so amounts
   * have no total.
   */
  public void checkEmpty() {
    if (copies.isEmpty()) {
      return;
    }
    Map<Long, List<Event>> copiesByAdvertiser =
        copies.stream()
            .collect(Collectors.groupingBy(Event::advertiser, TreeMap::new, Collectors.toList()));
    String totals =
        copiesByAdvertiser.entrySet().stream()
            .limit(MAX_LISTED_ADVERTISER_COUNT)
            .map(
                entry ->
                    "advertiser=%d events=%d cost_micros=%d revenue_micros=%d"
                        .formatted(
                            entry.getKey(),
                            entry.getValue().size(),
                            sumAmounts(entry.getValue(), Event::costMicros),
                            sumAmounts(entry.getValue(), Event::revenueMicros)))
            .collect(
                Collectors.joining(
                    "; ",
                    "",
                    copiesByAdvertiser.size() > MAX_LISTED_ADVERTISER_COUNT ? "; ..." : ""));
    throw new ServiceException(
        ErrorCategory.CONFLICT,
        "repeated_events",
        "The statement would bill %s%d probable re-stamped copies of other events (%s). Void them with 'adrollup correct void-repeats', or set accept_repeats to bill them."
            .formatted(truncated ? "at least " : "", copies.size(), totals));
  }

  private static BigInteger sumAmounts(List<Event> events, ToLongFunction<Event> amount) {
    return events.stream()
        .mapToLong(amount)
        .mapToObj(BigInteger::valueOf)
        .reduce(BigInteger.ZERO, BigInteger::add);
  }
}
