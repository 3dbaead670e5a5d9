package com.caravel.adrollup.cli.topology;

import com.caravel.adrollup.backup.BackupId;
import com.caravel.adrollup.backup.BackupStatus;
import com.caravel.adrollup.cli.connection.OperatorConnections;
import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.client.ApiRequest;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.server.backup.BackupFeature;
import com.caravel.adrollup.server.setup.ClusterDirectory;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Asks a running cluster for backups. */
public final class BackupRequests {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private BackupRequests() {}

  /**
   * Backs up shard, and waits for the result. Prefers the author of the newest backup, which
   * uploads only what has changed.
   */
  public static BackupStatus createBackup(ClusterDirectory directory, Shard shard)
      throws IOException, InterruptedException {
    List<String> nodeNames = new ArrayList<>(shard.replicas());
    try (ApiClient client = createClient(directory, nodeNames)) {
      BackupId newest = fetchStatus(client).newestBackup();
      if (newest != null && nodeNames.remove(newest.node())) {
        nodeNames.addFirst(newest.node());
      }
    }
    List<String> failures = new ArrayList<>();
    for (String nodeName : nodeNames) {
      try (ApiClient client = createClient(directory, List.of(nodeName))) {
        return requestBackup(client);
      } catch (IOException e) {
        failures.add("node=%s: %s".formatted(nodeName, e.getMessage()));
      }
    }
    throw new IOException(String.join("; ", failures));
  }

  private static BackupStatus requestBackup(ApiClient client)
      throws IOException, InterruptedException {
    long request =
        client
            .sendRequest(ApiRequest.of("POST", BackupFeature.PATH).asIdempotent())
            .parseJson()
            .path("request")
            .asLong();
    BackupStatus status;
    do {
      Thread.sleep(POLL_INTERVAL);
      status = fetchStatus(client);
      if (status.requestCount() < request) {
        throw new IOException("it restarted during the backup");
      }
    } while (status.completedRequest() < request);
    if (status.requestError() != null) {
      throw new IOException(status.requestError());
    }
    return status;
  }

  private static BackupStatus fetchStatus(ApiClient client)
      throws IOException, InterruptedException {
    return Json.MAPPER.treeToValue(client.getJson(BackupFeature.PATH), BackupStatus.class);
  }

  static ApiClient createClient(ClusterDirectory directory, List<String> nodeNames)
      throws IOException {
    return new ApiClient(
        OperatorConnections.createConfig(
            directory, nodeNames.stream().map(directory.readTopology()::getNode).toList()));
  }
}
