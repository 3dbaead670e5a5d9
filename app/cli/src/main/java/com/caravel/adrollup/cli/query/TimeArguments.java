package com.caravel.adrollup.cli.query;

import com.caravel.adrollup.model.settings.Units;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;

/** Parses times as people write them on a command line. */
public final class TimeArguments {
  public static final String FORMS = "a date, an ISO 8601 time, now, or an offset such as now-7d";

  private static final String OFFSET_PREFIX = "now-";

  private TimeArguments() {}

  /**
   * Parses text, in the zone zoneName unless it has an offset, or throws a usage error of command.
   */
  public static Instant parseTime(CommandSpec command, String text, String zoneName) {
    Instant now = Instant.now().truncatedTo(ChronoUnit.MILLIS);
    try {
      ZoneId zone = ZoneId.of(zoneName);
      if (text.equals("now")) {
        return now;
      } else if (text.startsWith(OFFSET_PREFIX)) {
        return now.minus(Units.parseDuration(text.substring(OFFSET_PREFIX.length())));
      }
      return text.contains("T")
          ? DateTimeFormatter.ISO_DATE_TIME.withZone(zone).parse(text, Instant::from)
          : LocalDate.parse(text).atStartOfDay(zone).toInstant();
    } catch (DateTimeException | IllegalArgumentException e) {
      throw new ParameterException(
          command.commandLine(),
          "Invalid time '%s' in zone %s: expected %s".formatted(text, zoneName, FORMS),
          e);
    }
  }
}
