package com.caravel.adrollup.testing.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.client.AdEvent;
import com.caravel.adrollup.client.report.ReportField.Dimension;
import com.caravel.adrollup.client.report.ReportField.Metric;
import com.caravel.adrollup.client.report.ReportField.TimeGrain;
import com.caravel.adrollup.client.report.ReportFilter;
import com.caravel.adrollup.client.report.ReportRequest;
import com.caravel.adrollup.client.report.ReportResult;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.testing.CommandRunner;
import com.caravel.adrollup.testing.CommandRunner.CommandResult;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class LoadCommandIT {
  @TempDir private static Path directory;
  private static IngestCluster cluster;

  /** Every test runs with one site node down. */
  @BeforeAll
  static void startCluster() throws Exception {
    cluster = new IngestCluster(directory.resolve("cluster"));
    cluster.startNodes();
    cluster.assertTotals(0, 0);
    cluster.stopNodes("us-east-1");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void haproxyVerifiesNodesAndForwardsTheClientAddress() throws Exception {
    new RecipeChecks(directory, cluster).assertProxyWorks(RecipeHost::startHaproxy, 21);
  }

  @Test
  void nginxVerifiesNodesAndForwardsTheClientAddress() throws Exception {
    new RecipeChecks(directory, cluster)
        .assertProxyWorks(host -> host.startNginx("proxy/nginx.conf"), 22);
  }

  @Test
  void shipperDeliversEachSignedPixelOnce() throws Exception {
    new RecipeChecks(directory, cluster).assertPixelsCountOnce(23);
  }

  @Test
  void loadsItsOwnExportAndListsTheChange() throws Exception {
    CommandRunner commands = cluster.getCommands();
    String cursor =
        Json.MAPPER.readTree(commands.runSuccessfully("changes")).get("cursor").asText();
    Path input =
        Files.writeString(
            directory.resolve("one.csv"),
            "event_id,event_time,type,advertiser,os\n007,2025-05-05T05:05:05.005Z,click,24,é\n");
    commands.runSuccessfully("load", input.toString());
    String export = directory.resolve("export.parquet").toString();
    commands.runSuccessfully(
        "raw",
        "events",
        "--advertiser=24",
        "--from=2025-01-01",
        "--min-watermark=now",
        "--output",
        export);

    assertThat(commands.runSuccessfully("load", "--dry-run", export)).contains("0 new", "1 equal");
    assertThat(commands.runSuccessfully("changes", "--cursor", cursor))
        .contains("{\"advertiser\":24,\"hour\":\"2025-05-05T05:00:00Z\"}");
  }

  @Test
  void loadsADirectoryTwiceAndCountsEachEventOnce() throws Exception {
    Path inputDirectory = writeInputs();
    Path rejectedFile = inputDirectory.resolve("rejected.ndjson");

    for (int run = 0; run < 2; run++) {
      CommandResult result =
          cluster
              .getCommands()
              .runCommand(
                  "load",
                  inputDirectory.toString(),
                  "--map",
                  "when=event_time",
                  "--default",
                  "type=click",
                  "--time-zone",
                  "Asia/Kolkata",
                  "--rejected-file",
                  rejectedFile.toString());
      assertThat(result.output()).contains("3 events saved, 2 rejected");
      assertThat(result.exitCode()).isEqualTo(1);
      assertThat(Files.readAllLines(rejectedFile))
          .satisfiesExactlyInAnyOrder(
              line -> assertThat(line).contains("\"line\":3", "scientific_notation", "b;2026"),
              line -> assertThat(line).contains("\"line\":4", "event_in_future"));
      cluster.assertTotals(3, 111);
    }
    assertTypedQuery(cluster);
    Path csvFile = inputDirectory.resolve("a.csv");
    assertThat(
            cluster
                .getCommands()
                .runCommand(
                    "load",
                    csvFile.toString(),
                    "--map",
                    "when=event_time",
                    "--default",
                    "type=click",
                    "--time-zone",
                    "UTC",
                    "--token",
                    "wrong")
                .output())
        .contains("HTTP 401", "incomplete");
    assertThat(
            cluster
                .getCommands()
                .runCommand(
                    "load", inputDirectory.toString(), "--rejected-file", csvFile.toString())
                .exitCode())
        .isEqualTo(1);
    assertThat(csvFile).content().startsWith("Event Id");
  }

  private Path writeInputs() throws IOException {
    Path inputDirectory = Files.createDirectories(directory.resolve("input"));
    Files.writeString(
        inputDirectory.resolve("a.csv"),
        """
        Event Id;When;Advertiser;Country;Cost Micros
        a;2026-03-01 00:10;7;IN;1
        b;2026-03-01 00:10;1.2E+17;IN;1
        c;2999-03-01 00:10;7;IN;1
        d;2026-03-02 00:10;7;IN;10
        """);
    try (OutputStream output =
        new GZIPOutputStream(
            Files.newOutputStream(
                Files.createDirectory(inputDirectory.resolve("nested")).resolve("b.ndjson.gz")))) {
      output.write(
          new AdEvent("e", System.currentTimeMillis(), AdEvent.Type.CLICK, 7)
              .setCostMicros(100)
              .toJson()
              .getBytes(UTF_8));
    }
    return inputDirectory;
  }

  private static void assertTypedQuery(IngestCluster cluster) throws Exception {
    ReportResult report =
        cluster.runQuery(
            IngestCluster.createRequest()
                .setTimeZone(ZoneId.of("Asia/Kolkata"))
                .setGroupBy(TimeGrain.DAY, Dimension.COUNTRY)
                .setMetrics(Metric.CLICKS, Metric.COST_MICROS)
                .addFilter(
                    ReportFilter.anyOf(
                        ReportFilter.startsWith(Dimension.COUNTRY, "I"),
                        ReportFilter.not(ReportFilter.in(Dimension.CAMPAIGN, 0))))
                .addHaving(Metric.CLICKS, ReportRequest.Comparison.GTE, BigDecimal.ONE)
                .addOrderBy(Metric.COST_MICROS, ReportRequest.Direction.DESC)
                .setLimit(1)
                .useRawSource());
    assertThat(report.rows())
        .extracting(row -> row.getTime(TimeGrain.DAY))
        .containsExactly(OffsetDateTime.parse("2026-03-02T00:00+05:30"));
    assertThat(report.isTruncated()).isTrue();
  }
}
