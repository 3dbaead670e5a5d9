package com.caravel.adrollup.server;

import static com.caravel.adrollup.server.RequiredPrograms.assumeInstalled;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.replica.Replica;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.logging.RequestObserver;
import com.caravel.adrollup.server.setup.ClusterInitializer;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

/** Checks the alert rules, dashboard and runbook against each other and against running nodes. */
class MonitoringTest {
  private static final Path PROJECT_DIRECTORY =
      Path.of(Files.exists(Path.of("deploy")) ? "." : "../..");
  private static final Path MONITORING_DIRECTORY = PROJECT_DIRECTORY.resolve("deploy/monitoring");

  @Test
  void nodesExportEveryMetricThatRulesAndDashboardUse(
      @TempDir Path root, @TempDir Path backupDirectory) throws Exception {
    StringBuilder metrics = new StringBuilder();
    try (TestCluster cluster = new TestCluster(root, "http")) {
      new ClusterInitializer(cluster.getDirectory())
          .updateSettings(
              Map.of("backup_url", backupDirectory.toString(), "reconcile_interval", "1s"));
      cluster.startAllNodes();
      String token = cluster.createToken(Scope.MONITOR);
      assertThat(
              cluster.sendRequest(cluster.createRequest("east-1", "/metrics", null)).statusCode())
          .isEqualTo(401);
      assertRefusalsAreReported(cluster, token);
      Replica replica = cluster.getContext("central-1").getComponent(Replica.class);
      long startMs = System.currentTimeMillis();
      TestCluster.waitUntil(
          () ->
              replica.getStatus().groups().stream()
                  .anyMatch(
                      group -> group.watermarkMs() != null && group.watermarkMs() > startMs + 500));
      TestCluster.waitUntil(
          () ->
              cluster
                  .sendRequest(cluster.createRequest("central-1", "/metrics", token))
                  .body()
                  .contains("adrollup_reconciliation_last_success"));
      for (String nodeName : List.of("central-1", "central-2", "central-3", "east-1")) {
        metrics.append(
            cluster.sendRequest(cluster.createRequest(nodeName, "/metrics", token)).body());
      }
    }
    List<String> usedNames =
        findMatches(
            "\\b((adrollup|jvm|process)_\\w+)",
            readFile("alerts.yaml") + readFile("grafana-dashboard.json"));
    assertThat(usedNames)
        .contains("adrollup_stored_events")
        .isSubsetOf(findMatches("(?m)^(\\w+)", metrics.toString()));
  }

  @Test
  void eachAlertHasARunbookEntryAndATest() throws IOException {
    assertThat(findMatches("alert: (\\w+)", readFile("alerts.yaml")))
        .isNotEmpty()
        .isEqualTo(
            findMatches(
                "(?m)^## (\\w+)$", Files.readString(PROJECT_DIRECTORY.resolve("docs/runbook.md"))))
        .isEqualTo(findMatches("alertname: (\\w+)", readFile("alerts-test.yaml")));
  }

  @Test
  void promtoolAcceptsTheRulesAndDashboardQueries(@TempDir Path directory) throws Exception {
    assumeInstalled(
        new ProcessBuilder("sh", "-c", "command -v promtool").start().waitFor() == 0,
        "promtool is not installed");
    runPromtool("check", "config", "--syntax-only", "prometheus.yaml");
    runPromtool("test", "rules", "alerts-test.yaml");
    List<String> queries =
        Json.MAPPER.readTree(readFile("grafana-dashboard.json")).findValuesAsText("expr");
    List<Map<String, String>> rules =
        queries.stream()
            .map(
                query ->
                    Map.of(
                        "record",
                        "panel" + queries.indexOf(query),
                        "expr",
                        query.replace("$__rate_interval", "1m")))
            .toList();
    Path rulesFile =
        Files.write(
            directory.resolve("panels.yaml"),
            Json.toBytes(Map.of("groups", List.of(Map.of("name", "panels", "rules", rules)))));
    runPromtool("check", "rules", "alerts.yaml", rulesFile.toString());
  }

  private static void assertRefusalsAreReported(TestCluster cluster, String monitorToken)
      throws Exception {
    Queue<String> warnings = new ConcurrentLinkedQueue<>();
    AppenderBase<ILoggingEvent> appender =
        new AppenderBase<>() {
          @Override
          protected void append(ILoggingEvent event) {
            if (event.getLevel().equals(Level.WARN)) {
              warnings.add(event.getKeyValuePairs().toString());
            }
          }
        };
    appender.start();
    Logger logger = (Logger) LoggerFactory.getLogger(RequestObserver.class);
    logger.addAppender(appender);
    try {
      for (String token : List.of("wrong", "wrong", cluster.createToken(Scope.INGEST))) {
        cluster.sendRequest(
            cluster
                .createRequest("east-1", "/v1/events", token)
                .header("Content-Type", "text/csv")
                .POST(
                    BodyPublishers.ofString(
                        "event_id,event_time,type,advertiser\na,2020-01-01T00:00:00Z,click,7\n")));
      }
      TestCluster.waitUntil(() -> warnings.toString().contains("{event_too_late=1}"));
    } finally {
      logger.detachAppender(appender);
    }
    assertThat(warnings).filteredOn(line -> line.contains("token_invalid")).hasSize(1);
    assertThat(
            cluster.sendRequest(cluster.createRequest("east-1", "/metrics", monitorToken)).body())
        .contains(
            "adrollup_ingest_rejected_events_total{code=\"event_too_late\"} 1",
            "adrollup_http_last_error_timestamp_seconds{code=\"token_invalid\"");
  }

  private static void runPromtool(String... arguments) throws Exception {
    Process process =
        new ProcessBuilder(Stream.concat(Stream.of("promtool"), Stream.of(arguments)).toList())
            .directory(MONITORING_DIRECTORY.toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  private static String readFile(String name) throws IOException {
    return Files.readString(MONITORING_DIRECTORY.resolve(name));
  }

  private static List<String> findMatches(String regex, String text) {
    return Pattern.compile(regex)
        .matcher(text)
        .results()
        .map(match -> match.group(1))
        .distinct()
        .toList();
  }
}
