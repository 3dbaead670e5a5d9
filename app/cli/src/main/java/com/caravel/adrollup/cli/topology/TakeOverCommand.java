package com.caravel.adrollup.cli.topology;

import com.caravel.adrollup.backup.ClusterStorage;
import com.caravel.adrollup.backup.DocumentMigration;
import com.caravel.adrollup.backup.SplitReversal;
import com.caravel.adrollup.backup.Takeover;
import com.caravel.adrollup.cli.connection.DirectoryOption;
import com.caravel.adrollup.cli.connection.OperatorConnections;
import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.control.TopologyRules;
import com.caravel.adrollup.control.change.LatenessFence;
import com.caravel.adrollup.log.LogProtocol.ReportFence;
import com.caravel.adrollup.log.SiteLogStatus;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.model.settings.ManagedSettings;
import com.caravel.adrollup.model.settings.SettingChanges;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.ShardState;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.model.topology.TopologyBuilder;
import com.caravel.adrollup.server.Features;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.health.NodeStatus;
import com.caravel.adrollup.server.setup.ClusterDirectory;
import com.caravel.adrollup.server.sitelog.SiteLogFeature;
import com.caravel.adrollup.server.topology.TopologyFeature;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * {@code adrollup backup take-over}. It needs no central node, so it publishes through the sites.
 */
@Command(
    name = "take-over",
    description =
        "Replaces every shard of which no replica answers with nodes that you then restore.")
public final class TakeOverCommand implements Callable<Integer> {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_CONCURRENT_CALLS = 256;

  @Mixin private DirectoryOption directoryOption = new DirectoryOption();

