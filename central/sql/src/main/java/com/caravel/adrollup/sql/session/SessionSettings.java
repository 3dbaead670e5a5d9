package com.caravel.adrollup.sql.session;

import com.caravel.adrollup.model.Build;
import com.caravel.adrollup.model.time.Zone;
import com.caravel.adrollup.sql.error.SqlException;
import com.caravel.adrollup.sql.error.SqlState;
import com.caravel.adrollup.sql.type.TextFormat;
import com.caravel.adrollup.sql.type.TimeZones;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The settings of one session. A setting whose change would alter results must keep its value. */
public final class SessionSettings {
  public static final String ALLOW_PARTIAL = "adrollup.allow_partial";
  public static final String MIN_WATERMARK = "adrollup.min_watermark";
  public static final String TIME_ZONE = "TimeZone";

  /** The settings whose values the protocol reports to the client. */
  public static final List<String> REPORTED_NAMES =
      List.of(
          TIME_ZONE,
          "server_version",
          "server_encoding",
          "client_encoding",
          "DateStyle",
          "IntervalStyle",
          "integer_datetimes",
          "standard_conforming_strings",
          "application_name",
          "is_superuser");

  private static final int MAX_VALUE_CHARS = 64 << 10;
  private static final Pattern TIMEOUT = Pattern.compile("(\\d{1,9})\\s*(ms|s|min|h|)");

  /** A setting's default, and the other values that mean the same, or null if it may have any. */
  private record Definition(String name, String defaultValue, @Nullable Pattern acceptedValues) {
    Definition(String name, String defaultValue, String acceptedValues) {
      this(name, defaultValue, Pattern.compile(acceptedValues, Pattern.CASE_INSENSITIVE));
    }

    Definition(String name, String defaultValue) {
      this(name, defaultValue, (Pattern) null);
    }
  }

  private static final Map<String, Definition> DEFINITIONS =
      Stream.of(
              new Definition(TIME_ZONE, "UTC"),
              new Definition(ALLOW_PARTIAL, "off"),
              new Definition(MIN_WATERMARK, ""),
              new Definition("statement_timeout", "0"),
              new Definition("application_name", ""),
              new Definition("client_min_messages", "notice"),
              new Definition("lock_timeout", "0"),
              new Definition("idle_in_transaction_session_timeout", "0"),
              new Definition("bytea_output", "hex"),
              new Definition("row_security", "on"),
              new Definition("jit", "off"),
              new Definition("synchronous_commit", "on"),
              new Definition("extra_float_digits", "1", "[123]"),
              new Definition(
                  "search_path",
                  "\"$user\", public",
                  "(\"?(\\$user|public|pg_catalog)\"?(,\\s*|$))+"),
              new Definition("client_encoding", "UTF8", "'?(utf-?8|unicode|sql_ascii)'?"),
              new Definition("DateStyle", "ISO, MDY", "iso(,\\s*(mdy|ymd|dmy))?"),
              new Definition("IntervalStyle", "postgres", "postgres"),
              new Definition("standard_conforming_strings", "on", "on|true"),
              new Definition("transaction_read_only", "on", "on|true|off|false"),
              new Definition("default_transaction_read_only", "on", "on|true|off|false"),
              new Definition("transaction_isolation", "read committed", "read (un)?committed"),
              new Definition(
                  "default_transaction_isolation", "read committed", "read (un)?committed"),
              new Definition(
                  "server_version", "15.0 (adrollup " + Build.CURRENT.version() + ")", ""),
              new Definition("server_version_num", "150000", ""),
              new Definition("server_encoding", "UTF8", ""),
              new Definition("integer_datetimes", "on", ""),
              new Definition("is_superuser", "off", ""),
              new Definition("max_identifier_length", "63", ""),
              new Definition("max_index_keys", "32", ""),
              new Definition("lc_collate", "C", ""),
              new Definition("default_table_access_method", "heap", ""))
          .collect(
              Collectors.toMap(
                  definition -> definition.name().toLowerCase(Locale.ROOT),
                  definition -> definition));

  private final Map<String, String> values;
  private Zone zone = Zone.UTC;

  SessionSettings() {
    values = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    DEFINITIONS
        .values()
        .forEach(definition -> values.put(definition.name(), definition.defaultValue()));
  }

  SessionSettings createCopy() {
    SessionSettings copy = new SessionSettings();
    copy.values.putAll(values);
    copy.zone = zone;
    return copy;
  }

  public Map<String, String> getValues() {
    return Collections.unmodifiableMap(values);
  }

  public String getValue(String name) {
    return values.getOrDefault(getDefinition(name).name(), "");
  }

  public Zone getZone() {
    return zone;
  }

  /** Returns the statement_timeout, or 0 for none. */
  public long getTimeoutMs() {
    return parseTimeoutMs(getValue("statement_timeout"));
  }

  /** Returns the name of a setting as SHOW prints it. */
  static String getName(String name) {
    return getDefinition(name).name();
  }

  void setValue(String name, String value) {
    Definition definition = getDefinition(name);
    if (value.length() > MAX_VALUE_CHARS) {
      throw SqlState.INVALID_PARAMETER_VALUE.createError(
          "the value of %s has more than %d characters".formatted(name, MAX_VALUE_CHARS));
    }
    if (definition.acceptedValues() != null) {
      if (!value.equals(definition.defaultValue())
          && (value.length() > 100 || !definition.acceptedValues().matcher(value).matches())) {
        throw SqlException.unsupported(
            "%s = '%s'".formatted(definition.name(), value),
            "It must stay '%s'.".formatted(definition.defaultValue()));
      }
      return;
    }
    values.put(
        definition.name(),
        switch (definition.name()) {
          case TIME_ZONE -> setZone(value);
          case ALLOW_PARTIAL -> TextFormat.parseBoolean(value) ? "on" : "off";
          case "statement_timeout" -> parseTimeoutMs(value) == 0 ? "0" : value;
          default -> value;
        });
  }

  /** A plain number is hours east of Greenwich, unlike the offset of a POSIX zone. */
  private String setZone(String value) {
    String name =
        value.matches("[+-]?\\d{1,2}")
            ? "<%+03d>%+03d".formatted(Integer.parseInt(value), -Integer.parseInt(value))
            : value;
    zone = TimeZones.parseZone(name);
    return zone.id().equalsIgnoreCase(name) ? zone.id() : name;
  }

  private static long parseTimeoutMs(String value) {
    Matcher matcher = TIMEOUT.matcher(value);
    if (!matcher.matches()) {
      throw SqlState.INVALID_PARAMETER_VALUE.createError(
          "invalid value for parameter \"statement_timeout\": \"" + value + "\"",
          "Use a number with ms, s, min or h.");
    }
    return Long.parseLong(matcher.group(1))
        * Map.of("s", 1_000, "min", 60_000, "h", 3_600_000).getOrDefault(matcher.group(2), 1);
  }

  private static Definition getDefinition(String name) {
    Definition definition = DEFINITIONS.get(name.toLowerCase(Locale.ROOT));
    if (definition == null) {
      throw SqlException.unsupported(
          "the configuration parameter \"" + name + "\"", "SHOW ALL lists the parameters.");
    }
    return definition;
  }
}
