package com.caravel.adrollup.sql.type;

import com.caravel.adrollup.model.time.Zone;
import com.caravel.adrollup.model.time.ZoneDatabase;
import com.caravel.adrollup.sql.error.SqlState;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Resolves time zones, and converts between local times and instants, as PostgreSQL does. */
public final class TimeZones {
  /** In a POSIX zone such as {@code UTC+3}, a positive offset is west of Greenwich. */
  private static final Pattern POSIX_ZONE =
      Pattern.compile("(?:[A-Za-z]{3,6}|<[-+:\\d]+>)?([+-]?)(\\d{1,2})(?::(\\d\\d))?");

  /** In {@code AT TIME ZONE}, these are abbreviations of a fixed offset, and not IANA zones. */
  private static final Map<String, String> ABBREVIATIONS =
      Map.of("cet", "+01:00", "met", "+01:00", "eet", "+02:00", "wet", "UTC", "z", "UTC");

  private static final Cache<String, Zone> ZONES_BY_NAME =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(1_000)
          .expireAfterWrite(Duration.ofSeconds(1))
          .build();

  private TimeZones() {}

  /** Returns the IANA or POSIX zone {@code name}, in any case. */
  public static Zone parseZone(String name) {
    return ZONES_BY_NAME.get(name, TimeZones::resolveZone);
  }

  /** Returns the zone {@code name} of {@code AT TIME ZONE} or of a timestamp's text. */
  public static Zone parseZoneOrAbbreviation(String name) {
    String id = ABBREVIATIONS.get(name.toLowerCase(Locale.ROOT));
    return id == null ? parseZone(name) : Zone.of(id);
  }

  /** A skipped time has the offset before the transition, and a repeated one that after it. */
  public static Instant toInstant(LocalDateTime time, Zone zone) {
    ZoneOffsetTransition transition = zone.rules().getTransition(time);
    return time.toInstant(
        transition == null
            ? zone.rules().getOffset(time)
            : transition.isGap() ? transition.getOffsetBefore() : transition.getOffsetAfter());
  }

  public static LocalDateTime toLocalTime(Instant time, Zone zone) {
    return LocalDateTime.ofInstant(time, zone.rules().getOffset(time));
  }

  private static Zone resolveZone(String name) {
    Matcher posix = POSIX_ZONE.matcher(name);
    if (posix.matches()) {
      int minutes =
          Integer.parseInt(posix.group(2)) * 60
              + (posix.group(3) == null ? 0 : Integer.parseInt(posix.group(3)));
      return minutes == 0
          ? Zone.UTC
          : Zone.of(
              ZoneOffset.ofTotalSeconds(minutes * (posix.group(1).equals("-") ? 60 : -60)).getId());
    }
    return ZoneDatabase.getInstalled().listIds().stream()
        .filter(name::equalsIgnoreCase)
        .findFirst()
        .map(Zone::of)
        .orElseThrow(
            () ->
                SqlState.INVALID_PARAMETER_VALUE.createError(
                    "time zone \"" + name + "\" not recognized",
                    "Use an IANA name, such as 'America/New_York'."));
  }
}
