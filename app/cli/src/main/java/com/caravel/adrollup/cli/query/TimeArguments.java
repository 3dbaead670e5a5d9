package com.caravel.adrollup.cli.query;

import com.caravel.adrollup.model.settings.Units;
import java.time.DateTimeException;
import java.time.Instant;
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
   * Returns text as a time of a request, or throws a usage error of command. Dates and local times
   * stay as they are, so that the server resolves them with the zone rules of its time buckets.
   */
  public static String formatRequestTime(CommandSpec command, String text) {
    Instant now = Instant.now().truncatedTo(ChronoUnit.MILLIS);
    try {
      if (text.equals("now")) {
        return now.toString();
      }
      if (text.startsWith(OFFSET_PREFIX)) {
        return now.minus(Units.parseDuration(text.substring(OFFSET_PREFIX.length()))).toString();
      }
      if (!text.startsWith("today")) {
        var _ =
            (text.contains("T")
                    ? DateTimeFormatter.ISO_DATE_TIME
                    : DateTimeFormatter.ISO_LOCAL_DATE)
                .parse(text);
      }
      return text;
    } catch (DateTimeException | IllegalArgumentException e) {
      throw new ParameterException(
          command.commandLine(), "Invalid time '%s': expected %s".formatted(text, FORMS), e);
    }
  }
}
