package com.caravel.adrollup.metadata.catalog;

import com.caravel.adrollup.model.time.Zone;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.DateTimeException;
import java.util.Collections;
import java.util.Currency;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The display names, currency and time zone of one advertiser. Ids are decimal strings, which every
 * JSON parser keeps exact.
 *
 * @param currency an ISO 4217 code
 * @param timeZone an IANA name
 * @param acceptRepeats whether statements bill events that look like copies with another time
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record AdvertiserEntry(
    String id,
    @Nullable String name,
    @Nullable String currency,
    @Nullable String timeZone,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean acceptRepeats,
    Map<String, String> campaigns,
    Map<String, String> adGroups,
    Map<String, String> creatives) {
  private static final int MAX_NAME_LENGTH = 1_024;
  private static final Set<String> CURRENCY_CODES =
      Currency.availableCurrencies()
          .map(Currency::getCurrencyCode)
          .collect(Collectors.toUnmodifiableSet());

  public AdvertiserEntry {
    id = normalizeId("id", id);
    if (name != null) {
      checkName("name", name);
    }

    campaigns = normalizeNames("campaigns", campaigns);
    adGroups = normalizeNames("ad_groups", adGroups);
    creatives = normalizeNames("creatives", creatives);
  }

  /** Returns the entry of an advertiser that the catalog does not list. */
  static AdvertiserEntry createUnnamed(long id) {
    return new AdvertiserEntry(
        Long.toString(id), null, null, null, false, Map.of(), Map.of(), Map.of());
  }

  /**
   * Throws unless this node knows the currency and the zone. Only uploads are checked, because the
   * rules that defined a stored entry's zone can be withdrawn.
   */
  void checkCodesKnown() {
    if (currency != null && !CURRENCY_CODES.contains(currency)) {
      throw new IllegalArgumentException(
          "currency=%s is not an ISO 4217 code such as USD".formatted(currency));
    }
    if (timeZone != null) {
      checkTimeZone(timeZone);
    }
  }

  /** Returns this entry with only advertiserName, and no names of ads. */
  AdvertiserEntry replaceNames(@Nullable String advertiserName) {
    return new AdvertiserEntry(
        id, advertiserName, currency, timeZone, acceptRepeats, Map.of(), Map.of(), Map.of());
  }

  /** Parses an id, or throws an IllegalArgumentException that names field. */
  public static long parseId(String field, @Nullable String text) {
    if (text == null || !text.matches("\\d{1,19}") || Long.parseUnsignedLong(text) < 0) {
      throw new IllegalArgumentException(
          "%s=%s is not an integer from 0 to 2^63-1".formatted(field, text));
    }
    return Long.parseLong(text);
  }

  private static String normalizeId(String field, @Nullable String text) {
    return Long.toString(parseId(field, text));
  }

  private static Map<String, String> normalizeNames(
      String field, @Nullable Map<String, String> namesById) {
    SortedMap<String, String> normalized = new TreeMap<>();
    if (namesById != null) {
      namesById.forEach(
          (id, name) -> {
            checkName(field + '.' + id, name);
            normalized.put(normalizeId(field + " key", id), name);
          });
    }
    return Collections.unmodifiableSortedMap(normalized);
  }

  static void checkName(String field, @Nullable String name) {
    if (name == null || name.isEmpty() || name.length() > MAX_NAME_LENGTH) {
      throw new IllegalArgumentException(
          "%s must have 1 to %d characters".formatted(field, MAX_NAME_LENGTH));
    }
  }

  private static void checkTimeZone(String timeZone) {
    try {
      var _ = Zone.of(timeZone);
    } catch (DateTimeException e) {
      throw new IllegalArgumentException(
          "time_zone=%s is not an IANA name such as Asia/Kolkata".formatted(timeZone), e);
    }
  }
}
