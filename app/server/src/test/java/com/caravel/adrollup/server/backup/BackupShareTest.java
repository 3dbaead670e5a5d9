package com.caravel.adrollup.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.backup.BackupId;
import com.caravel.adrollup.backup.BackupRepository;
import com.caravel.adrollup.backup.BackupStatus;
import com.caravel.adrollup.backup.storage.ObjectStorages;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.server.Features;
import com.caravel.adrollup.server.TestCluster;
import com.caravel.adrollup.server.billing.BillingCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Backups to a share that is full or not mounted. */
class BackupShareTest {
  @TempDir private Path root;
  @TempDir private Path share;
  private BillingCluster cluster;
  private QuotaStorage storage;
  private BackupRepository repository;
  private int eventCount;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = new BillingCluster(root, Map.of("store_flush_interval", "200ms"));
    storage = new QuotaStorage(ObjectStorages.openStorage(share.toString()));
    repository = new BackupRepository(storage);
    restartWithQuotaStorage("central-1");
  }

  private void restartWithQuotaStorage(String nodeName) throws Exception {
    cluster.nodes.stopNode(nodeName);
    cluster.nodes.startNode(
        nodeName,
        Features.ALL.stream()
            .map(
                feature ->
                    feature instanceof BackupFeature ? new BackupFeature(_ -> storage) : feature)
            .toList());
    TestCluster.waitUntil(
        () -> cluster.nodes.getContext(nodeName).collectNotReadyReasons().isEmpty());
  }

  @AfterEach
  void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void loweringTheRetainedCountPrunesWithoutANewBackup() throws Exception {
    RecoverySteps.changeSetting(cluster, "backup_retained_count", "3");
    List<BackupId> ids = createBackups(4);
    waitUntilPruned(ids.subList(1, 4));
    storage.putObject("manifests/" + ids.getLast(), new byte[1]);

    RecoverySteps.changeSetting(cluster, "backup_retained_count", "1");

    // The corrupt manifest does not displace the newest intact one.
    TestCluster.waitUntil(() -> repository.listBackups().equals(ids.subList(2, 4)));
    assertThat(RecoverySteps.verifyBackups(repository, ids.subList(2, 3))).isEmpty();
    assertThat(repository.listBackups()).contains(ids.get(2));
  }

  @Test
  void chunksOfFailedAttemptsAreDeletedFromAFullShare() throws Exception {
    RecoverySteps.changeSetting(cluster, "backup_retained_count", "1");
    List<BackupId> ids = createBackups(2);
    waitUntilPruned(ids.subList(1, 2));
    for (int index = 0; index < 100; index++) {
      storage.putObject(QuotaStorage.CHUNK_DIRECTORY + "/" + index, new byte[1]);
    }
    storage.limitToCurrentUsage();

    assertThat(createBackup().requestError()).contains("No space left");
    assertThat(RecoverySteps.verifyBackups(repository, ids.subList(1, 2))).isEmpty();
    assertThat(createBackup().requestError()).isNull();
  }

  @Test
  void manifestThatArrivesAfterItsBackupHasFailedKeepsItsChunks() throws Exception {
    List<BackupId> ids = createBackups(1);
    storage.delayManifests();
    assertThat(createBackup().requestError()).contains("QuotaExceeded");

    storage.deliverManifests();

    BackupId delayedId = repository.listBackups().getLast();
    assertThat(delayedId).isNotIn(ids);
    assertThat(RecoverySteps.verifyBackups(repository, List.of(delayedId))).isEmpty();
  }

  @Test
  void manifestThatArrivesAfterTheNextBackupRemovesNoCoverage() throws Exception {
    createBackups(1);
    storage.delayManifests();
    assertThat(createBackup().requestError()).contains("QuotaExceeded");
    storage.stopDelayingManifests();
    BackupStatus status = createBackup();
    assertThat(status.requestError()).isNull();
    Coverage confirmedCoverage =
        repository.readManifest(Objects.requireNonNull(status.newestBackup())).coverage();

    storage.deliverManifests();

    assertThat(repository.readManifest(repository.listBackups().getLast()).coverage())
        .as("coverage of the newest stored manifest")
        .isEqualTo(confirmedCoverage);
  }

  @ParameterizedTest
  @ValueSource(strings = {"central-1", "central-2"})
  void manifestOfARestartedAuthorIsCompleteAndPrecedesTheNextBackup(String authorName)
      throws Exception {
    RecoverySteps.changeSetting(cluster, "backup_retained_count", "2");
    List<BackupId> ids = createBackups(2);
    restartWithQuotaStorage(authorName);
    RecoverySteps.sendEvents(cluster, eventCount, eventCount + 1);
    RecoverySteps.assertTotals(cluster, authorName, ++eventCount);
    storage.delayManifests();
    assertThat(RecoverySteps.createBackup(cluster, authorName).requestError())
        .contains("QuotaExceeded");
    storage.stopDelayingManifests();
    restartWithQuotaStorage(authorName);
    BackupId confirmedId = createBackups(1).getFirst();
    waitUntilPruned(List.of(ids.getLast(), confirmedId));

    storage.deliverManifests();

    List<BackupId> laterIds =
        repository.listBackups().stream().filter(id -> !ids.contains(id)).toList();
    assertThat(laterIds).hasSize(2).endsWith(confirmedId);
    assertThat(RecoverySteps.verifyBackups(repository, laterIds)).isEmpty();
  }

  @Test
  void slowBackupDoesNotDisplaceALaterOneOfAnotherReplica() throws Exception {
    createBackups(1);
    RecoverySteps.sendEvents(cluster, 1, 2);
    RecoverySteps.assertTotals(cluster, "central-1", 2);
    FutureTask<BackupStatus> laterBackup =
        new FutureTask<>(
            () -> {
              RecoverySteps.sendEvents(cluster, 2, 3);
              RecoverySteps.assertTotals(cluster, "central-2", 3);
              return RecoverySteps.createBackup(cluster, "central-2");
            });
    restartWithQuotaStorage("central-3");
    storage.runBeforeNextChunk(laterBackup);

    BackupStatus slowStatus = RecoverySteps.createBackup(cluster, "central-3");

    assertThat(laterBackup).isDone();
    // The slow backup may succeed if central-2 had not folded the last event yet.
    BackupId laterId = Objects.requireNonNull(laterBackup.get().newestBackup());
    var newestCoverage = repository.readManifest(repository.listBackups().getLast()).coverage();
    assertThat(newestCoverage.containsAll(repository.readManifest(laterId).coverage())).isTrue();
    if (slowStatus.requestError() != null) {
      assertThat(slowStatus.requestError()).contains("lacks batches");
    }
    TestCluster.waitUntil(
        () -> RecoverySteps.createBackup(cluster, "central-3").requestError() == null);
    TestCluster.waitUntil(() -> storage.listNames("pending-manifests/0").isEmpty());
  }

  @Test
  @ExpectedToFail(
      value = "Before the first backup, a mount point without its share is a valid empty directory",
      withExceptions = AssertionError.class)
  void firstBackupIsNotWrittenToAnEmptyMountPoint() throws Exception {
    RecoverySteps.changeSetting(cluster, "backup_url", share.toString());
    assertThat(createBackup().requestError()).contains("may not be mounted");
  }

  private List<BackupId> createBackups(int backupCount) throws Exception {
    RecoverySteps.changeSetting(cluster, "backup_url", share.toString());
    List<BackupId> ids = new ArrayList<>();
    while (ids.size() < backupCount) {
      BackupStatus status = createBackup();
      assertThat(status.requestError()).isNull();
      ids.add(Objects.requireNonNull(status.newestBackup()));
    }
    return ids;
  }

  private BackupStatus createBackup() throws Exception {
    RecoverySteps.sendEvents(cluster, eventCount, eventCount + 1);
    RecoverySteps.assertTotals(cluster, "central-1", ++eventCount);
    return RecoverySteps.createBackup(cluster, "central-1");
  }

  private void waitUntilPruned(List<BackupId> expectedIds) throws Exception {
    TestCluster.waitUntil(
        () -> {
          // A new topology version starts a round of the schedule.
          RecoverySteps.changeSetting(cluster, "backup_url", share.toString());
          return repository.listBackups().equals(expectedIds);
        });
  }
}
