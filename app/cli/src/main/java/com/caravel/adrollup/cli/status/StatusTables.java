package com.caravel.adrollup.cli.status;

import static com.caravel.adrollup.cli.status.Quantities.formatBytes;
import static com.caravel.adrollup.cli.status.Quantities.formatDuration;

import com.caravel.adrollup.cli.query.TextTable;
import com.caravel.adrollup.log.SiteLogStatus;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.settings.FeatureLevel;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.replica.ReplicaStatus;
import com.caravel.adrollup.server.health.NodeStatus;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/** Prints a cluster's site groups, nodes and problems. */
final class StatusTables {
  private static final String UNKNOWN = "-";

  private StatusTables() {}

  static void printStatus(ClusterView view, List<String> problems, PrintWriter output) {
    Topology topology = view.getTopology();
    int featureLevel = topology.settings().get(FeatureLevel.SETTING);
    boolean upgraded =
        view.getNodes().stream()
            .map(NodeView::status)
            .allMatch(
                status -> status != null && status.build().supportedFeatureLevel() > featureLevel);
    output.printf(
        "Cluster %s, topology version %d: %d of %d nodes are ready%nFeature level %d%s%n%n",
        topology.clusterId(),
        topology.version(),
        view.getNodes().stream().filter(NodeView::isReady).count(),
        view.getNodes().size(),
        featureLevel,
        upgraded
            ? "; every node supports a higher one, so run 'adrollup topology raise-feature-level'"
            : "");
    ArrayNode groupRows = Json.MAPPER.createArrayNode();
    topology.groups().forEach(group -> fillGroupRow(groupRows.addObject(), view, group));
    TextTable.printRows(groupRows, output);
    output.println();
    ArrayNode nodeRows = Json.MAPPER.createArrayNode();
    view.getNodes().forEach(node -> fillNodeRow(nodeRows.addObject(), topology, node));
    TextTable.printRows(nodeRows, output);
    output.println(problems.isEmpty() ? "\nNo problems." : "\nProblems:");
    problems.forEach(problem -> output.println("- " + problem));
  }

  private static void fillGroupRow(ObjectNode row, ClusterView view, SiteGroup group) {
    Optional<ClusterView.Progress> progress = view.findLimitingProgress(group);
    Optional<ReplicaStatus.Group> state = progress.map(ClusterView.Progress::group);
    row.put("site", group.site())
        .put("group", group.name())
        .put(
            "state",
            progress.map(entry -> view.isDelayed(entry) ? "delayed" : "current").orElse(UNKNOWN))
        .put(
            "watermark",
            state
                .map(ReplicaStatus.Group::watermarkMs)
                .map(timeMs -> Instant.ofEpochSecond(timeMs / 1000).toString())
                .orElse(UNKNOWN))
        .put(
            "lag",
            progress
                .filter(entry -> entry.group().watermarkMs() != null)
                .map(entry -> formatDuration(entry.lagMs()))
                .orElse(UNKNOWN))
        .put("backlog_batches", state.map(ReplicaStatus.Group::backlogBatchCount).orElse(null))
        .put(
            "unreleased",
            view.getNodes(group.nodes()).stream()
                .flatMap(node -> node.findLog().stream())
                .map(SiteLogStatus::unreleasedBytes)
                .max(Long::compare)
                .map(Quantities::formatBytes)
                .orElse(UNKNOWN))
        .put(
            "pushback_in",
            view.findPushbackDelayMs(group).map(Quantities::formatDuration).orElse(UNKNOWN));
  }

  private static void fillNodeRow(ObjectNode row, Topology topology, NodeView node) {
    NodeStatus status = node.status();
    String state = status == null ? "down" : status.ready() ? "ready" : "catching up";
    row.put("node", node.name());
    if (!topology.getZones().isEmpty()) {
      NodeSpec spec = topology.findNode(node.name());
      row.put("zone", spec == null ? "" : spec.zone());
    }
    row.put("state", node.isCutOff() ? state + ", cut off" : state)
        .put("uptime", status == null ? UNKNOWN : formatDuration(status.uptimeMs()))
        .put("disk_free", status == null ? UNKNOWN : formatBytes(status.diskUsableBytes()))
        .put("shard", node.findReplica().map(ReplicaStatus::shardId).orElse(null))
        .put(
            "stored_events",
            node.findReplica().map(ReplicaStatus::getStoredEventCount).orElse(null))
        .put("build", status == null ? UNKNOWN : status.build().version())
        .put("max_level", status == null ? null : status.build().supportedFeatureLevel())
        .put("zone_rules", status == null ? null : status.findSection("zone_rules", String.class));
  }
}
