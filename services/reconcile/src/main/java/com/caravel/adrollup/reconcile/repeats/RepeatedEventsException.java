package com.caravel.adrollup.reconcile.repeats;

import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The refusal {@code repeated_events}. Advertisers differ in currency, so amounts have no total.
 */
final class RepeatedEventsException extends ServiceException {
  private static final long serialVersionUID = 1L;
  private static final int MAX_DESCRIBED_ADVERTISER_COUNT = 20;

  /** The sums over one advertiser's copies. The JSON form is that of the API. */
  record Totals(long advertiser, int events, BigInteger costMicros, BigInteger revenueMicros) {}

  private final transient Map<String, Object> fields;

  RepeatedEventsException(List<Totals> totals, boolean truncated) {
    super(
        ErrorCategory.CONFLICT,
        "repeated_events",
        "The statement would bill %s%d probable re-stamped copies of other events (%s). Void them with 'adrollup correct void-repeats', or set accept_repeats to bill them."
            .formatted(
                truncated ? "at least " : "",
                totals.stream().mapToInt(Totals::events).sum(),
                describeTotals(totals)));
    fields = Map.of("repeats", totals, "truncated", truncated);
  }

  @Override
  public Map<String, Object> getFields() {
    return fields;
  }

  private static String describeTotals(List<Totals> totals) {
    return totals.stream()
        .limit(MAX_DESCRIBED_ADVERTISER_COUNT)
        .map(
            entry ->
                "advertiser=%d events=%d cost_micros=%d revenue_micros=%d"
                    .formatted(
                        entry.advertiser(),
                        entry.events(),
                        entry.costMicros(),
                        entry.revenueMicros()))
        .collect(
            Collectors.joining(
                "; ", "", totals.size() > MAX_DESCRIBED_ADVERTISER_COUNT ? "; ..." : ""));
  }
}
