package com.caravel.adrollup.ingest;

import com.caravel.adrollup.model.error.ServiceException;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * How to interpret input.
 *
 * @param ignoredFields the names of input fields to drop
 * @param fieldsBySourceName input field names that stand for differently named event fields
 * @param defaultValues the text of fields that a record leaves absent or null
 * @param timeZone the zone of times without an offset, which are rejected if it is null
 */
public record ReadOptions(
    Set<String> ignoredFields,
    Map<String, EventField> fieldsBySourceName,
    Map<EventField, String> defaultValues,
    @Nullable ZoneId timeZone,
    DateOrder dateOrder) {
  public static final ReadOptions DEFAULTS =
      new ReadOptions(Set.of(), Map.of(), Map.of(), null, DateOrder.UNSPECIFIED);

  /** The query parameters that {@link #fromParameters} reads. */
  public static final List<String> PARAMETER_NAMES =
      List.of("ignore_fields", "time_zone", "date_order");

  /**
   * Reads the options of an HTTP request, or throws {@code invalid_parameter}.
   *
   * @param parameters returns a query parameter's decoded value, or null if it is absent
   */
  public static ReadOptions fromParameters(Function<String, @Nullable String> parameters) {
    String names = parameters.apply("ignore_fields");
    String timeZone = parameters.apply("time_zone");
    String dateOrder = parameters.apply("date_order");
    return new ReadOptions(
        names == null
            ? Set.of()
            : Arrays.stream(names.split(",", -1))
                .map(String::strip)
                .filter(name -> !name.isEmpty())
                .collect(Collectors.toSet()),
        Map.of(),
        Map.of(),
        timeZone == null ? null : parseTimeZone(timeZone),
        dateOrder == null ? DateOrder.UNSPECIFIED : parseDateOrder(dateOrder));
  }

  private static ZoneId parseTimeZone(String text) {
    try {
      return ZoneId.of(text);
    } catch (DateTimeException e) {
      throw ServiceException.invalidRequest(
          "invalid_parameter",
          "time_zone is "
              + ErrorText.quote(text)
              + "; expected an IANA name such as Europe/Berlin");
    }
  }

  private static DateOrder parseDateOrder(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "dmy" -> DateOrder.DMY;
      case "mdy" -> DateOrder.MDY;
      default ->
          throw ServiceException.invalidRequest(
              "invalid_parameter",
              "date_order is " + ErrorText.quote(text) + "; expected dmy or mdy");
    };
  }
}
