package com.caravel.adrollup.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import com.caravel.adrollup.server.TestCluster;
import com.caravel.adrollup.server.billing.BillingCluster;
import com.caravel.adrollup.transport.Disk;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StalledDiskTest {
  private static final String NODE_NAME = "central-3";

  @Test
  void stalledReplicaRefusesReconciliationAndBackups(@TempDir Path root, @TempDir Path storage)
      throws Exception {
    try (BillingCluster cluster =
        new BillingCluster(root, Map.of("backup_url", storage.toString()))) {
      cluster.waitUntilFolded(NODE_NAME);
      // A sync of a FIFO blocks until a writer opens it.
      Path fifo = Path.of(cluster.nodes.readConfig(NODE_NAME).dataDir(), "fifo");
      assertThat(new ProcessBuilder("mkfifo", fifo.toString()).start().waitFor()).isZero();
      Disk disk = cluster.nodes.getContext(NODE_NAME).getEnvironment().disk();
      Thread.ofPlatform()
          .daemon()
          .start(
              new FutureTask<>(
                  () -> {
                    disk.syncDirectory("fifo");
                    return true;
                  }));
      try {
        TestCluster.waitUntil(disk::isStalled);

        cluster.fetchJson("central-1", "/v1/reconciliation", Map.of());
        TestCluster.waitUntil(
            () ->
                cluster
                    .fetchJson("central-1", "/v1/reconciliation", null)
                    .at("/runs/0")
                    .hasNonNull("finished_at"));
        assertAll(
            () ->
                assertThat(cluster.fetchJson("central-1", "/v1/reconciliation", null).toString())
                    .contains("node=central-3 is stalled"),
            () ->
                assertThat(RecoverySteps.createBackup(cluster, NODE_NAME).requestError())
                    .contains("is stalled"));
      } finally {
        FileChannel.open(fifo, StandardOpenOption.READ, StandardOpenOption.WRITE).close();
      }
      TestCluster.waitUntil(() -> !disk.isStalled());
      assertThat(RecoverySteps.createBackup(cluster, NODE_NAME).requestError()).isNull();
    }
  }
}
