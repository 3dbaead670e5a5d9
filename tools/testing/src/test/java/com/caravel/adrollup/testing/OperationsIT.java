package com.caravel.adrollup.testing;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.backup.BackupRepository;
import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.cli.local.LocalCluster;
import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.client.ApiException;
import com.caravel.adrollup.client.ApiRequest;
import com.caravel.adrollup.client.ConnectionConfig;
import com.caravel.adrollup.server.backup.NodeRestore;
import com.caravel.adrollup.server.config.NodeConfig;
import com.caravel.adrollup.server.setup.ClusterDirectory;
import com.caravel.adrollup.testing.ingest.IngestCluster;
import com.caravel.adrollup.testing.topology.CheckedLoad;
import com.caravel.adrollup.transport.system.Poller;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Gatherers;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Runs an operator's procedures on real processes, over TLS. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class OperationsIT {
  private static final String NDJSON = "application/x-ndjson";

  private Path directory;
  private IngestCluster cluster;

  @BeforeAll
  void startCluster(@TempDir Path temporaryDirectory) throws IOException {
    directory = temporaryDirectory.resolve("cluster");
    cluster = new IngestCluster(directory);
    cluster.startNodes();
  }

  @AfterAll
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void rollingRestartUnderLoadKeepsReportsExact() throws Exception {
    CheckedLoad load = new CheckedLoad(cluster, directory);
    load.start("us-east-1", "us-east-2", "us-east-3");
    try {
      runCommand("certificate renew", 0);
      for (String prefix : List.of("us-east-", "central-")) {
        for (int number = 1; number <= 3; number++) {
          runCommand("status --wait 3m --safe-to-stop " + prefix + number, 0);
          cluster.stopNodes(prefix + number);
          if (number == 1) {
            assertThat(runCommand("status --safe-to-stop " + prefix + 2, 1))
                .contains(prefix + "1 does not answer");
          }
          new LocalCluster(directory).startNodes(List.of(prefix + number));
        }
      }
      runCommand("certificate revoke-previous us-east-1", 0);
      assertThat(runCommand("status --check --wait 3m", 0)).contains("6 of 6 nodes are ready");
    } finally {
      load.stopAndVerify();
    }
  }

  @Test
  void cutOffSiteIsExplainedAndCanBeOperatedDirectly() throws Exception {
    String token = runCommand("token create --scope ingest", 0).strip();
    runCommand("topology set max_outage=3s", 0);
    runCommand("local link cut us-east", 0);
    try {
      waitUntil(() -> sendEvent(token).equals("503 max_outage_exceeded"));
      waitUntil(() -> runCommand("status --check", 1).contains("Reports are partial"));
      assertThat(runCommand("status", 0))
          .contains(
              "us-east-2 is running, but a central node cannot reach it",
              "us-east-1 refuses writes: max_outage_exceeded");
      runCommand("site extend-outage us-east 1h", 0);
      runCommand("token revoke " + token, 0);
      assertThat(sendEvent(token)).isEqualTo("200");
      runCommand("site push-topology us-east", 0);
      assertThat(sendEvent(token)).isEqualTo("401 token_revoked");
      assertThat(runCommand("token rotate-key", 1)).contains("Some nodes lack the new key");
    } finally {
      runCommand("local link heal us-east", 0);
      runCommand("topology set max_outage=24h", 0);
    }
    runCommand("status --check --wait 3m", 0);

    String previousToken = readIngestToken();
    runCommand("token rotate-key", 0);
    assertThat(sendEvent(previousToken)).isEqualTo("200");
    runCommand("token retire-keys", 0);
    assertThat(sendEvent(previousToken)).isEqualTo("401 token_invalid");
    assertThat(sendEvent(readIngestToken())).isEqualTo("200");
  }

  @Test
  void takeoverRestoresEveryEventAndReclaimsTheStorage(@TempDir Path storage) throws Exception {
    String query =
        "query --advertiser 8 --from now-1d --metrics clicks --format csv --min-watermark now";
    runCommand("topology set backup_interval=4s backup_url=" + storage, 0);
    try {
      assertThat(sendEvent(readIngestToken())).isEqualTo("200");
      long clickCount = parseCount(runCommand(query, 0));
      runCommand("backup create", 0);
      assertThat(runCommand("backup take-over --yes", 1))
          .contains("A replica of every shard answers");
      cluster.stopNodes("central-1", "central-2", "central-3");
      assertThat(sendEvent(readIngestToken())).isEqualTo("200");

      assertThat(runCommand("backup take-over --yes", 0)).contains("Started lineage 1");
      BackupRepository repository = BackupRepository.open(storage.toString());
      NodeRestore.restoreNode(
          NodeConfig.read(new ClusterDirectory(directory).getNodeConfigFile("central-2")),
          repository,
          null);
      cluster.startNodes();
      assertThat(parseCount(runCommand(query, 0))).isEqualTo(clickCount + 1);
      runCommand("backup create", 0);
      runCommand("backup reclaim --yes", 0);
      assertThat(repository.listBackups()).isNotEmpty().allMatch(id -> id.lineage() == 1);
    } finally {
      cluster.startNodes();
      runCommand("topology set backup_url=", 0);
    }
  }

  @Test
  void nodeWithASmallHeapRefusesExcessiveRequests() throws Exception {
    cluster.stopNodes("us-east-1");
    List<String> command = new ArrayList<>(CommandRunner.LAUNCHER);
    command.replaceAll(option -> option.startsWith("-Xmx") ? "-Xmx128m" : option);
    command.addAll(
        List.of(
            "node",
            "--config",
            new ClusterDirectory(directory).getNodeConfigFile("us-east-1").toString()));
    Process node =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolveSibling("node.log").toFile())
            .start();
    try {
      runCommand("status --check --wait 3m", 0);
      byte[] oversized = new byte[40 << 20];
      Arrays.fill(oversized, (byte) '\n');
      ByteArrayOutputStream compressed = new ByteArrayOutputStream();
      try (OutputStream output = new GZIPOutputStream(compressed)) {
        for (int index = 0; index < 5; index++) {
          output.write(oversized);
        }
      }
      ApiRequest request = ApiRequest.of("POST", "/v1/events").withBody(NDJSON, oversized);
      ApiRequest chunked =
          new ApiRequest(
              "POST",
              request.path(),
              request.headers(),
              HttpRequest.BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(oversized)),
              false);
      String token = readIngestToken();
      assertThat(sendRequest(token, request)).startsWith("413");
      assertThat(
              sendRequest(
                  token,
                  request
                      .withBody(NDJSON, compressed.toByteArray())
                      .withHeader("Content-Encoding", "gzip")))
          .startsWith("413");
      assertThat(
              sendRequest(
                  token,
                  request.withBody(
                      "application/json", "[".repeat(5 << 20).getBytes(StandardCharsets.UTF_8))))
          .startsWith("400");
      assertThat(
              Collections.nCopies(8, chunked).stream()
                  .gather(Gatherers.mapConcurrent(8, copy -> sendRequest(token, copy))))
          .allMatch(outcome -> outcome.matches("413 .*|429 ingest_overloaded"));
      assertThat(sendEvent(token)).isEqualTo("200");
    } finally {
      node.destroyForcibly().waitFor();
      cluster.startNodes();
    }
  }

  private static long parseCount(String output) {
    return Long.parseLong(
        output.lines().filter(line -> line.matches("\\d+")).findFirst().orElseThrow());
  }

  private String readIngestToken() throws IOException {
    return ClusterFile.read(directory).tokens().ingest();
  }

  private String runCommand(String command, int expectedExitCode) throws IOException {
    CommandRunner.CommandResult result = cluster.getCommands().runCommand(command.split(" ", -1));
    assertThat(result.exitCode()).as(result.output()).isEqualTo(expectedExitCode);
    return result.output();
  }

  private String sendEvent(String token) {
    String body =
        "event_id,event_time,type,advertiser\ne,%d,click,8\n".formatted(System.currentTimeMillis());
    return sendRequest(
        token,
        ApiRequest.of("POST", "/v1/events")
            .withBody("text/csv", body.getBytes(StandardCharsets.UTF_8)));
  }

  /** Returns the status and error code with which us-east-1 answers. */
  private String sendRequest(String token, ApiRequest request) {
    ClusterDirectory files = new ClusterDirectory(directory);
    List<URI> urls = List.of(URI.create(files.readTopology().getNode("us-east-1").url()));
    try (ApiClient client =
        new ApiClient(new ConnectionConfig(urls, () -> token, files.getCaFile()))) {
      return String.valueOf(client.sendRequest(request).getStatus());
    } catch (ApiException e) {
      return e.getStatus() + " " + e.getCode();
    } catch (IOException | InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  private static void waitUntil(Callable<Boolean> condition) throws Exception {
    new Poller(Duration.ofSeconds(120), Duration.ofSeconds(1))
        .waitUntil("the condition holds", condition::call);
  }
}
