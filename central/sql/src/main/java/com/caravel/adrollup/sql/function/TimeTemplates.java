package com.caravel.adrollup.sql.function;

import com.caravel.adrollup.model.time.Zone;
import com.caravel.adrollup.sql.error.SqlException;
import com.caravel.adrollup.sql.error.SqlState;
import com.caravel.adrollup.sql.type.DateTimes;
import com.caravel.adrollup.sql.type.TimeZones;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The templates of {@code to_char}, {@code to_date} and {@code to_timestamp}. */
public final class TimeTemplates {
  private static final Pattern ELEMENT =
      Pattern.compile(
          "\"([^\"]*+)\"|(FM)?(YYYY|IYYY|YY|MONTH|MON|MM|DDD|DD|DAY|DY|D|IW|ID|Q|HH24|HH12|HH|MI|SS(?!SS)|MS|US|AM|PM|TZH|TZM|OF)(?!TH)|([^a-z])",
          Pattern.CASE_INSENSITIVE);
  private static final Map<String, String> FIELDS =
      Map.ofEntries(
          Map.entry("YYYY", "year"),
          Map.entry("YY", "year"),
          Map.entry("IYYY", "isoyear"),
          Map.entry("MONTH", "month"),
          Map.entry("MON", "month"),
          Map.entry("MM", "month"),
          Map.entry("DDD", "doy"),
          Map.entry("DD", "day"),
          Map.entry("DAY", "dow"),
          Map.entry("DY", "dow"),
          Map.entry("D", "dow"),
          Map.entry("ID", "isodow"),
          Map.entry("IW", "week"),
          Map.entry("Q", "quarter"),
          Map.entry("HH24", "hour"),
          Map.entry("HH12", "hour"),
          Map.entry("HH", "hour"),
          Map.entry("AM", "hour"),
          Map.entry("PM", "hour"),
          Map.entry("MI", "minute"),
          Map.entry("SS", "second"),
          Map.entry("MS", "millisecond"),
          Map.entry("US", "microsecond"),
          Map.entry("TZH", "timezone"),
          Map.entry("TZM", "timezone"),
          Map.entry("OF", "timezone"));
  private static final List<String> INPUT_CODES =
      List.of("YYYY", "MM", "DD", "HH24", "MI", "SS", "US", "MS", "TZH", "TZM");
  private static final Pattern INPUT_NUMBER = Pattern.compile("([^\\d]*+)(\\d++)");

  /** Literal {@code text} if {@code code} is empty, and otherwise the code as it was written. */
  private record Element(String code, String text, boolean isUnpadded) {}

  private TimeTemplates() {}

  /** Returns the fields, as in {@code extract}, that {@code template} prints. */
  public static List<String> listFields(String template) {
    return parseTemplate(template).stream()
        .map(element -> FIELDS.get(element.code()))
        .filter(Objects::nonNull)
        .toList();
  }

  static String formatTime(OffsetDateTime time, String template) {
    return parseTemplate(template).stream()
        .map(element -> formatElement(element, time))
        .collect(Collectors.joining());
  }

