package com.caravel.adrollup.cli.topology;

import com.caravel.adrollup.control.change.GrowShards;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.server.setup.HostList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code adrollup topology grow-shards}. */
@Command(
    name = "grow-shards",
    description = "Splits the widest shards, many at a time, until the cluster has COUNT.")
final class GrowShardsCommand implements Callable<Integer> {
  @Mixin private ChangeOptions options = new ChangeOptions();

  @Parameters(paramLabel = "COUNT", description = "The number of shards afterwards.")
  private int shardCount;

  @Option(
      names = "--hosts",
      paramLabel = "FILE",
      description =
          "A hosts file with the central machines to use. Present ones in it are reused once their shard is split. Not for a local cluster.")
  private @Nullable Path hostsFile;

  @Option(
      names = "--max-splits",
      paramLabel = "N",
      description = "The limit on the splits in progress. Default: as many as the hosts allow.")
  private int maxSplitCount = Integer.MAX_VALUE;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ChangeExecutor executor = options.createExecutor();
    Topology topology = CancelledSplits.recordShardIds(executor);
    executor.executeSplits(
        new GrowShards(shardCount, listMachines(executor, topology), maxSplitCount));
    return 0;
  }

  private List<NodeSpec> listMachines(ChangeExecutor executor, Topology topology)
      throws IOException {
    boolean isLocal = executor.getProvisioner() instanceof LocalProvisioner;
    if (hostsFile != null && isLocal) {
      throw new IllegalArgumentException(
          "--hosts=%s does not apply to a local cluster".formatted(hostsFile));
    } else if (hostsFile != null) {
      return HostList.parse(Files.readAllLines(hostsFile)).getNodes().stream()
          .filter(node -> node.role() == NodeRole.CENTRAL)
          .toList();
    }
    List<NodeSpec> machines = new ArrayList<>();
    int splitCount = new GrowShards(shardCount, List.of(), 1).countRemainingSplits(topology);
    for (int index = 0; index < splitCount; index++) {
      if (!isLocal) {
        throw new IllegalArgumentException(
            "COUNT=%d needs %d further splits, and so --hosts".formatted(shardCount, splitCount));
      }
      for (String zone : GrowShards.listRequiredZones(topology, topology.shards().getFirst())) {
        machines.add(
            executor
                .getProvisioner()
                .createNode("machine-" + machines.size(), NodeRole.CENTRAL, null)
                .withZone(zone));
      }
    }
    return machines;
  }
}
