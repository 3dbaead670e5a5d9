package com.caravel.adrollup.cli.demo;

import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.cli.local.ClusterOptions;
import com.caravel.adrollup.cli.local.LocalCluster;
import com.caravel.adrollup.cli.query.ReportPrinter;
import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.client.ApiRequest;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.workload.Catalog;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code demo} command. */
@Command(
    name = "demo",
    description = "Starts a local cluster with generated history and live traffic.")
public final class DemoCommand implements Callable<Integer> {
  private static final long SEED = 1;

  @Spec private CommandSpec command;
  @Mixin private ClusterOptions clusterOptions;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      defaultValue = "adrollup-demo",
      description = "Directory of the cluster. Default: ${DEFAULT-VALUE}.")
  private Path dataDirectory;

  @Option(
      names = "--events",
      paramLabel = "N",
      defaultValue = "500000",
      description = "Events in the 35 days of history of a new cluster. Default: ${DEFAULT-VALUE}.")
  private long historyEventCount;

  @Option(
      names = "--rate",
      paramLabel = "N",
      defaultValue = "5",
      description = "Live events per second. Default: ${DEFAULT-VALUE}.")
  private double eventsPerSecond;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      defaultValue = "30d",
      description =
          "Time after which live traffic and the cluster stop. Default: ${DEFAULT-VALUE}.")
  private Duration duration;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (historyEventCount <= 0 || !(eventsPerSecond > 0)) {
      throw new ParameterException(
          command.commandLine(),
          "--events=%d and --rate=%s must be positive"
              .formatted(historyEventCount, eventsPerSecond));
    }
    LocalCluster cluster = new LocalCluster(dataDirectory);
    boolean isNewCluster = !cluster.getDirectory().isInitialized();
    clusterOptions.configureCluster(cluster);
    clusterOptions.startCluster(cluster, true);
    ClusterFile clusterFile = cluster.readClusterFile();
    Catalog catalog = new Catalog(SEED);
    try (DemoTraffic traffic = new DemoTraffic(catalog, clusterFile);
        ApiClient central =
            new ApiClient(
                clusterFile.createConnection(
                    node -> node.role() == NodeRole.CENTRAL, clusterFile.tokens().admin()),
                Duration.ofMinutes(1),
                Duration.ofMinutes(5))) {
      if (isNewCluster) {
        traffic.sendHistory(historyEventCount);
      }
      long advertiser = catalog.getAdvertiserId(0);
      PrintWriter output = command.commandLine().getOut();
      output.printf(
          "%n$ adrollup query --data-dir %s --advertiser %d --from now-7d --group-by day%n",
          dataDirectory, advertiser);
      ReportPrinter.printReport(
          central.sendRequest(createReportRequest(advertiser)).parseJson(), output);
      DemoCatalog.uploadNames(central, catalog);
      output.printf(
          "%nDashboard: %s/?advertiser=%d#token=%s%n%nLive traffic is running. Press Ctrl-C to stop.%n",
          clusterFile.getNodes(NodeRole.CENTRAL).getFirst().url(),
          advertiser,
          clusterFile.tokens().admin());
      traffic.sendLiveEvents(eventsPerSecond, duration);
    }
    return CommandLine.ExitCode.OK;
  }

  private static ApiRequest createReportRequest(long advertiser) {
    Instant now = Instant.now().truncatedTo(ChronoUnit.MILLIS);
    ObjectNode request =
        Json.MAPPER
            .createObjectNode()
            .put("advertiser", advertiser)
            .put("from", now.minus(Duration.ofDays(7)).toString())
            .put("to", now.toString())
            .put("min_watermark", now.toString());
    request.putArray("group_by").add("day");
    return ApiRequest.of("POST", "/v1/query").withJsonBody(request).asIdempotent();
  }
}
