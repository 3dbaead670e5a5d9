package com.caravel.adrollup.cli.topology;

import com.caravel.adrollup.cli.connection.DirectoryOption;
import com.caravel.adrollup.cli.query.TextTable;
import com.caravel.adrollup.control.ClusterObservation;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Topology;
import com.fasterxml.jackson.databind.node.ArrayNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code adrollup topology show}. */
@Command(name = "show", description = "Lists the nodes with their group or shard and its state.")
final class ShowCommand implements Callable<Integer> {
  @Mixin private DirectoryOption directoryOption = new DirectoryOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterObservation observation =
        new ControlClient(directoryOption.getDirectory()).observeCluster();
    Topology topology = observation.topology();
    ArrayNode rows = Json.MAPPER.createArrayNode();
    topology
        .groups()
        .forEach(
            group ->
                addRows(
                    rows,
                    observation,
                    group.nodes(),
                    group.site(),
                    "group " + group.name(),
                    group.state()));
    topology
        .shards()
        .forEach(
            shard ->
                addRows(
                    rows,
                    observation,
                    shard.replicas(),
                    "central",
                    "shard " + shard.id(),
                    shard.state()));
    PrintWriter output = new PrintWriter(System.out, true, System.out.charset());
    output.printf("Cluster %s, version %d%n", topology.clusterId(), topology.version());
    TextTable.printRows(rows, output);
    topology
        .retiredGroups()
        .forEach(
            group ->
                output.printf(
                    "Retired: group %s of site %s, with running nodes %s and %d uncounted batches%n",
                    group.name(),
                    group.site(),
                    observation.getRetiredLog(group.name()).runningNodes(),
                    observation.getRetiredLog(group.name()).uncounted().getBatchCount()));
    topology
        .dataLosses()
        .forEach(
            loss ->
                output.printf(
                    "Lost: %s of group %s, declared at %s: %s%n",
                    loss.describeBatches(),
                    loss.group(),
                    Instant.ofEpochMilli(loss.declaredAtMs()),
                    loss.reason()));
    output.flush();
    return 0;
  }

  private static void addRows(
      ArrayNode rows,
      ClusterObservation observation,
      List<String> nodeNames,
      String site,
      String memberOf,
      Enum<?> state) {
    for (String name : nodeNames) {
      NodeSpec node = observation.topology().getNode(name);
      String health =
          observation.isReady(name)
              ? (node.role() == NodeRole.SITE && !observation.isTrusted(name)
                  ? "untrusted disk"
                  : "ready")
              : observation.isReachable(name) ? "catching up" : "no answer";
      rows.addObject()
          .put("node", name)
          .put("site", node.zone().isEmpty() ? site : site + ":" + node.zone())
          .put("member_of", memberOf)
          .put("state", state.name().toLowerCase(Locale.ROOT))
          .put("generation", node.generation())
          .put("health", health)
          .put("url", node.url());
    }
  }
}
