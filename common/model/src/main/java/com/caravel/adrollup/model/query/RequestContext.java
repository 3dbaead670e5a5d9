package com.caravel.adrollup.model.query;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.schema.Schema;
import com.caravel.adrollup.model.time.Zone;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What gives a request its meaning, apart from its text.
 *
 * @param nowMs the time for {@code today}, or null if the request may not use it
 * @param currencies reads the catalog's currencies by advertiser. It is called only for a request
 *     that needs them, possibly several times.
 * @param currencyPeriods reads the periods, which cover all times, of each advertiser whose
 *     currency has changed
 * @param resolvedZone set if another node has already validated the request, with this zone
 * @param schema has the fields that the request may name
 */
public record RequestContext(
    @Nullable Long nowMs,
    Supplier<Map<Long, String>> currencies,
    Supplier<Map<Long, List<CurrencyPeriod>>> currencyPeriods,
    @Nullable Zone resolvedZone,
    Schema schema) {

  /** For requests that have no access to the clock and the catalog. */
  public static final RequestContext NONE =
      new RequestContext(
          null,
          () -> {
            throw ServiceException.invalidRequest(
                "invalid_query", "The dimension 'currency' is not available in this request");
          },
          null);

  /** Creates a context with the built-in fields. */
  public RequestContext(
      @Nullable Long nowMs,
      Supplier<Map<Long, String>> currencies,
      Supplier<Map<Long, List<CurrencyPeriod>>> currencyPeriods,
      @Nullable Zone resolvedZone) {
    this(nowMs, currencies, currencyPeriods, resolvedZone, Schema.BUILT_IN);
  }

  /** Creates a context with the built-in fields, in which no currency has changed. */
  public RequestContext(
      @Nullable Long nowMs, Supplier<Map<Long, String>> currencies, @Nullable Zone resolvedZone) {
    this(nowMs, currencies, Map::of, resolvedZone);
  }

  public RequestContext withSchema(Schema newSchema) {
    return new RequestContext(nowMs, currencies, currencyPeriods, resolvedZone, newSchema);
  }

  RequestContext withCurrencies(Map<Long, String> newCurrencies) {
    return new RequestContext(nowMs, () -> newCurrencies, Map::of, resolvedZone, schema);
  }
}
