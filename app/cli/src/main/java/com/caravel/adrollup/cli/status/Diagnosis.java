package com.caravel.adrollup.cli.status;

import static com.caravel.adrollup.cli.status.Quantities.formatDuration;

import com.caravel.adrollup.backup.BackupStatus;
import com.caravel.adrollup.log.SiteLogStatus;
import com.caravel.adrollup.metadata.MetadataLog;
import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.model.settings.LineageState;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.replica.ReplicaStatus;
import com.caravel.adrollup.server.health.NodeStatus;
import com.caravel.adrollup.store.ArchiveStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Explains what is wrong with a cluster: first the effects on users, then the state of nodes. */
final class Diagnosis {
  private static final double MIN_FREE_DISK_SHARE = 0.05;

  private final ClusterView view;
  private final List<String> problems = new ArrayList<>();

  private Diagnosis(ClusterView view) {
    this.view = view;
  }

  /** Returns one sentence per problem. */
  static List<String> findProblems(ClusterView view) {
    Diagnosis diagnosis = new Diagnosis(view);
    view.getTopology().getActiveShards().forEach(diagnosis::checkShard);
    diagnosis.checkMetadataLog();
    diagnosis.checkZones();
    if (LineageState.read(view.getTopology().settings()).isDrill()) {
      // A drill has no site nodes.
      view.getTopology()
          .shards()
          .forEach(shard -> view.getNodes(shard.replicas()).forEach(diagnosis::checkNode));
    } else {
      view.getTopology().getReportedGroups().forEach(diagnosis::checkGroup);
      view.getNodes().forEach(diagnosis::checkNode);
    }
    diagnosis.checkRetiredGroups();
    diagnosis.checkClocks();
    return diagnosis.problems;
  }

  private void checkShard(Shard shard) {
    if (view.getNodes(shard.replicas()).stream()
        .noneMatch(node -> node.findReplica().filter(ReplicaStatus::answering).isPresent())) {
      problems.add(
          "Reports are refused: no replica of shard %d answers queries".formatted(shard.id()));
    }
  }

  private void checkMetadataLog() {
    MetadataLog.Status newest =
        view.getNodes().stream()
            .flatMap(node -> node.findMetadataLog().stream())
            .max(Comparator.comparingLong(MetadataLog.Status::entryNumber))
            .orElse(null);
    if (newest == null) {
      return;
    }
    List<String> available =
        view.getNodes(newest.voters()).stream()
            .filter(node -> node.findMetadataLog().filter(MetadataLog.Status::canVote).isPresent())
            .map(NodeView::name)
            .toList();
    if (available.size() <= newest.voters().size() / 2) {
      problems.add(
          "Statements, catalog uploads, open voids and topology changes are refused: of the voters %s, only %s answer and have reached the others since they started"
              .formatted(newest.voters(), available));
    } else if (!newest.awaitedImports().isEmpty()) {
      problems.add(
          "Statements, catalog uploads and open voids are refused until %s have imported their documents into the metadata log"
              .formatted(newest.awaitedImports()));
    }
  }

  private void checkZones() {
    Topology topology = view.getTopology();
    for (String zone : topology.getZones()) {
      List<String> nodeNames =
          topology.getCentralNodes().stream()
              .filter(node -> node.zone().equals(zone))
              .map(NodeSpec::name)
              .toList();
      if (view.getNodes(nodeNames).stream().allMatch(node -> node.error() != null)) {
        problems.add(
            "Zone %s is down or cut off: none of its %d nodes is reachable"
                .formatted(zone, nodeNames.size()));
      }
    }
    for (Shard shard : topology.shards()) {
      if (!topology.getZones().isEmpty()
          && topology.getZones(shard).size() < Topology.REPLICATION_FACTOR) {
        problems.add(
            "Shard %d has its replicas only in the zones %s; run 'adrollup topology set-zones' or 'replace --zone'"
                .formatted(shard.id(), topology.getZones(shard)));
      }
    }
  }

  private void checkGroup(SiteGroup group) {
    Optional<ClusterView.Progress> limiting =
        view.findLimitingProgress(group).filter(view::isDelayed);
    if (limiting.isPresent()) {
      problems.add("Reports are partial: " + describeDelay(limiting.get()));
      return;
    }
    for (NodeSpec replica : view.getTopology().getCentralNodes()) {
      view.findBestProgress(group, List.of(replica.name()))
          .filter(view::isDelayed)
          .ifPresent(progress -> problems.add("A replica lags: " + describeDelay(progress)));
    }
  }

