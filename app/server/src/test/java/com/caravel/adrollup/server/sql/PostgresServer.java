package com.caravel.adrollup.server.sql;

import static com.caravel.adrollup.server.RequiredPrograms.assumeInstalled;

import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.schema.Schema;
import com.caravel.adrollup.server.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A real PostgreSQL on a free loopback port, whose answers are the expected ones. */
final class PostgresServer implements AutoCloseable {
  private static final Path INSTALLATIONS = Path.of("/usr/lib/postgresql");
  private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");

  private final Path programDirectory;
  private final Path dataDirectory;
  private final int port = TestCluster.findFreePorts(1).iterator().next();

  PostgresServer() throws Exception {
    assumeInstalled(Files.isDirectory(INSTALLATIONS), "PostgreSQL's server is not installed");
    try (Stream<Path> versions = Files.list(INSTALLATIONS)) {
      programDirectory =
          versions
              .map(version -> version.resolve("bin"))
              .filter(bin -> Files.exists(bin.resolve("initdb")))
              .max(Comparator.naturalOrder())
              .orElse(null);
    }
    assumeInstalled(programDirectory != null, "PostgreSQL's server is not installed");
    dataDirectory = Files.createTempDirectory("postgres");
    if (IS_ROOT) {
      Files.setOwner(
          dataDirectory,
          dataDirectory
              .getFileSystem()
              .getUserPrincipalLookupService()
              .lookupPrincipalByName("postgres"));
    }
    runProgram(
        "initdb",
        "--no-sync",
        "--auth=trust",
        "--username=analyst",
        "--encoding=UTF8",
        "--locale=C.UTF-8");
    runProgram(
        "pg_ctl",
        "start",
        "--log=" + dataDirectory.resolve("log"),
        "--options=-h 127.0.0.1 -k '' -c fsync=off -c jit=off -p " + port);
  }

  Connection connect(String... options) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:%d/postgres?%s".formatted(port, String.join("&", options)),
        "analyst",
        "");
  }

  /** Creates the table {@code events}, with those that a token of the euro advertisers sees. */
  void loadEvents(List<Event> events) throws SQLException {
    try (Connection connection = connect()) {
      SqlCluster.fetchLines(
          connection,
          """
          CREATE TABLE events (event_time timestamptz, event_id text, type text, advertiser bigint, advertiser_name text,
            campaign bigint, campaign_name text, creative bigint, publisher text, country text, device text, currency text,
            cost_micros bigint, revenue_micros bigint, impressions integer, clicks integer, conversions integer)
          """);
      try (PreparedStatement insert =
          connection.prepareStatement("INSERT INTO events VALUES (?" + ", ?".repeat(16) + ")")) {
        for (Event event :
            events.stream()
                .filter(listed -> SqlCluster.EURO_ADVERTISERS.contains(listed.advertiser()))
                .toList()) {
          int code = event.type().getCode();
          Object[] values = {
            Instant.ofEpochMilli(event.eventTimeMs()).atOffset(ZoneOffset.UTC),
            event.eventId(),
            Schema.BUILT_IN.getTypeName(event.type()),
            event.advertiser(),
            event.advertiser() == 7 ? "Tea" : null,
            event.campaign(),
            SqlCluster.findCampaignName(event),
            event.creative(),
            event.publisher(),
            event.country(),
            event.device(),
            "EUR",
            event.costMicros(),
            event.revenueMicros(),
            code == 0 ? 1 : 0,
            code == 1 ? 1 : 0,
            code == 2 ? 1 : 0
          };
          for (int index = 0; index < values.length; index++) {
            insert.setObject(index + 1, values[index]);
          }
          insert.addBatch();
        }
        insert.executeBatch();
      }
      SqlCluster.fetchLines(connection, "ANALYZE");
    }
  }

  @Override
  public void close() throws IOException {
    try {
      runProgram("pg_ctl", "stop", "--mode=immediate");
    } catch (Exception e) {
      throw new IOException(e);
    }
    try (Stream<Path> files = Files.walk(dataDirectory)) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    }
  }

  /** The server refuses to run as root. */
  private void runProgram(String name, String... arguments) throws Exception {
    List<String> command =
        new ArrayList<>(IS_ROOT ? List.of("runuser", "-u", "postgres", "--") : List.of());
    command.addAll(List.of(programDirectory.resolve(name).toString(), "--pgdata=" + dataDirectory));
    command.addAll(List.of(arguments));
    Programs.runCommand(Map.of(), command);
  }
}
