package com.caravel.adrollup.testing;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.cli.Main;
import com.caravel.adrollup.cli.billing.StatementCommand;
import com.caravel.adrollup.cli.correct.CorrectCommand;
import com.caravel.adrollup.cli.load.LoadCommand;
import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.server.config.NodeConfig;
import com.caravel.adrollup.server.setup.ClusterDirectory;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs {@code correct} and {@code load} in this process against real nodes. Each test has its own
 * advertiser. Those that raise the raw floor have an order.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class CorrectionIT {
  private static final String HEADER = "event_id,event_time,type,advertiser";
  private static final String TIME = "2026-03-01T10:00:00.250Z";

  @TempDir private static Path root;
  private static CommandRunner cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = new CommandRunner(root.resolve("cluster"));
    // Late events stay until void-late runs. OpenVoidTest covers the cluster's own passes.
    cluster.runSuccessfully(
        "local", "up", "--sites", "us-east", "--set", "open_void_interval=24h", "--detach");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void loadReportsLostRowsAndReplacesThem() throws Exception {
    String columns = HEADER + ",cost_micros";
    assertThat(
            runCommand(
                0,
                "load "
                    + writeFile(columns, "a,%s,click,1,10", "b,%s,click,1,20", "c,%s,click,1,30")))
        .doesNotContain("warning");
    String repaired = writeFile(columns, "a,%s,click,1,10", "b,%s,click,1,25", "c,%s,click,1,30");
    assertThat(runCommand(0, "load " + repaired))
        .contains(":3: cost_micros is 25, but stored as 20", "1 rows lost");
    runCommand(0, "correct void-file " + writeFile(HEADER, "c,%s,click,1"));

    assertThat(runCommand(0, "load --replace " + repaired))
        .contains("0 new, 1 equal, 2 differing, 0 rejected", "stay void: 1", "1 events saved");
    assertThat(runCommand(0, "load --replace " + repaired))
        .contains("2 equal", "stay void: 1", "0 events saved");

    String newRow = "d,%s,click,1,40";
    String overwritingRow = "b,%s,click,1,26";
    assertThat(runCommand(1, "load --replace " + writeFile(columns, "a,%s,click,1,11", newRow)))
        .contains("Nothing was saved, because 1 rows are new");
    assertThat(runCommand(1, "load --replace " + writeFile(columns, overwritingRow)))
        .contains("1 would overwrite a correction");
    assertThat(
            runCommand(
                1,
                "load --replace --proceed "
                    + writeFile(columns, "a,%s,click,1,11", "a,%s,click,1,12")))
        .contains("line 3 differs from an earlier row");
    String mixed =
        writeFile(
            columns, "a,%s,click,1,10", newRow, overwritingRow, "e,2099-01-01T00:00:00Z,click,1,1");
    assertThat(runCommand(1, "load --dry-run " + mixed))
        .contains("1 new, 1 equal, 1 differing, 1 rejected");
    assertThat(runCommand(1, "load --replace --proceed " + mixed)).contains("2 events saved");
    assertThat(runCommand(1, "load --dry-run " + mixed)).contains("0 new, 3 equal, 0 differing");
  }

  @Test
  void voidFileReadsLikeLoadAndKeepsRowsThatAreNotMarkedVoid() throws Exception {
    String events = writeFile(HEADER, "a,%s,click,2", "b,%s,click,2", "c,%s,click,2");
    runCommand(0, "load " + events);
    Path partition = Files.createDirectories(root.resolve("flags/advertiser=2"));
    Files.move(
        Path.of(
            writeFile(
                "id,event_time,type,void,score",
                "a,%s,click,true,9",
                "b,%s,click,false,1",
                "c,%s,click,,1")),
        partition.resolve("part.csv"));

    assertThat(
            runCommand(
                0,
                "correct void-file --map id=event_id --ignore-fields score --reason ticket-41 "
                    + partition.getParent()))
        .contains("void is not true: 2", "Events changed: 1");

    assertThat(readAuditLogs()).contains("\"reasons\":[\"ticket-41\"]");
    assertThat(runCommand(0, "load --dry-run " + events))
        .contains("2 equal", ":2: void is false, but stored as true");
  }

  @Test
  void voidFileFindsAVendorsIdsWithinARange() throws Exception {
    runCommand(
        0,
        "load "
            + writeFile(
                HEADER + ",cost_micros",
                "x,%s,impression,3,1",
                "x,%s,click,3,20",
                "y,%s,click,3,300",
                "z,%s,click,3,4000",
                "x,2026-03-02T00:00:00Z,click,3,50000",
                "y,%s,click,4,600000"));
    String command = "correct void-file --from 2026-03-01 --to 2026-03-02 ";
    String ids = writeFile("event_id", "x", "y", "unknown");

    assertThat(runCommand(1, "correct void-file " + ids)).contains("Nothing was changed", "--from");
    assertThat(runCommand(1, command + ids)).contains("Nothing was changed", "advertisers 3 and 4");
    assertThat(
            runCommand(0, command + "--dry-run --type click --columns event_id " + writeFile("x")))
        .contains("-20", "would change: 1");
    assertThat(runCommand(1, command + "--advertiser 3 " + ids))
        .contains("-321", "Events changed: 3", "event_id=\"unknown\"");
  }

  @Test
  void voidRepeatsKeepsTheFirstSavedEvent() throws Exception {
    String columns = HEADER + ",cost_micros";
    runCommand(
        0,
        "load "
            + writeFile(columns, "order,2026-03-05T00:00:00Z,conversion,5,1", "c,%s,click,5,20"));
    runCommand(
        0,
        "load "
            + writeFile(
                columns, "order,%s,conversion,5,300", "c,2026-03-01T10:00:00Z,click,5,4000"));
    String period = " --advertiser 5 --from 2026-03-01 --to 2026-04-01";

    assertThat(runCommand(1, "statement create" + period))
        .contains("advertiser=5 events=2 cost_micros=4300");
    assertThat(runCommand(0, "correct void-repeats" + period)).contains("Events changed: 2");
    assertThat(createStatement(period)).contains(",0,1,1,21,0");
  }

  @Test
  void voidFileKeepsItsRangeAcrossMidnight() throws Exception {
    runCommand(
        0,
        "load "
            + writeFile(
                HEADER,
                "a,%s,click,41",
                "z,%s,click,41",
                "a,2026-03-02T10:00:00Z,click,41",
                "z,2026-03-02T10:00:00Z,click,41"));
    // A listing takes 10,000 ids, so a and z are in different ones.
    String unknownIds =
        IntStream.range(0, 10_000).mapToObj(index -> "m" + index).collect(Collectors.joining("\n"));

    assertThat(
            runAcrossMidnight(
                1,
                "correct void-file --advertiser 41 " + writeFile("event_id", "a", unknownIds, "z")))
        .contains("Events changed: 2");
    assertThat(runCommand(0, "correct void --advertiser 41 --from 2026-03-02 --to 2026-03-03"))
        .contains("Events changed: 2");
  }

  @Test
  void voidRepeatsKeepsItsRangeAcrossMidnight() throws Exception {
    runCommand(
        0,
        "load " + writeFile(HEADER, "a,%s,conversion,42", "b,2026-03-02T10:00:00Z,conversion,42"));
    runCommand(
        0,
        "load "
            + writeFile(
                HEADER,
                "a,2026-03-01T11:00:00Z,conversion,42",
                "b,2026-03-02T11:00:00Z,conversion,42"));

    assertThat(runAcrossMidnight(0, "correct void-repeats --advertiser 42"))
        .contains("Events changed: 1");
    assertThat(
            runCommand(0, "correct void-repeats --advertiser 42 --from 2026-03-02 --to 2026-03-03"))
        .contains("Events changed: 1");
  }

  @Test
  void noStatementBillsAnEventThatArrivesAfterTheVoidOfAnOpenRange() throws Exception {
    String columns = HEADER + ",publisher,cost_micros";
    runCommand(
        0,
        "load "
            + writeFile(columns, "a,%s,click,6,fraud.example,1", "b,%s,click,6,news.example,20"));
    assertThat(runCommand(0, "correct void --from 2026-03-01 --filter publisher=fraud.example"))
        .contains("still open", "Events changed: 1");
    assertThat(readAuditLogs()).containsPattern("/automatic.*\"found\":true");
    assertThat(
            runCommand(
                0,
                "correct void --from 2026-03-01 --to 2026-04-01 --filter publisher=other.example"))
        .doesNotContain("still open");
    runCommand(0, "load " + writeFile(columns, "late,%s,click,6,fraud.example,300"));
    String period = " --advertiser 6 --from 2026-03-01 --to 2026-04-01";

    assertThat(runCommand(1, "statement create" + period))
        .contains("advertiser=6 has 1 events", "void-late");
    String output = runCommand(0, "correct void-late");
    assertThat(output).contains("-300", "Events changed: 1").doesNotContain("other.example");
    assertThat(createStatement(period)).contains(",0,1,0,20,0");

    runCommand(0, "correct void-late --cancel " + output.replaceFirst("(?s).*?id=(\\w+).*", "$1"));
    assertThat(runCommand(0, "correct void-late")).doesNotContain("fraud.example");
  }

  @Test
  void concurrentCorrectionsOfDifferentFieldsBothTakeEffect() throws Exception {
    String columns = HEADER + ",cost_micros,revenue_micros";
    runCommand(0, "load " + writeFile(columns, "a,%s,click,8,1,2", "b,%s,click,8,1,2"));

    runWithConcurrentLoad(
        0,
        "correct reprice " + writeFile(HEADER + ",cost_micros", "a,%s,click,8,300"),
        writeFile(columns + ",revision", "a,%s,click,8,1,700,1"));
    // The void wins revision 1, so it displaces a correction that has already reported success.
    runWithConcurrentLoad(
        0,
        "correct void-file " + writeFile(HEADER, "b,%s,click,8"),
        writeFile(columns + ",revision", "b,%s,click,8,1,700,1"));

    assertStored(
        columns + ",revision,void", "a,%s,click,8,300,700,2,false", "b,%s,click,8,1,700,2,true");
  }

  @Test
  void voidTakesEffectAfterTwoConcurrentCorrections() throws Exception {
    String columns = HEADER + ",cost_micros,revision";
    runCommand(0, "load " + writeFile(columns, "a,%s,click,9,1,0"));

    assertThat(
            runWithConcurrentLoad(
                0,
                "correct void --advertiser 9 --from 2026-03-01 --to 2026-03-02",
                writeFile(columns, "a,%s,click,9,20,1", "a,%s,click,9,300,2")))
        .contains("-300");

    assertStored(columns + ",void", "a,%s,click,9,300,3,true");
  }

  @Test
  void correctionFailsIfAConcurrentOneSetsTheSameField() throws Exception {
    String columns = HEADER + ",cost_micros";
    runCommand(0, "load " + writeFile(columns, "a,%s,click,10,1", "b,%s,click,10,1"));

    assertThat(
            runWithConcurrentLoad(
                1,
                "correct reprice " + writeFile(columns, "a,%s,click,10,300"),
                writeFile(columns + ",revision", "a,%s,click,10,20,1")))
        .contains("did not take effect", "event_id=\"a\"")
        .doesNotContain("299");
    assertThat(
            runWithConcurrentLoad(
                1,
                "load --replace --proceed "
                    + writeFile(columns, "b,%s,click,10,300", "new,%s,click,10,300"),
                writeFile(columns + ",revision", "b,%s,click,10,20,1", "new,%s,click,10,20,0")))
        .contains("did not take effect", "event_id=\"b\"", "event_id=\"new\"");

    assertStored(columns, "a,%s,click,10,20", "b,%s,click,10,20", "new,%s,click,10,20");
  }

  @Test
  void delayedCorrectionDoesNotRestoreAPriceThatWasSetBack() throws Exception {
    String columns = HEADER + ",cost_micros,revenue_micros,revision";
    runCommand(0, "load " + writeFile(columns, "a,%s,click,15,100,10,0"));

    runWithConcurrentLoad(
        0,
        "correct reprice " + writeFile(HEADER + ",revenue_micros", "a,%s,click,15,50"),
        writeFile(columns, "a,%s,click,15,900,10,1", "a,%s,click,15,100,10,2"));

    assertStored(columns, "a,%s,click,15,100,50,3");
  }

  @ParameterizedTest
  @CsvSource({"correct reprice,16", "load --replace,17"})
  void correctionFailsIfAConcurrentOneChangesAFieldThatItSetsToTheStoredValue(
      String command, int advertiser) throws Exception {
    String columns = HEADER + ",cost_micros,revenue_micros";
    String key = "a,%s,click," + advertiser;
    runCommand(0, "load " + writeFile(columns, key + ",100,10"));

    assertThat(
            runWithConcurrentLoad(
                1,
                command + " " + writeFile(columns, key + ",100,50"),
                writeFile(columns + ",revision", key + ",900,10,1")))
        .contains("did not take effect");

    assertStored(columns, key + ",900,10");
  }

  @ParameterizedTest
  @CsvSource({"correct reprice,21", "load --replace,22"})
  void priceThatEqualsAnUnmergedWinnerIsSavedAgain(String command, int advertiser)
      throws Exception {
    String columns = HEADER + ",cost_micros,revenue_micros";
    String key = "a,%s,click," + advertiser;
    for (String values : List.of(",100,10,0", ",100,50,1", ",900,10,1")) {
      runCommand(0, "load " + writeFile(columns + ",revision", key + values));
    }

    runCommand(0, command + " " + writeFile(columns, key + ",100,50"));

    assertThat(runCommand(0, "load " + writeFile(columns + ",revision", key + ",900,50,2")))
        .contains("1 rows lost");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "23 | 'include_void': true, 'event_id': null",
        "24 | 'filters': [{'dimension': 'currency', 'op': 'in', 'values': ['']}]"
      })
  void voidTakesEveryRequestThatItsDryRunTakes(int advertiser, String fields) throws Exception {
    runCommand(0, "load " + writeFile(HEADER, "a,%s,click," + advertiser));
    String request =
        "{'advertiser': %d, 'from': '2026-03-01', 'to': '2026-03-02', %s}"
            .formatted(advertiser, fields);
    String command = "correct void --request " + writeFile(request.replace('\'', '"'));

    assertThat(runCommand(0, command + " --dry-run")).contains("would change: 1");
    assertThat(runCommand(0, command)).contains("Events changed: 1");
  }

  @ParameterizedTest
  @CsvSource({"csv,25", "table,26"})
  void statementNamesAdvertisersThatItBillsWithoutACatalogEntry(String format, int advertiser)
      throws Exception {
    runCommand(0, "load " + writeFile(HEADER, "a,%s,click," + advertiser));

    assertThat(
            runCommand(
                0,
                "statement create --from 2026-03-01 --to 2026-04-01 --format %s --advertiser %d"
                    .formatted(format, advertiser)))
        .contains("billed in UTC without a currency: " + advertiser);
  }

  @Test
  void repriceSkipsACorrectEventWhoseOnlyBodyIsARevision() throws Exception {
    runCommand(0, "load " + writeFile(HEADER + ",cost_micros,revision", "a,%s,click,27,100,1"));

    assertThat(
            runCommand(
                0, "correct reprice " + writeFile(HEADER + ",cost_micros", "a,%s,click,27,100")))
        .contains("Events changed: 0");
  }

  @Test
  void voidSelectsSeveralAdvertisers() throws Exception {
    String columns = HEADER + ",revision,void";
    runCommand(0, "load " + writeFile(HEADER, "a,%s,click,18", "a,%s,click,19", "a,%s,click,20"));

    String output = runCommand(0, "correct void --advertiser 18,19 --from 2026-03-01");
    runCommand(0, "load " + writeFile(HEADER, "late,%s,click,19", "late,%s,click,20"));
    runCommand(0, "correct void-late");
    runCommand(0, "correct void-late --cancel " + output.replaceFirst("(?s).*?id=(\\w+).*", "$1"));

    assertStored(
        columns,
        "a,%s,click,18,1,true",
        "a,%s,click,19,1,true",
        "a,%s,click,20,0,false",
        "late,%s,click,19,1,true",
        "late,%s,click,20,0,false");
  }

  @Test
  void loadReportsRowsThatLoseToACorrection() throws Exception {
    String columns = HEADER + ",cost_micros";
    String original = writeFile(columns, "a,%s,click,11,100");
    runCommand(0, "load " + original);
    runCommand(0, "load --replace " + writeFile(columns, "a,%s,click,11,900"));

    assertThat(runCommand(0, "load " + original))
        .contains(":2: cost_micros is 100, but stored as 900", "1 rows lost");
  }

  @Test
  @Order(2)
  void expiryWaitsForOpenVoidsAndVoidLateContinuesAfterAForcedOne() throws Exception {
    String columns = HEADER + ",publisher,cost_micros";
    // No rollup has both dimensions.
    String output =
        runCommand(
            0,
            "correct void --advertiser 14 --from 2020-06-01 --filter publisher=late --filter os=x");
    runCommand(
        0,
        "load "
            + writeFile(
                columns + ",os",
                "a,2020-06-10T00:00:00Z,click,14,news,20,x",
                "b,2020-06-10T00:00:00Z,click,14,late,300,x"));

    assertThat(cluster.runCommand("retention", "expire", "--raw-before", "2020-07-01", "--yes"))
        .matches(result -> result.exitCode() == 1 && result.output().contains("void-late"));
    runCommand(0, "correct void-late");
    cluster.runSuccessfully("retention", "expire", "--raw-before", "2020-07-01", "--yes");
    assertThat(createStatement(" --advertiser 14 --from 2020-06-01 --to 2020-07-01"))
        .contains(",0,1,0,20,0");

    runCommand(
        0,
        "load "
            + writeFile(
                columns + ",os",
                "c,2020-07-10T00:00:00Z,click,14,late,4000,x",
                "d,2020-08-10T00:00:00Z,click,14,late,50000,x"));
    cluster.runSuccessfully(
        "retention", "expire", "--raw-before", "2020-08-01", "--yes", "--discard-unbilled");
    String period = " --advertiser 14 --from 2020-07-01 --to 2020-09-01";
    assertThat(runCommand(0, "correct void-late")).contains("-50000", "--skip-expired");
    assertThat(runCommand(1, "statement create" + period)).contains("--skip-expired");
    runCommand(0, "correct void-late --skip-expired");
    assertThat(createStatement(period)).contains(",0,1,0,4000,0");
    runCommand(0, "correct void-late --cancel " + output.replaceFirst("(?s).*?id=(\\w+).*", "$1"));
  }

  @Test
  @Order(1)
  void replaceSavesTheOtherRowsIfSomeArePurgedOrExpired() throws Exception {
    String columns = HEADER + ",cost_micros";
    runCommand(0, "load " + writeFile(columns, "a,%s,click,12,1"));
    cluster.runSuccessfully("retention", "purge", "13", "--yes", "--discard-unbilled");
    cluster.runSuccessfully("retention", "expire", "--raw-before", "2020-01-01", "--yes");

    assertThat(
            runCommand(
                1,
                "load --replace --proceed "
                    + writeFile(
                        columns,
                        "purged,%s,click,13,1",
                        "expired,2019-01-01T00:00:00Z,click,12,1",
                        "a,%s,click,12,20")))
        .contains("1 events saved", "advertiser_purged=1", "event_expired=1");

    assertStored(columns, "a,%s,click,12,20");
  }

  @Test
  void timeoutNamesTheCutOffSite() throws Exception {
    cluster.runSuccessfully("local", "link", "cut", "us-east");
    try {
      assertThat(
              runCommand(1, "correct void --advertiser 7 --from 2026-03-01 --dry-run --timeout 5s"))
          .contains("Timed out", "us-east");
    } finally {
      cluster.runSuccessfully("local", "link", "heal", "us-east");
    }
    runCommand(0, "correct void --advertiser 7 --from 2026-03-01 --dry-run");
  }

  private static void assertStored(String columns, String... rows) throws IOException {
    assertThat(runCommand(0, "load --dry-run " + writeFile(columns, String.join("\n", rows))))
        .contains("0 new, %d equal, 0 differing".formatted(rows.length));
  }

  /** Loads concurrentFile after commandLine has read the events, and before it saves any. */
  private static String runWithConcurrentLoad(
      int expectedExitCode, String commandLine, String concurrentFile) throws IOException {
    String siteUrl =
        ClusterFile.read(root.resolve("cluster")).getNodes(NodeRole.SITE).getFirst().url();
    AtomicBoolean isLoaded = new AtomicBoolean();
    HttpServer proxy =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    proxy.createContext(
        "/",
        exchange -> {
          if (exchange.getRequestMethod().equals("POST") && !isLoaded.getAndSet(true)) {
            runCommand(0, "load " + concurrentFile);
          }
          forwardRequest(
              exchange,
              siteUrl,
              exchange.getRequestBody().readAllBytes(),
              UnaryOperator.identity());
        });
    proxy.start();
    try {
      return runCommand(
          expectedExitCode,
          commandLine + " --site-url http://127.0.0.1:" + proxy.getAddress().getPort());
    } finally {
      proxy.stop(0);
    }
  }

  /**
   * Runs commandLine for today, through a proxy at which that is 1 March in the first such request
   * and 2 March afterwards. The proxy marks the first listing of repeats as truncated.
   */
  private static String runAcrossMidnight(int expectedExitCode, String commandLine)
      throws Exception {
    String centralUrl =
        ClusterFile.read(root.resolve("cluster")).getNodes(NodeRole.CENTRAL).getFirst().url();
    String siteUrl =
        ClusterFile.read(root.resolve("cluster")).getNodes(NodeRole.SITE).getFirst().url();
    AtomicBoolean isAfterMidnight = new AtomicBoolean();
    AtomicBoolean hasListedRepeats = new AtomicBoolean();
    HttpServer proxy =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    proxy.createContext(
        "/",
        exchange -> {
          String body =
              new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
          if (body.contains("today")) {
            LocalDate today = LocalDate.of(2026, 3, isAfterMidnight.getAndSet(true) ? 2 : 1);
            body =
                body.replace("today+1d", today.plusDays(1).toString())
                    .replace("today", today.toString());
          }
          boolean isTruncated =
              exchange.getRequestURI().getPath().equals("/v1/repeats")
                  && !hasListedRepeats.getAndSet(true);
          forwardRequest(
              exchange,
              centralUrl,
              body.getBytes(StandardCharsets.UTF_8),
              response ->
                  isTruncated
                      ? response.replace("\"truncated\":false", "\"truncated\":true")
                      : response);
        });
    proxy.start();
    try {
      return runCommand(
          expectedExitCode,
          "%s --from today --to today+1d --url http://127.0.0.1:%d --site-url %s"
              .formatted(commandLine, proxy.getAddress().getPort(), siteUrl));
    } finally {
      proxy.stop(0);
    }
  }

  private static void forwardRequest(
      HttpExchange exchange, String baseUrl, byte[] body, UnaryOperator<String> responseMapper)
      throws IOException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(baseUrl + exchange.getRequestURI()))
            .method(exchange.getRequestMethod(), HttpRequest.BodyPublishers.ofByteArray(body));
    for (String name : List.of("Authorization", "Content-Type", "Content-Encoding")) {
      exchange
          .getRequestHeaders()
          .getOrDefault(name, List.of())
          .forEach(value -> request.header(name, value));
    }
    try (exchange;
        HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      HttpResponse<String> response =
          client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
      exchange.sendResponseHeaders(response.statusCode(), 0);
      exchange
          .getResponseBody()
          .write(responseMapper.apply(response.body()).getBytes(StandardCharsets.UTF_8));
    }
  }

  private static String createStatement(String options) throws Exception {
    return cluster.runSuccessfully(("statement create --format csv" + options).split(" ", -1));
  }

  /** Returns the standard output and standard error of commandLine, which is split at spaces. */
  private static String runCommand(int expectedExitCode, String commandLine) {
    String[] words = (commandLine + " --data-dir " + root.resolve("cluster")).split(" ", -1);
    Object command =
        switch (words[0]) {
          case "load" -> new LoadCommand();
          case "correct" -> new CorrectCommand();
          default -> new StatementCommand();
        };
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output);
    int exitCode =
        Main.createCommandLine(command)
            .setOut(writer)
            .setErr(writer)
            .execute(Arrays.copyOfRange(words, 1, words.length));
    assertThat(exitCode).as("%s: %s", commandLine, output).isEqualTo(expectedExitCode);

    return output.toString();
  }

  /** Writes lines, in which %s stands for {@link #TIME}, to a new CSV file. */
  private static String writeFile(String... lines) throws IOException {
    return Files.writeString(
            Files.createTempFile(root, "rows", ".csv"),
            String.join("\n", lines).replace("%s", TIME) + "\n")
        .toString();
  }

  private static String readAuditLogs() throws IOException {
    ClusterDirectory directory = new ClusterDirectory(root.resolve("cluster"));
    StringBuilder entries = new StringBuilder();
    for (NodeSpec node : directory.readTopology().nodes()) {
      entries.append(
          Files.readString(
              Path.of(NodeConfig.read(directory.getNodeConfigFile(node.name())).auditLogFile())));
    }
    return entries.toString();
  }
}
