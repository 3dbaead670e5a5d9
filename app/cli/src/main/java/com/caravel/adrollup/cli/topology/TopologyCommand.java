package com.caravel.adrollup.cli.topology;

import com.caravel.adrollup.control.change.AddGroup;
import com.caravel.adrollup.control.change.CancelSplit;
import com.caravel.adrollup.control.change.DeclareGroupLost;
import com.caravel.adrollup.control.change.DeclareIntervalLost;
import com.caravel.adrollup.control.change.DeclareRangesLost;
import com.caravel.adrollup.control.change.RaiseFeatureLevel;
import com.caravel.adrollup.control.change.RetireGroup;
import com.caravel.adrollup.control.change.SetZones;
import com.caravel.adrollup.control.change.SplitShard;
import com.caravel.adrollup.control.change.TopologyChange;
import com.caravel.adrollup.control.change.UpdateSettings;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.model.settings.BackupUrlHistory;
import com.caravel.adrollup.model.settings.FeatureLevel;
import com.caravel.adrollup.model.settings.ManagedSettings;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.RetiredGroup;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.server.Features;
import com.caravel.adrollup.store.archive.ArchiveSettings;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code adrollup topology}. */
@Command(
    name = "topology",
    description = {
      "Shows and changes a running cluster's nodes, shards, sites and settings.",
      "Every change can be interrupted; the same command continues it."
    },
    subcommands = {ShowCommand.class, ReplaceCommand.class, GrowShardsCommand.class})
public final class TopologyCommand {
  private static final String HOST_DESCRIPTION =
      "A new machine, as '[central:ZONE] HOST [HTTP_PORT RPC_PORT]'; once per node. Not for a local cluster.";
  private static final String REASON_DESCRIPTION =
      "The explanation that every later answer shows, to advertisers too.";
  private static final String DESTROYED_DESCRIPTION =
      "A node whose disk will never run again, so that the command does not wait for it; one per group at most.";
  private static final Pattern RANGE = Pattern.compile("(.+):(\\d{1,18})-(\\d{1,18})");

  @Command(
      name = "split-shard",
      description = "Splits a shard into two on six new nodes, and removes its three nodes.")
  void splitShard(
      @Mixin ChangeOptions options,
      @Parameters(paramLabel = "SHARD", description = "The shard's id.") int shardId,
      @Option(names = "--host", paramLabel = "HOST", description = HOST_DESCRIPTION)
          @Nullable List<String> hosts)
      throws IOException, InterruptedException {
    ChangeExecutor executor = options.createExecutor();
    Topology topology = CancelledSplits.recordShardIds(executor);
    Shard parent = topology.findShard(shardId);
    List<NodeSpec> nodes =
        parent == null
            ? List.of()
            : executor.createNodes(
                topology,
                Topology.CENTRAL_SITE,
                NodeRole.CENTRAL,
                SplitShard.NEW_REPLICA_COUNT,
                topology.getChildren(parent).stream()
                    .flatMap(child -> child.replicas().stream())
                    .toList(),
                Objects.requireNonNullElse(hosts, List.of()));
    if (parent != null && hosts == null && topology.getChildren(parent).isEmpty()) {
      nodes = copyZones(topology, parent, nodes);
    }
    executor.executeChange(new SplitShard(shardId, nodes), nodes);
  }

  @Command(
      name = "cancel-split",
      description = "Removes the children of a shard, unless they already answer queries.")
  void cancelSplit(
      @Mixin ChangeOptions options,
      @Parameters(paramLabel = "SHARD", description = "The parent shard's id.") int shardId)
      throws IOException, InterruptedException {
    options.createExecutor().executeChange(new CancelSplit(shardId));
  }

  @Command(name = "add-group", description = "Adds a group of three nodes to a site.")
  void addGroup(
      @Mixin ChangeOptions options,
      @Parameters(paramLabel = "SITE", description = "The site's name.") String site,
      @Parameters(paramLabel = "GROUP", description = "The new group's name.") String groupName,
      @Option(names = "--host", paramLabel = "HOST", description = HOST_DESCRIPTION)
          @Nullable List<String> hosts)
      throws IOException, InterruptedException {
    ChangeExecutor executor = options.createExecutor();
    Topology topology = executor.observeCluster().topology();
    var _ = listGroupsOfSite(topology, site);
    executeAddition(executor, topology, site, groupName, hosts);
  }

  @Command(name = "add-site", description = "Adds a site with one group of three nodes.")
  void addSite(
      @Mixin ChangeOptions options,
      @Parameters(paramLabel = "SITE", description = "The new site's name.") String site,
      @Option(names = "--host", paramLabel = "HOST", description = HOST_DESCRIPTION)
          @Nullable List<String> hosts)
      throws IOException, InterruptedException {
    if (site.equals(Topology.CENTRAL_SITE)) {
      throw new IllegalArgumentException("SITE=central is reserved for the central nodes");
    }
    ChangeExecutor executor = options.createExecutor();
    executeAddition(executor, executor.observeCluster().topology(), site, site, hosts);
  }