  /** Parses {@code text} with a template of numeric fields. */
  static Instant parseTime(String text, String template, Zone zone) {
    int[] values = {1, 1, 1, 0, 0, 0, 0, 0, Integer.MIN_VALUE, 0};
    int offsetSign = 1;
    int position = 0;
    Matcher number = INPUT_NUMBER.matcher(text);
    for (Element element : parseTemplate(template)) {
      int index = INPUT_CODES.indexOf(element.code());
      if (index < 0 && !element.code().isEmpty()) {
        throw SqlException.unsupported("the input template element " + element.text());
      }
      if (index >= 0 && number.region(position, text.length()).lookingAt()) {
        int width = getWidth(element.code());
        String digits = number.group(2).substring(0, Math.min(width, number.group(2).length()));
        values[index] =
            Integer.parseInt(
                element.code().matches("US|MS")
                    ? digits + "0".repeat(width - digits.length())
                    : digits);
        offsetSign =
            element.code().equals("TZH") && number.group(1).endsWith("-") ? -1 : offsetSign;
        position = number.start(2) + digits.length();
      } else if (index >= 0 && position == 0) {
        throw SqlState.INVALID_DATETIME_FORMAT.createError(
            "invalid value \"%s\" for \"%s\"".formatted(text, element.text()));
      }
    }
    LocalDateTime time =
        LocalDateTime.of(
            values[0],
            values[1],
            values[2],
            values[3],
            values[4],
            values[5],
            1_000 * (values[6] + 1_000 * values[7]));
    return values[8] < 0
        ? TimeZones.toInstant(time, zone)
        : time.toInstant(ZoneOffset.ofHoursMinutes(offsetSign * values[8], offsetSign * values[9]));
  }

  private static List<Element> parseTemplate(String template) {
    List<Element> elements = new ArrayList<>();
    Matcher matcher = ELEMENT.matcher(template);
    for (int position = 0; position < template.length(); position = matcher.end()) {
      if (template.length() > 1_000 || !matcher.region(position, template.length()).lookingAt()) {
        throw SqlException.unsupported(
            "the template \"" + template + "\"", "Put literal letters in double quotes.");
      }
      elements.add(
          matcher.group(3) == null
              ? new Element(
                  "", Objects.requireNonNullElse(matcher.group(1), matcher.group()), false)
              : new Element(
                  matcher.group(3).toUpperCase(Locale.ROOT),
                  matcher.group(3),
                  matcher.group(2) != null));
    }
    return elements;
  }

  private static String formatElement(Element element, OffsetDateTime time) {
    String code = element.code();
    if (code.isEmpty()) {
      return element.text();
    }
    int value = TimeFields.extractField(FIELDS.getOrDefault(code, ""), time).intValue();
    return switch (code) {
      case "MONTH", "MON" -> formatName(element, time.getMonth().name());
      case "DAY", "DY" -> formatName(element, time.getDayOfWeek().name());
      case "AM", "PM" -> formatName(element, value < 12 ? "AM" : "PM");
      case "OF" -> DateTimes.formatOffset(time.getOffset());
      case "TZH" -> DateTimes.formatOffset(time.getOffset()).substring(0, 3);
      case "TZM" -> formatNumber(element, Math.abs(value) / 60 % 60);
      case "YY" -> formatNumber(element, value % 100);
      case "D" -> formatNumber(element, value + 1);
      case "HH", "HH12" -> formatNumber(element, (value + 11) % 12 + 1);
      case "MS" -> formatNumber(element, value % 1_000);
      case "US" -> formatNumber(element, value % 1_000_000);
      default -> formatNumber(element, value);
    };
  }

  private static String formatNumber(Element element, int value) {
    return element.isUnpadded()
        ? Integer.toString(value)
        : String.format(Locale.ROOT, "%0" + getWidth(element.code()) + "d", value);
  }

  /** Gives the upper-case {@code name} the length and the case that {@code element} selects. */
  private static String formatName(Element element, String name) {
    boolean isFull = element.code().equals("MONTH") || element.code().equals("DAY");
    String text =
        !isFull
            ? name.substring(0, Math.min(3, name.length()))
            : element.isUnpadded() ? name : name + " ".repeat(9 - name.length());
    int upperCount =
        Character.isLowerCase(element.text().charAt(0))
            ? 0
            : Character.isLowerCase(element.text().charAt(1)) ? 1 : text.length();
    return text.substring(0, upperCount) + text.substring(upperCount).toLowerCase(Locale.ROOT);
  }

  private static int getWidth(String code) {
    return switch (code) {
      case "US" -> 6;
      case "YYYY", "IYYY" -> 4;
      case "MS", "DDD" -> 3;
      case "D", "ID", "Q" -> 1;
      default -> 2;
    };
  }
}
