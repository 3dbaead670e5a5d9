package com.caravel.adrollup.testing.ingest;

import static org.assertj.core.api.Assertions.assertThat;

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
import com.caravel.adrollup.testing.CommandRunner;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** A local cluster of one site, driven through the command line and the Java client. */
public final class IngestCluster implements AutoCloseable {
  private final Path directory;
  private final CommandRunner commands;

  public IngestCluster(Path directory) {
    this.directory = directory;
    commands = new CommandRunner(directory);
  }

  /** Starts every node that is not running, and waits until all are ready. */
  public void startNodes() throws IOException {
    commands.runSuccessfully(
        "local",
        "up",
        "--sites",
        "us-east",
        "--tls",
        "--set",
        "http_trusted_proxies=127.0.0.1",
        "--detach");
  }

  public void stopNodes(String... names) throws IOException, InterruptedException {
    new LocalCluster(directory).stopProcesses(List.of(names));
  }

  public Path getDirectory() {
    return directory;
  }

  public CommandRunner getCommands() {
    return commands;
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
    commands.close();
  }
}
