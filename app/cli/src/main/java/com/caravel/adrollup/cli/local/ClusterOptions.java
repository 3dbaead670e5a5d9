package com.caravel.adrollup.cli.local;

import com.caravel.adrollup.model.topology.Topology;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options that describe a local cluster, shared by {@code local up} and {@code demo}. */
public final class ClusterOptions {
  private static final int MAX_SHARD_COUNT = 64;

  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Option(
      names = "--sites",
      split = ",",
      paramLabel = "SITE",
      description =
          "Site names. Default: us-east, us-west, eu-west, eu-central, ap-south, ap-northeast.")
  private @Nullable List<String> sites;

  @Option(
      names = "--zones",
      split = ",",
      paramLabel = "ZONE",
      description = "Three zone names. Each shard gets one replica in each. Default: no zones.")
  private @Nullable List<String> zones;

  @Option(names = "--shards", paramLabel = "N", description = "Number of shards. Default: 1.")
  private @Nullable Integer shardCount;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "A cluster setting, such as max_lag=30s. Repeatable.")
  private Map<String, String> settings = new TreeMap<>();

  @Option(names = "--tls", description = "Serve clients over HTTPS.")
  private boolean tls;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "5m",
      description = "Time allowed for all nodes to become ready. Default: ${DEFAULT-VALUE}.")
  private Duration timeout;

  /** Creates or updates the configuration of cluster. */
  public void configureCluster(LocalCluster cluster) throws IOException {
    checkOption(
        shardCount == null || (shardCount >= 1 && shardCount <= MAX_SHARD_COUNT),
        "--shards=%s is not between 1 and %d".formatted(shardCount, MAX_SHARD_COUNT));
    checkOption(
        sites == null
            || (!sites.isEmpty()
                && new HashSet<>(sites).size() == sites.size()
                && !sites.contains(Topology.CENTRAL_SITE)),
        "--sites=%s must be distinct names other than 'central'".formatted(sites));
    checkOption(
        zones == null
            || (zones.size() == Topology.REPLICATION_FACTOR
                && new HashSet<>(zones).size() == zones.size()
                && !zones.contains("")),
        "--zones=%s must be %d distinct names".formatted(zones, Topology.REPLICATION_FACTOR));
    if (!cluster.getDirectory().isInitialized()) {
      cluster
          .openConfiguration()
          .initializeCluster(
              Objects.requireNonNullElse(sites, LocalCluster.DEFAULT_SITES),
              Objects.requireNonNullElse(zones, List.of()),
              Objects.requireNonNullElse(shardCount, 1),
              settings,
              tls);
      return;
    }
    Topology topology = cluster.getDirectory().readTopology();
    checkOption(
        sites == null || new HashSet<>(sites).equals(new HashSet<>(topology.getSites())),
        "--sites=%s differs from the existing cluster's %s; change them with 'adrollup topology'"
            .formatted(sites, topology.getSites()));
    checkOption(
        zones == null || new HashSet<>(zones).equals(new HashSet<>(topology.getZones())),
        "--zones=%s differs from the existing cluster's %s; change them with 'adrollup topology'"
            .formatted(zones, topology.getZones()));
    checkOption(
        shardCount == null || shardCount == topology.shards().size(),
        "--shards=%s differs from the existing cluster's %d; change it with 'adrollup topology'"
            .formatted(shardCount, topology.shards().size()));
    checkOption(
        !tls || topology.nodes().getFirst().url().startsWith("https"),
        "The existing cluster was created without --tls");
    cluster.openConfiguration().updateSettings(settings);
  }

  /**
   * Starts the configured cluster and waits until it is ready.
   *
   * @param stopOnExit whether the nodes stop when this process ends
   */
  public void startCluster(LocalCluster cluster, boolean stopOnExit)
      throws IOException, InterruptedException {
    if (stopOnExit) {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> stopCluster(cluster)));
    }
    Instant startTime = Instant.now();
    int nodeCount = cluster.getDirectory().readTopology().nodes().size();
    System.err.printf("Starting %d nodes in %s%n", nodeCount, cluster.getDirectory().root());
    cluster.startAll();
    cluster.waitUntilReady(timeout);
    System.err.printf(
        "%d nodes are ready after %d s. URLs and tokens: %s%n",
        nodeCount,
        Duration.between(startTime, Instant.now()).toSeconds(),
        cluster.getDirectory().root().resolve(ClusterFile.FILE_NAME));
  }

  private static void stopCluster(LocalCluster cluster) {
    try {
      cluster.stopAll();
    } catch (IOException | InterruptedException e) {
      System.err.println("Cannot stop the cluster; run 'adrollup local down': " + e);
    }
  }

  private void checkOption(boolean valid, String message) {
    if (!valid) {
      throw new ParameterException(command.commandLine(), message);
    }
  }
}
