package com.caravel.adrollup.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.replica.Replica;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.setup.ClusterInitializer;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
    assumeTrue(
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