  @Command(
      name = "retire-group",
      description = "Stops a group's writes, waits until its log is in the shards, and removes it.")
  void retireGroup(
      @Mixin ChangeOptions options,
      @Parameters(paramLabel = "GROUP", description = "The group's name.") String groupName,
      @Option(names = "--destroyed", paramLabel = "NODE", description = DESTROYED_DESCRIPTION)
          @Nullable List<String> destroyedNodes)
      throws IOException, InterruptedException {
    retireGroups(options, _ -> List.of(groupName), destroyedNodes);
  }

  @Command(name = "retire-site", description = "Retires every group of a site.")
  void retireSite(
      @Mixin ChangeOptions options,
      @Parameters(paramLabel = "SITE", description = "The site's name.") String site,
      @Option(names = "--destroyed", paramLabel = "NODE", description = DESTROYED_DESCRIPTION)
          @Nullable List<String> destroyedNodes)
      throws IOException, InterruptedException {
    retireGroups(options, topology -> listGroupsOfSite(topology, site), destroyedNodes);
  }

  @Command(
      name = "recover-group",
      description =
          "Counts the events that the running nodes of a retired or lost group still hold.")
  void recoverGroup(
      @Mixin ChangeOptions options,
      @Parameters(paramLabel = "GROUP", description = "The group's name.") String groupName)
      throws IOException, InterruptedException {
    GroupRecovery.recoverGroup(options.createExecutor(), groupName);
  }

  @Command(name = "recover-site", description = "Recovers every retired or lost group of a site.")
  void recoverSite(
      @Mixin ChangeOptions options,
      @Parameters(paramLabel = "SITE", description = "The site's name.") String site)
      throws IOException, InterruptedException {
    ChangeExecutor executor = options.createExecutor();
    for (String groupName : listGroupsOfSite(executor.observeCluster().topology(), site)) {
      GroupRecovery.recoverGroup(executor, groupName);
    }
  }

  @Command(
      name = "declare-interval-lost",
      description =
          "Keeps a group that lost two or three disks, giving up the events that only they held.")
  void declareIntervalLost(
      @Mixin ChangeOptions options,
      @Parameters(paramLabel = "GROUP", description = "The group's name.") String groupName,
      @Option(
              names = "--reason",
              required = true,
              paramLabel = "TEXT",
              description = REASON_DESCRIPTION)
          String reason)
      throws IOException, InterruptedException {
    options.createExecutor().executeChange(new DeclareIntervalLost(groupName, reason));
  }

  @Command(
      name = "declare-range-lost",
      description =
          "Lets a group's watermark pass batches that a shard lacks and no site node stores.")
  void declareRangeLost(
      @Mixin ChangeOptions options,
      @Parameters(paramLabel = "GROUP", description = "The group's name.") String groupName,
      @Option(
              names = "--range",
              paramLabel = "STREAM:START-END",
              description =
                  "Only the offsets [START, END) of STREAM, even if a site node stores them.")
          @Nullable List<String> ranges,
      @Option(
              names = "--reason",
              required = true,
              paramLabel = "TEXT",
              description = REASON_DESCRIPTION)
          String reason)
      throws IOException, InterruptedException {
    Coverage selected =
        ranges == null
            ? Coverage.EMPTY
            : ranges.stream()
                .map(range -> parseRange(groupName, range))
                .reduce(Coverage.EMPTY, Coverage::union);
    options.createExecutor().executeChange(new DeclareRangesLost(groupName, selected, reason));
  }

  @Command(
      name = "declare-group-lost",
      description = "Removes a destroyed group for good, giving up its unmirrored events.")
  void declareGroupLost(
      @Mixin ChangeOptions options,
      @Parameters(paramLabel = "GROUP", description = "The group's name.") String groupName,
      @Option(
              names = "--reason",
              required = true,
              paramLabel = "TEXT",
              description = REASON_DESCRIPTION)
          String reason)
      throws IOException, InterruptedException {
    options.createExecutor().executeChange(new DeclareGroupLost(groupName, reason));
  }

  @Command(name = "declare-site-lost", description = "Declares every group of a site lost.")
  void declareSiteLost(
      @Mixin ChangeOptions options,
      @Parameters(paramLabel = "SITE", description = "The site's name.") String site,
      @Option(
              names = "--reason",
              required = true,
              paramLabel = "TEXT",
              description = REASON_DESCRIPTION)
          String reason)
      throws IOException, InterruptedException {
    changeGroupsOfSite(options, site, groupName -> new DeclareGroupLost(groupName, reason));
  }

  @Command(name = "set", description = "Changes cluster settings on every node.")
  void changeSettings(
      @Mixin ChangeOptions options,
      @Parameters(paramLabel = "KEY=VALUE", arity = "1..*", description = "A cluster setting.")
          Map<String, String> changes)
      throws IOException, InterruptedException {
    new Settings(changes).validate(Features.getAllSettings());
    ManagedSettings.checkAbsent(changes.keySet());
    ChangeExecutor executor = options.createExecutor();
    var change = new UpdateSettings(settings -> BackupUrlHistory.applyChanges(settings, changes));
    String archiveUrl = changes.get(ArchiveSettings.URL.key());
    if (archiveUrl == null) {
      executor.executeChange(change);
    } else {
      new ArchiveRelocation(executor, archiveUrl).executeChange(change);
    }
  }

