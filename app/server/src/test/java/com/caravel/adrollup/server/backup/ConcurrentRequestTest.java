package com.caravel.adrollup.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.backup.BackupStatus;
import com.caravel.adrollup.server.billing.BillingCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConcurrentRequestTest {
  @Test
  void repeatsARequestedBackupThatConflictsWithAnother(@TempDir Path root, @TempDir Path location)
      throws Exception {
    try (BillingCluster cluster =
            new BillingCluster(root, Map.of("backup_url", location.toString()));
        ExecutorService executor = Executors.newCachedThreadPool()) {
      RecoverySteps.sendEvents(cluster, 0, 10);
      List<String> replicas = List.of("central-1", "central-2", "central-3");
      for (String replica : replicas) {
        RecoverySteps.assertTotals(cluster, replica, 10);
      }
      List<Callable<BackupStatus>> requests =
          replicas.stream()
              .<Callable<BackupStatus>>map(name -> () -> RecoverySteps.createBackup(cluster, name))
              .toList();

      for (int round = 0; round < 8; round++) {
        for (Future<BackupStatus> status : executor.invokeAll(requests)) {
          assertThat(status.get().requestError()).isNull();
        }
      }
    }
  }
}
