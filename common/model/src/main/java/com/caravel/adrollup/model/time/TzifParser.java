package com.caravel.adrollup.model.time;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.TemporalAdjusters;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses a TZif file (RFC 9636) of version 2 or later, as {@code zic} writes it. */
final class TzifParser {
  private static final int MAGIC = 0x545A6966; // "TZif"
  private static final int RESERVED_BYTES = 15;
  private static final int TYPE_BYTES = 6;
  private static final int SECONDS_PER_HOUR = 3_600;
  private static final int FIRST_RECURRING_YEAR = 1970;
  private static final int LAST_WEEK_OF_MONTH = 5;

  /** A POSIX TZ string with daylight saving time, such as {@code CET-1CEST,M3.5.0,M10.5.0/3}. */
  private static final Pattern RECURRING_RULES =
      Pattern.compile(
          "(?:<[^>]+>|[A-Za-z]+)(?<standard>[-+:\\d]+)(?:<[^>]+>|[A-Za-z]+)(?<daylight>[-+:\\d]+)?"
              + ",M(?<start>[^,]+),M(?<end>[^,]+)");

  /** The element counts of a data block. */
  private record Header(
      int indicatorCount, int leapCount, int transitionCount, int typeCount, int characterCount) {
    int getBlockBytes(int timeBytes) {
      return transitionCount * (timeBytes + 1)
          + typeCount * TYPE_BYTES
          + characterCount
          + leapCount * (timeBytes + Integer.BYTES)
          + indicatorCount;
    }
  }

  private TzifParser() {}

  static ZoneRules parseRules(String fileName, byte[] content) {
    ByteBuffer source = ByteBuffer.wrap(content);
    int legacyBlockBytes = readHeader(fileName, source).getBlockBytes(Integer.BYTES);
    Header header = readHeader(fileName, source.position(source.position() + legacyBlockBytes));
    int timesStart = source.position();
    int indexesStart = timesStart + header.transitionCount() * Long.BYTES;
    int typesStart = indexesStart + header.transitionCount();
    NavigableMap<Long, ZoneOffset> offsetsByEpochSecond = new TreeMap<>();
    for (int index = 0; index < header.transitionCount(); index++) {
      int typeIndex = Byte.toUnsignedInt(source.get(indexesStart + index));
      offsetsByEpochSecond.put(
          source.getLong(timesStart + index * Long.BYTES),
          ZoneOffset.ofTotalSeconds(source.getInt(typesStart + typeIndex * TYPE_BYTES)));
    }
    source.position(timesStart + header.getBlockBytes(Long.BYTES));
    String footer = StandardCharsets.US_ASCII.decode(source).toString().strip();
    if (footer.contains(",")) {
      long lastSecond =
          offsetsByEpochSecond.isEmpty() ? Long.MIN_VALUE : offsetsByEpochSecond.lastKey();
      offsetsByEpochSecond.putAll(expandFooter(fileName, footer).tailMap(lastSecond, false));
    }
    return createRules(ZoneOffset.ofTotalSeconds(source.getInt(typesStart)), offsetsByEpochSecond);
  }

  /** Returns the rules under which each offset applies from its epoch second to the next one. */
  static ZoneRules createRules(
      ZoneOffset initialOffset, NavigableMap<Long, ZoneOffset> offsetsByEpochSecond) {
    List<ZoneOffsetTransition> transitions = new ArrayList<>();
    ZoneOffset offset = initialOffset;
    for (Map.Entry<Long, ZoneOffset> entry : offsetsByEpochSecond.entrySet()) {
      if (!entry.getValue().equals(offset)) {
        transitions.add(
            ZoneOffsetTransition.of(
                LocalDateTime.ofEpochSecond(entry.getKey(), 0, offset), offset, entry.getValue()));
        offset = entry.getValue();
      }
    }
    return ZoneRules.of(initialOffset, initialOffset, List.of(), transitions, List.of());
  }

  private static Header readHeader(String fileName, ByteBuffer source) {
    if (source.remaining() <= Integer.BYTES || source.getInt() != MAGIC || source.get() < '2') {
      throw new IllegalStateException(
          "Time zone file=%s is not TZif of version 2 or later".formatted(fileName));
    }
    source.position(source.position() + RESERVED_BYTES);
    int indicatorCount = source.getInt();
    indicatorCount += source.getInt();
    return new Header(
        indicatorCount, source.getInt(), source.getInt(), source.getInt(), source.getInt());
  }

  private static NavigableMap<Long, ZoneOffset> expandFooter(String fileName, String footer) {
    Matcher rules = RECURRING_RULES.matcher(footer);
    if (!rules.matches()) {
      throw new IllegalStateException(
          "Time zone file=%s has the unsupported footer=%s".formatted(fileName, footer));
    }
    // POSIX offsets are positive west of Greenwich.
    ZoneOffset standard = ZoneOffset.ofTotalSeconds(-parseSeconds(rules.group("standard")));
    ZoneOffset daylight =
        ZoneOffset.ofTotalSeconds(
            rules.group("daylight") == null
                ? standard.getTotalSeconds() + SECONDS_PER_HOUR
                : -parseSeconds(rules.group("daylight")));
    NavigableMap<Long, ZoneOffset> offsets = new TreeMap<>();
    for (int year = FIRST_RECURRING_YEAR; year <= Zone.LAST_YEAR; year++) {
      offsets.put(resolveRule(rules.group("start"), year).toEpochSecond(standard), daylight);
      offsets.put(resolveRule(rules.group("end"), year).toEpochSecond(daylight), standard);
    }
    return offsets;
  }

  /** Resolves {@code MONTH.WEEK.WEEKDAY[/TIME]}, whose time may be negative or above 24 hours. */
  private static LocalDateTime resolveRule(String rule, int year) {
    String[] fields = rule.replace('.', '/').split("/", -1);
    int week = Integer.parseInt(fields[1]);
    DayOfWeek weekday = DayOfWeek.SUNDAY.plus(Integer.parseInt(fields[2]));
    return LocalDate.of(year, Integer.parseInt(fields[0]), 1)
        .with(TemporalAdjusters.dayOfWeekInMonth(week == LAST_WEEK_OF_MONTH ? -1 : week, weekday))
        .atStartOfDay()
        .plusSeconds(parseSeconds(fields.length > 3 ? fields[3] : "2"));
  }

  /** Parses {@code [+-]HOURS[:MINUTES[:SECONDS]]}. */
  private static int parseSeconds(String text) {
    int seconds = 0;
    int unitSeconds = SECONDS_PER_HOUR;
    for (String field : text.split(":", -1)) {
      seconds += Math.abs(Integer.parseInt(field)) * unitSeconds;
      unitSeconds /= 60;
    }
    return text.startsWith("-") ? -seconds : seconds;
  }
}