  @Command(
      name = "set-zones",
      description = "Records the zones in which central nodes already run.")
  void setZones(
      @Mixin ChangeOptions options,
      @Parameters(
              paramLabel = "NODE=ZONE",
              arity = "1..*",
              description = "A central node and its zone.")
          Map<String, String> zonesByNode)
      throws IOException, InterruptedException {
    options.createExecutor().executeChange(new SetZones(zonesByNode));
  }

  @Command(
      name = "raise-feature-level",
      description =
          "Ends an upgrade: lets the nodes use this release's formats. It cannot be undone.")
  void raiseFeatureLevel(@Mixin ChangeOptions options) throws IOException, InterruptedException {
    ChangeExecutor executor = options.createExecutor();
    executor.executeChange(
        new RaiseFeatureLevel(
            FeatureLevel.LATEST, new ControlClient(executor.getDirectory()).fetchBuilds()));
  }

  /** Gives the children's nodes in a local cluster the zones of the replicas of parent. */
  private static List<NodeSpec> copyZones(Topology topology, Shard parent, List<NodeSpec> nodes) {
    List<String> replicas = parent.replicas();
    return IntStream.range(0, nodes.size())
        .mapToObj(
            index ->
                nodes
                    .get(index)
                    .withZone(topology.getNode(replicas.get(index % replicas.size())).zone()))
        .toList();
  }

  private static void executeAddition(
      ChangeExecutor executor,
      Topology topology,
      String site,
      String groupName,
      @Nullable List<String> hosts)
      throws IOException, InterruptedException {
    SiteGroup group = topology.findGroup(groupName);
    List<NodeSpec> nodes =
        executor.createNodes(
            topology,
            site,
            NodeRole.SITE,
            Topology.REPLICATION_FACTOR,
            group == null ? List.of() : group.nodes(),
            Objects.requireNonNullElse(hosts, List.of()));
    executor.executeChange(new AddGroup(site, groupName, nodes), nodes);
  }

  private static void retireGroups(
      ChangeOptions options,
      Function<Topology, List<String>> groupSelector,
      @Nullable List<String> destroyedNodes)
      throws IOException, InterruptedException {
    ChangeExecutor executor = options.createExecutor();
    Topology topology = executor.observeCluster().topology();
    List<String> groupNames = groupSelector.apply(topology);
    Map<String, String> destroyedByGroup = new HashMap<>();
    for (String nodeName : Objects.requireNonNullElse(destroyedNodes, List.<String>of())) {
      String groupName = topology.getCurrentOrRetiredGroupOfNode(nodeName).name();
      if (!groupNames.contains(groupName)) {
        throw new IllegalArgumentException(
            "--destroyed=%s is not a node of the groups %s".formatted(nodeName, groupNames));
      } else if (destroyedByGroup.put(groupName, nodeName) != null) {
        throw new IllegalArgumentException(
            "--destroyed names two nodes of group=%s, which can lose events; use declare-group-lost"
                .formatted(groupName));
      }
    }
    for (String groupName : groupNames) {
      executor.executeChange(new RetireGroup(groupName, destroyedByGroup.get(groupName)));
    }
  }

  private static void changeGroupsOfSite(
      ChangeOptions options, String site, Function<String, TopologyChange> changeByGroup)
      throws IOException, InterruptedException {
    ChangeExecutor executor = options.createExecutor();
    for (String groupName : listGroupsOfSite(executor.observeCluster().topology(), site)) {
      executor.executeChange(changeByGroup.apply(groupName));
    }
  }

  /** Returns the current and retired groups of site, or throws if there are none. */
  private static List<String> listGroupsOfSite(Topology topology, String site) {
    List<String> groupNames =
        Stream.concat(
                topology.retiredGroups().stream()
                    .filter(group -> group.site().equals(site))
                    .map(RetiredGroup::name),
                topology.groups().stream()
                    .filter(group -> group.site().equals(site))
                    .map(SiteGroup::name))
            .toList();
    if (groupNames.isEmpty()) {
      throw new IllegalArgumentException(
          "Unknown SITE=%s; the sites are %s".formatted(site, topology.getSites()));
    }
    return groupNames;
  }

  private static Coverage parseRange(String groupName, String text) {
    Matcher matcher = RANGE.matcher(text);
    Coverage range =
        matcher.matches()
            ? Coverage.of(
                StreamId.parse(matcher.group(1)),
                Long.parseLong(matcher.group(2)),
                Long.parseLong(matcher.group(3)))
            : Coverage.EMPTY;
    if (range.filterByGroup(groupName).isEmpty()) {
      throw new IllegalArgumentException(
          "--range=%s is not a non-empty STREAM:START-END of group=%s".formatted(text, groupName));
    }
    return range;
  }
}
