package com.caravel.adrollup.cli.topology;

import com.caravel.adrollup.backup.ArchiveVerifier;
import com.caravel.adrollup.backup.ClusterStorage;
import com.caravel.adrollup.cli.connection.OperatorConnections;
import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.control.change.TopologyChange;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.ShardState;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.backup.ArchiveFeature;
import com.caravel.adrollup.store.ArchiveId;
import com.caravel.adrollup.store.archive.ArchiveRepository;
import com.caravel.adrollup.store.archive.ArchiveSettings;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Verifies that a new archive_url has every file that a replica has archived. */
final class ArchiveRelocation {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private final ChangeExecutor executor;
  private final Topology previous;
  private final String url;
  private final ArchiveVerifier target;

  ArchiveRelocation(ChangeExecutor executor, String url) throws IOException, InterruptedException {
    this.executor = executor;
    previous = executor.observeCluster().topology();
    Settings settings = previous.settings().with(ArchiveSettings.URL.key(), url);
    this.url = settings.get(ArchiveSettings.URL);
    target = new ArchiveVerifier(new ClusterStorage(previous.withSettings(settings)));
  }

  /** Executes change, which sets archive_url, unless it would lose access to a file. */
  void executeChange(TopologyChange change) throws IOException, InterruptedException {
    String previousUrl = previous.settings().get(ArchiveSettings.URL);
    if (previousUrl.isEmpty()) {
      executor.executeChange(change);
      return;
    }
    if (!url.equals(previousUrl)) {
      checkCopy();
    }
    executor.executeChange(change);
    // A node can archive to the previous location until it installs the new topology.
    List<ArchiveId> unusableIds = target.findUnusableFiles(fetchReferences());
    if (!unusableIds.isEmpty()) {
      throw createError(
          unusableIds,
          "The setting is in effect. Copy them from the previous location, and repeat this command before you delete it");
    }
  }

  /** A file that is lost at the previous location too must not prevent the change. */
  private void checkCopy() throws IOException, InterruptedException {
    Set<ArchiveId> ids = fetchReferences();
    System.out.printf("Verifying %d archived files at archive_url=%s%n", ids.size(), url);
    ClusterStorage source = new ClusterStorage(previous);
    try {
      if (!url.isEmpty()) {
        ids.retainAll(new HashSet<>(source.openArchive().listFiles(ArchiveRepository.Use.ARCHIVE)));
      }
    } catch (IOException e) {
      System.out.println(
          "The previous archive_url is unreadable, so the verification follows the change: "
              + e.getMessage());
      return;
    }
    List<ArchiveId> unusableIds = target.findUnusableFiles(ids);
    ArchiveVerifier sourceVerifier = new ArchiveVerifier(source);
    for (ArchiveId id : unusableIds) {
      if (sourceVerifier.findUnusableFiles(List.of(id)).isEmpty()) {
        throw createError(unusableIds, "No setting was changed. Copy archive-v1/ again");
      }
    }
  }

  private IOException createError(List<ArchiveId> unusableIds, String advice) {
    return new IOException(
        "%d archived files are missing or corrupt at archive_url=%s, such as archive_id=%s. %s"
            .formatted(unusableIds.size(), url, unusableIds.getFirst(), advice));
  }

  /**
   * Needs one replica of each active shard. Another replica that refers to a missing file copies
   * that day from a peer.
   */
  private Set<ArchiveId> fetchReferences() throws IOException, InterruptedException {
    Topology topology = executor.getDirectory().readTopology();
    Set<ArchiveId> ids = new HashSet<>();
    for (Shard shard : topology.shards()) {
      boolean hasResponse = false;
      for (String nodeName : shard.replicas()) {
        try {
          ids.addAll(fetchNodeReferences(topology.getNode(nodeName), topology.version()));
          hasResponse = true;
        } catch (IOException e) {
          System.out.printf(
              "The archived files of node=%s are not verified: %s%n", nodeName, e.getMessage());
        }
      }
      if (!hasResponse && shard.state() == ShardState.ACTIVE) {
        throw new IOException(
            "Cannot verify archive_url=%s: no replica of shard=%d lists its archived files. Start or upgrade one"
                .formatted(url, shard.id()));
      }
    }
    return ids;
  }

  private List<ArchiveId> fetchNodeReferences(NodeSpec node, long minTopologyVersion)
      throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(REQUEST_TIMEOUT);
    try (ApiClient client =
        new ApiClient(
            OperatorConnections.createConfig(executor.getDirectory(), List.of(node), Scope.MONITOR),
            REQUEST_TIMEOUT,
            Duration.ZERO)) {
      do {
        ArchiveFeature.ArchivedFiles files =
            Json.convertMessage(
                client.getJson(ArchiveFeature.FILES_PATH), ArchiveFeature.ArchivedFiles.class);
        if (files.topologyVersion() >= minTopologyVersion) {
          return files.archiveIds();
        }
        Thread.sleep(POLL_INTERVAL);
      } while (Instant.now().isBefore(deadline));
    }
    throw new IOException("it has not installed topology version=" + minTopologyVersion);
  }
}
