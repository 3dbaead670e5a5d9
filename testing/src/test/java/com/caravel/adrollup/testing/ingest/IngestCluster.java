package com.caravel.adrollup.testing.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.cli.Main;
import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.cli.local.LocalCluster;
import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.client.ConnectionConfig;
import com.caravel.adrollup.client.report.ReportClient;
import com.caravel.adrollup.client.report.ReportField.Metric;
import com.caravel.adrollup.client.report.ReportRequest;
import com.caravel.adrollup.client.report.ReportResult;
import com.caravel.adrollup.client.report.ReportRow;
import com.caravel.adrollup.model.topology.NodeRole;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;

/** A local cluster of one site, driven through the command line and the Java client. */
public final class IngestCluster implements AutoCloseable {
  private final Path directory;

  public record CommandResult(int exitCode, String output) {}

  public IngestCluster(Path directory) {
    this.directory = directory;
  }

  /** Starts every node that is not running, and waits until all are ready. */
  public void startNodes() throws IOException {
    CommandResult result = runCommand("local", "up", "--sites", "us-east", "--tls", "--detach");
    assertThat(result.exitCode()).as(result.output()).isZero();
  }

  public void stopNodes(String... names) throws IOException, InterruptedException {
    new LocalCluster(directory).stopProcesses(List.of(names));
  }

  public CommandResult runCommand(String... arguments) throws IOException {
    Path logFile = directory.resolveSibling("command.log");
    int exitCode = startCommandProcess(logFile, arguments).onExit().join().exitValue();
    return new CommandResult(exitCode, Files.readString(logFile));
  }

  Process startCommandProcess(Path logFile, String... arguments) throws IOException {
    Stream<String> launcher =
        Stream.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx256m",
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName());
    return new ProcessBuilder(
            Stream.of(launcher, Stream.of(arguments), Stream.of("--data-dir", directory.toString()))
                .flatMap(words -> words)
                .toList())
        .redirectErrorStream(true)
        .redirectOutput(logFile.toFile())
        .start();
  }

  /** Returns a query of all events of advertiser 7 that have been acknowledged so far. */
  public static ReportRequest createRequest() {
    return new ReportRequest(Instant.parse("2020-01-01T00:00:00Z"), Instant.now().plusSeconds(60))
        .setAdvertiser(7)
        .setMinWatermark(Instant.now());
  }

  public ReportResult runQuery(ReportRequest request) throws IOException, InterruptedException {
    ClusterFile cluster = ClusterFile.read(directory);
    ConnectionConfig config =
        ConnectionConfig.of(
                cluster.getNodes(NodeRole.CENTRAL).stream()
                    .map(node -> URI.create(node.url()))
                    .toList(),
                cluster.tokens().admin())
            .withTrustFile(Path.of(cluster.caFile()));
    try (ApiClient client = new ApiClient(config, Duration.ofMinutes(1), Duration.ofMinutes(1))) {
      return new ReportClient(client).runQuery(request);
    }
  }

  public void assertTotals(long expectedClicks, long expectedCostMicros)
      throws IOException, InterruptedException {
    ReportRow totals = runQuery(createRequest()).rows().getFirst();
    assertThat(totals.getLong(Metric.CLICKS)).isEqualTo(expectedClicks);
    assertThat(totals.getLong(Metric.COST_MICROS)).isEqualTo(expectedCostMicros);
  }

  @Override
  public void close() throws IOException {
    runCommand("local", "down");
  }
}