  @Option(
      names = "--host",
      paramLabel = "HOST",
      description =
          "A new machine, as '[central:ZONE] HOST [HTTP_PORT RPC_PORT]'; one per lost node. Default: the same addresses.")
  private List<String> hosts = new ArrayList<>();

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "A cluster setting, such as the backup_url of a surviving copy of the bucket.")
  private Map<String, String> settings = new TreeMap<>();

  @Option(
      names = "--certificates",
      paramLabel = "DIR",
      description = ChangeOptions.CERTIFICATES_DESCRIPTION)
  private @Nullable Path certificateDirectory;

  @Option(
      names = "--undo-split",
      paramLabel = "SHARD",
      description = "A shard that was split after a mistaken takeover; it replaces its children.")
  private List<Integer> splitShardIds = new ArrayList<>();

  @Option(names = "--yes", description = "Confirms that the nodes which do not answer are lost.")
  private boolean confirmed;

  private final Clock clock;

  public TakeOverCommand() {
    this(Clock.systemUTC());
  }

  public TakeOverCommand(Clock clock) {
    this.clock = clock;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    new Settings(settings).validate(Features.getAllSettings());
    ManagedSettings.checkAbsent(settings.keySet());
    ClusterDirectory directory = directoryOption.getDirectory();
    Set<String> answeringNodes = synchronizeDirectory(directory);
    Topology current = directory.readTopology();
    var splitStorage =
        new ClusterStorage(current.withSettings(applySettings(directory, current, answeringNodes)));
    ClusterStorage storage =
        reinstateShards(directory, splitStorage, answeringNodes, new ReportFence(List.of(), 0));
    List<String> lostNodes = findLostNodes(storage, answeringNodes);
    Provisioner provisioner = Provisioner.create(directory, certificateDirectory);
    List<NodeSpec> replacements = createReplacements(storage.topology(), lostNodes, provisioner);
    DocumentMigration migration = DocumentMigration.planMigration(storage, System.out::println);
    if (!confirmed) {
      throw new IllegalArgumentException(
          "This replaces the nodes %s, and stops the backups of every other copy of the cluster; confirm it with --yes"
              .formatted(lostNodes));
    }
    long token = new SecureRandom().nextLong();
    migration.copyDocuments(token);
    retainSiteBatches(directory, splitStorage, storage.topology(), answeringNodes);
    Topology successor = Takeover.startLineage(storage, replacements, token);
    try {
      // Until the new lineage started, an unreachable child could write and report backups.
      // Such a report may still be in flight, so sites now ignore it until they have the lineage.
      retainSiteBatches(directory, splitStorage, successor, answeringNodes);
    } catch (IOException e) {
      throw new IOException(
          e.getMessage()
              + ". The topology is unchanged, but backups stop until a take-over succeeds",
          e);
    }
    Settings reinstated = successor.settings();
    for (String nodeName : lostNodes) {
      provisioner.configureNode(successor, successor.getNode(nodeName));
      reinstated = directory.reinstateCertificate(reinstated, nodeName);
    }
    if (!reinstated.equals(successor.settings())) {
      successor = successor.withSettings(reinstated);
    }
    directory.writeTopology(directory.signTopology(successor));
    publishTopology(directory);
    System.out.printf(
        "Started lineage %d. Install %s from %s, run 'adrollup backup restore' on one replica of each of their shards, and start them%n",
        new ClusterStorage(successor).getLineage(), lostNodes, directory.root().resolve("config"));
    return 0;
  }

  /** Applies each --undo-split to storage, or throws if that would lose a batch. */
  private ClusterStorage reinstateShards(
      ClusterDirectory directory,
      ClusterStorage storage,
      Set<String> answeringNodes,
      ReportFence fence)
      throws IOException {
    ClusterStorage result = storage;
    for (int shardId : splitShardIds) {
      result =
          new ClusterStorage(
              SplitReversal.reinstateShard(
                  result,
                  directory
                      .readFormerTopology(topology -> topology.findShard(shardId) != null)
                      .orElse(storage.topology()),
                  shardId,
                  answeringNodes,
                  SiteBatches.fetchStoredCoverage(directory, fence)));
    }
    return result;
  }

  /**
   * Stops the deletions that rely on the backups of the shards which successor lacks, and then
   * repeats the checks of {@link #reinstateShards}.
   */
  private void retainSiteBatches(
      ClusterDirectory directory,
      ClusterStorage storage,
      Topology successor,
      Set<String> answeringNodes)
      throws IOException {
    List<Integer> removedShardIds =
        storage.topology().shards().stream()
            .map(Shard::id)
            .filter(shardId -> successor.findShard(shardId) == null)
            .toList();
    var fence = new ReportFence(removedShardIds, new ClusterStorage(successor).getLineage());
    var _ = reinstateShards(directory, storage, answeringNodes, fence);
  }

  private Settings applySettings(
      ClusterDirectory directory, Topology current, Set<String> answeringNodes) {
    List<Long> wallTimesMs = new ArrayList<>(List.of(clock.millis()));
    List<Long> boundsMs = new ArrayList<>();

    if (settings.containsKey(CommonSettings.MAX_LATENESS.key())) {
      for (String nodeName : answeringNodes) {
        fetchJson(
                directory,
                current.getNode(nodeName),
                "/v1/status",
                json -> Json.convertMessage(json, NodeStatus.class))
            .ifPresent(
                status -> {
                  wallTimesMs.add(status.timeMs());

                  SiteLogStatus log =
                      status.findSection(SiteLogFeature.STATUS_SECTION, SiteLogStatus.class);
                  boundsMs.add(log == null ? 0 : log.watermarkBoundMs());
                });
      }
    }
    return SettingChanges.applyChanges(
        current.settings(), settings, LatenessFence.computeChangeTimeMs(wallTimesMs, boundsMs));
  }

  /** Stores the newest topology that any node has, and returns the nodes that answer. */
  private static Set<String> synchronizeDirectory(ClusterDirectory directory) throws IOException {
    Topology known = directory.readTopology();
    List<Optional<Topology>> answers =
        known.nodes().stream()
            .gather(
                Gatherers.mapConcurrent(
                    MAX_CONCURRENT_CALLS, node -> fetchTopology(directory, node)))
            .toList();
    Topology newest =
        answers.stream()
            .flatMap(Optional::stream)
            .max(Comparator.comparingLong(Topology::version))
            .orElseThrow(
                () ->
                    new IOException(
                        "No node answers, so this machine may be cut off; a takeover needs a site"));
    if (newest.version() > known.version()) {
      directory.verifyTopology(newest);
      directory.writeTopology(newest);
      return synchronizeDirectory(directory);
    }
    return IntStream.range(0, answers.size())
        .filter(index -> answers.get(index).isPresent())
        .mapToObj(index -> known.nodes().get(index).name())
        .collect(Collectors.toSet());
  }

  private static Optional<Topology> fetchTopology(ClusterDirectory directory, NodeSpec node) {
    return fetchJson(
        directory,
        node,
        TopologyFeature.TOPOLOGY_PATH,
        json -> Json.MAPPER.convertValue(json, Topology.class));
  }

  private static <T> Optional<T> fetchJson(
      ClusterDirectory directory, NodeSpec node, String path, Function<JsonNode, T> converter) {
    try (ApiClient client =
        new ApiClient(
            OperatorConnections.createConfig(directory, List.of(node), Scope.MONITOR),
            REQUEST_TIMEOUT,
            Duration.ZERO)) {
      return Optional.of(converter.apply(client.getJson(path)));
    } catch (IOException e) {
      System.out.printf("%s does not answer: %s%n", node.name(), e.getMessage());
      return Optional.empty();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("Interrupted while calling node=" + node.name(), e);
    }
  }

  private static List<String> findLostNodes(ClusterStorage storage, Set<String> answeringNodes)
      throws IOException {
    List<String> lostNodes = new ArrayList<>();
    for (Shard shard : storage.topology().shards()) {
      if (!Collections.disjoint(shard.replicas(), answeringNodes)) {
        continue;
      }
      if (shard.state() == ShardState.ACTIVE
          && storage.openBackups().findNewestManifest(shard) == null) {
        throw new IOException("backup_url has no backup of shard=" + shard.id());
      }
      lostNodes.addAll(shard.replicas());
    }
    // An intact cluster may take the storage back after a mistaken or interrupted takeover.
    if (lostNodes.isEmpty() && !storage.isSuperseded()) {
      throw new IOException(
          "A replica of every shard answers. Use 'adrollup topology replace' for single nodes, "
              + "and stop the nodes of a shard that has lost all its data");
    }
    return lostNodes;
  }

  private List<NodeSpec> createReplacements(
      Topology topology, List<String> lostNodes, Provisioner provisioner) throws IOException {
    if (!hosts.isEmpty() && hosts.size() != lostNodes.size()) {
      throw new IllegalArgumentException(
          "--host is given %d times, expected once for each of %s"
              .formatted(hosts.size(), lostNodes));
    }
    TopologyBuilder builder = new TopologyBuilder(topology);
    for (int index = 0; index < hosts.size(); index++) {
      builder.putNode(
          Provisioner.inheritZone(
              provisioner.createNode(lostNodes.get(index), NodeRole.CENTRAL, hosts.get(index)),
              topology.getNode(lostNodes.get(index))));
    }
    Topology layout = builder.build();
    TopologyRules.checkTopology(layout);
    return lostNodes.stream().map(layout::getNode).toList();
  }

  private static void publishTopology(ClusterDirectory directory) throws InterruptedException {
    for (String site : directory.readTopology().getSites()) {
      try {
        SiteCommand.installTopology(directory, site);
      } catch (IOException e) {
        System.out.printf(
            "%s will learn of the takeover from the new nodes: %s%n", site, e.getMessage());
      }
    }
  }
}
