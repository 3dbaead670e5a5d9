package com.caravel.adrollup.testing.history.run;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.testing.history.record.Response;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.Objects;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Runs SQL through the PostgreSQL protocol, and converts the outcome to that of an HTTP report. */
final class SqlWireClient {
  private static final Pattern RETRY_HINT = Pattern.compile("Retry in ([0-9]+) s");
  private static final String CONNECTION_ERROR_CLASS = "08";

  private final Properties properties = new Properties();

  SqlWireClient(String token, @Nullable String caFile, Duration timeout) {
    properties.setProperty("user", "adrollup");
    properties.setProperty("password", token);
    properties.setProperty("socketTimeout", Long.toString(timeout.toSeconds()));
    if (caFile != null) {
      properties.setProperty("sslmode", "verify-full");
      properties.setProperty("sslrootcert", caFile);
    }
  }

  /** Runs sql, all of whose columns must be integers, on a new connection to sqlUrl. */
  Response executeQuery(String sqlUrl, String sql) {
    URI uri = URI.create(sqlUrl);
    String jdbcUrl = "jdbc:postgresql://%s:%d/adrollup".formatted(uri.getHost(), uri.getPort());
    try (Connection connection = DriverManager.getConnection(jdbcUrl, properties);
        Statement session = connection.createStatement();
        PreparedStatement query = connection.prepareStatement(sql)) {
      session.execute("SET adrollup.allow_partial = on");
      ObjectNode report = Json.MAPPER.createObjectNode();
      addRows(query.executeQuery(), report.putArray("rows"));
      long timeMs = System.currentTimeMillis();
      addCompleteness(
          session.executeQuery("SELECT * FROM adrollup.completeness"),
          report.putObject("completeness"));
      return new Response(timeMs, 200, null, report.toString());
    } catch (SQLException e) {
      return convertError(e);
    }
  }

  private static void addRows(ResultSet result, ArrayNode rows) throws SQLException {
    while (result.next()) {
      ObjectNode row = rows.addObject();
      for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
        row.put(
            result.getMetaData().getColumnLabel(column),
            result.getBigDecimal(column).toBigIntegerExact());
      }
    }
  }

  private static void addCompleteness(ResultSet result, ObjectNode completeness)
      throws SQLException {
    ArrayNode sites = completeness.putArray("sites");
    Instant minWatermark = Instant.MAX;
    while (result.next()) {
      Instant watermark = readTime(result, "watermark");
      minWatermark = watermark.isBefore(minWatermark) ? watermark : minWatermark;
      sites
          .addObject()
          .put("site", result.getString("site"))
          .put("watermark", watermark.toString())
          .put("delayed", result.getBoolean("delayed"));
      completeness
          .put("status", result.getString("status"))
          .put("closed_before", readTime(result, "closed_before").toString())
          .put("watermark", minWatermark.toString());
    }
  }

  /** Returns the epoch for null, as the checker does. */
  private static Instant readTime(ResultSet result, String column) throws SQLException {
    OffsetDateTime time = result.getObject(column, OffsetDateTime.class);
    return time == null ? Instant.EPOCH : time.toInstant();
  }

  /** Converts the SQLSTATEs that docs/sql.md tells clients to retry to 429 and 503. */
  private static Response convertError(SQLException error) {
    long timeMs = System.currentTimeMillis();
    String sqlState = Objects.toString(error.getSQLState(), "");
    if (sqlState.startsWith(CONNECTION_ERROR_CLASS)) {
      return new Response(timeMs, Response.NO_RESPONSE, null, error.toString());
    }
    int status =
        switch (sqlState) {
          case "53000", "53300" -> 429;
          case "58000" -> 503;
          default -> 400;
        };
    Matcher hint = RETRY_HINT.matcher(error.toString());
    ObjectNode problem =
        Json.MAPPER.createObjectNode().put("code", sqlState).put("detail", error.getMessage());
    return new Response(timeMs, status, hint.find() ? hint.group(1) : null, problem.toString());
  }
}