  private void checkRetiredGroups() {
    Map<String, Long> countsByGroup = new TreeMap<>();
    view.getNodes().stream()
        .flatMap(node -> node.findRetiredGroups().stream())
        .forEach(
            status ->
                status
                    .uncountedBatches()
                    .forEach((group, count) -> countsByGroup.merge(group, count, Math::max)));
    countsByGroup.forEach(
        (group, count) ->
            problems.add(
                "Reports omit %d batches that the retired group %s holds; run 'adrollup topology recover-group %s'"
                    .formatted(count, group, group)));
  }

  private static String describeDelay(ClusterView.Progress progress) {
    ReplicaStatus.Group group = progress.group();
    return "the watermark of %s on %s is %s"
            .formatted(
                group.group(),
                progress.replicaName(),
                group.watermarkMs() == null
                    ? "not yet known"
                    : formatDuration(progress.lagMs()) + " old")
        + (group.holdReason() == null ? "" : "; " + group.holdReason())
        + describeEnd(group.catchUpEtaMs());
  }

  private static String describeEnd(@Nullable Long remainingMs) {
    return remainingMs == null ? "" : "; catch-up should end in " + formatDuration(remainingMs);
  }

  private void checkNode(NodeView node) {
    node.describeUnreadiness().ifPresent(problems::add);
    if (node.isCutOff()) {
      problems.add(
          "%s is running, but a central node cannot reach it: %s"
              .formatted(node.name(), node.error()));
    }
    node.findLog().ifPresent(log -> checkLog(node.name(), log));
    node.findArchive().ifPresent(archive -> checkArchive(node.name(), archive));
    node.findBackup()
        .map(BackupStatus::error)
        .ifPresent(
            error -> problems.add("%s cannot back its shard up: %s".formatted(node.name(), error)));
    node.findReplica()
        .map(ReplicaStatus::repair)
        .ifPresent(
            repair ->
                problems.add(
                    "%s has copied %d of %d %s from %s%s"
                        .formatted(
                            node.name(),
                            repair.completedCount(),
                            repair.totalCount(),
                            repair.unit(),
                            repair.sourceNode(),
                            describeEnd(repair.etaMs()))));
    NodeStatus status = node.status();
    if (status != null
        && status.diskUsableBytes() < MIN_FREE_DISK_SHARE * status.diskTotalBytes()) {
      problems.add(
          "%s has only %s of free disk space"
              .formatted(node.name(), Quantities.formatBytes(status.diskUsableBytes())));
    }
    if (status != null && status.topologyVersion() < view.getTopology().version()) {
      problems.add(
          "%s still has topology version %d".formatted(node.name(), status.topologyVersion()));
    }
  }

  private void checkArchive(String nodeName, ArchiveStatus archive) {
    if (archive.error() != null) {
      problems.add(
          "%s failed to use the archive within the last minute, which delays reports and corrections of archived days: %s"
              .formatted(nodeName, archive.error()));
    }
    if (archive.corruptSegmentCount() > 0) {
      problems.add(
          "%d archived segments of %s are missing or corrupt; its log names the objects"
              .formatted(archive.corruptSegmentCount(), nodeName));
    }
    if (archive.hasOverdueScrub()) {
      problems.add(
          "An archived file of %s is unverified for %d s, over twice archive_scrub_interval"
              .formatted(nodeName, archive.scrubAgeMs() / 1_000));
    }
  }

  private void checkLog(String nodeName, SiteLogStatus log) {
    if (log.refusalCode() != null) {
      problems.add("%s refuses writes: %s".formatted(nodeName, log.refusalCode()));
    }
    List<String> unreachablePeers =
        log.peers().stream()
            .filter(peer -> !peer.reachable())
            .map(SiteLogStatus.PeerStatus::name)
            .toList();
    view.getNodes(unreachablePeers).stream()
        .filter(NodeView::isReady)
        .forEach(
            peer ->
                problems.add(
                    "%s cannot reach %s, which is running".formatted(nodeName, peer.name())));
  }

  /** Nodes answer seconds apart, so only a difference above max_lag is evidence. */
  private void checkClocks() {
    List<NodeView> nodes =
        view.getNodes().stream()
            .filter(node -> node.status() != null)
            .sorted(Comparator.comparingLong(NodeView::getTimeMs))
            .toList();
    long differenceMs =
        nodes.isEmpty() ? 0 : nodes.getLast().getTimeMs() - nodes.getFirst().getTimeMs();
    if (differenceMs > Settings.DEFAULTS.getMillis(CommonSettings.MAX_LAG)) {
      problems.add(
          "The clock of %s is %s ahead of that of %s"
              .formatted(
                  nodes.getLast().name(), formatDuration(differenceMs), nodes.getFirst().name()));
    }
  }
}
