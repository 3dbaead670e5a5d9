package com.caravel.adrollup.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.simulation.MemoryStorage;
import com.caravel.adrollup.simulation.SimulatedDisk;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.store.archive.ArchiveRepository.Use;
import com.caravel.adrollup.transport.ObjectStorage;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class OwnershipTest {
  private static final int SEED_COUNT = Integer.getInteger("ownership.seeds", 60);

  @Test
  void noHistoryRemovesANeededObjectAndStorageIsReclaimed() {
    Map<String, Integer> eventCounts = new TreeMap<>();
    for (int seed = 1; seed <= SEED_COUNT; seed++) {
      try {
        OwnershipRun run = new OwnershipRun(seed, eventCounts);
        run.runHistory();
        run.checkReclamation();
      } catch (Exception | AssertionError e) {
        throw new AssertionError("seed=" + seed, e);
      }
    }
    assertThat(eventCounts)
        .hasSize(5)
        .allSatisfy((_, count) -> assertThat(count).isGreaterThan(SEED_COUNT / 2));
  }

  @Test
  void isolatedCopyOfTheNodesDeletesNothing() throws Exception {
    ClusterStorage storage = OwnershipRun.createStorage(new MemoryStorage());
    ModelCluster original = new ModelCluster(storage, List.of());
    original.writeBackup(1);
    ModelCluster copy = new ModelCluster(storage, original.segments);
    original.replaceSegment(1);
    for (int sweep = 0; sweep < 3; sweep++) {
      copy.sweepArchive(1_000);
    }
    assertThat(storage.openArchive().listFiles(Use.ARCHIVE))
        .hasSize(1)
        .isEqualTo(original.segments);
  }

  @Test
  void sweepKeepsOtherCopiesWhileAReferencedSegmentIsMissing() throws Exception {
    ClusterStorage storage = OwnershipRun.createStorage(new MemoryStorage());
    ModelCluster cluster = new ModelCluster(storage, List.of());
    cluster.writeBackup(1);
    cluster.replaceSegment(1);
    var missingId = cluster.segments.getFirst();
    storage.openArchive().deleteFile(missingId);
    // A peer that is then rebuilt from the first replica leaves its own copy unreferenced.
    ModelCluster peer = new ModelCluster(storage, List.of());
    peer.replaceSegment(2);

    assertThatThrownBy(
            () -> {
              for (int sweep = 1; sweep <= 3; sweep++) {
                cluster.sweepArchive(1_000L * sweep);
              }
            })
        .hasMessageContaining("archive_id=" + missingId);
    assertThat(storage.openArchive().listFiles(Use.ARCHIVE)).isEqualTo(peer.segments);
  }

  @Test
  void drillRefusesABackupThatExpiresBeforeItIsPinned() throws Exception {
    MemoryStorage contents = new MemoryStorage();
    ClusterStorage storage = OwnershipRun.createStorage(contents);
    ModelCluster original = new ModelCluster(storage, List.of());
    original.replaceSegment(1);
    original.writeBackup(1);
    BackupRepository backups = storage.openBackups();
    // The restore opens the archive after it has read the manifest.
    var drill =
        new ClusterStorage(
            OwnershipRun.createDrillTopology(storage.topology(), "drill"),
            _ -> {
              backups.deleteManifest(backups.listBackups().getFirst());
              return contents;
            });
    assertThatThrownBy(
            () ->
                new BackupRestorer(drill, backups, "central-1")
                    .restoreBackup(null, new SimulatedDisk(0), 1))
        .hasMessageContaining("has expired");
  }

  @Test
  void restoreRefusesBackupOfAnotherRangeWithTheSameShardId() throws Exception {
    ClusterStorage storage = OwnershipRun.createStorage(new MemoryStorage());
    BackupRepository backups = storage.openBackups();
    new ModelCluster(storage, List.of()).writeBackup(1);
    Topology halves = Simulation.createTopology(List.of("east"), 2, storage.topology().settings());
    var restorer =
        new BackupRestorer(
            new ClusterStorage(
                OwnershipRun.createDrillTopology(halves, "drill"), storage.factory()),
            backups,
            "central-1");
    assertThatThrownBy(() -> restorer.restoreBackup(null, new SimulatedDisk(0), 1))
        .hasMessageContaining("hash range");
    BackupId id = backups.listBackups().getFirst();
    assertThatThrownBy(() -> restorer.restoreBackup(id, new SimulatedDisk(0), 1))
        .hasMessageContaining("hash range");
  }

  @Test
  void reclaimNeedsAnIntactBackupWithEveryBatch() throws Exception {
    MemoryStorage contents = new MemoryStorage();
    ClusterStorage original = OwnershipRun.createStorage(contents);
    new ModelCluster(original, List.of()).writeBackup(5);
    var successor =
        new ClusterStorage(Takeover.startLineage(original, List.of(), 1), original.factory());
    ModelCluster cluster = new ModelCluster(successor, List.of());
    assertThatThrownBy(() -> ObsoleteBackups.findBackups(original))
        .hasMessageContaining("lineage=1 has taken over");
    assertThatThrownBy(() -> ObsoleteBackups.findBackups(successor))
        .hasMessageContaining("no backup in lineage=1");
    cluster.writeBackup(4);
    assertThatThrownBy(() -> ObsoleteBackups.findBackups(successor))
        .hasMessageContaining("with every batch");
    cluster.writeBackup(6);
    assertThat(ObsoleteBackups.findBackups(successor).ids())
        .containsExactly(BackupId.parse("0.0.5.central-1"));
    contents.getObjects().keySet().removeIf(key -> key.startsWith("chunks/1."));
    assertThatThrownBy(() -> ObsoleteBackups.findBackups(successor))
        .hasMessageContaining("chunks/1.central-1");
  }

  @Test
  void reclaimFailsIfOnlyItsFirstListingIsEmpty() throws Exception {
    MemoryStorage contents = new MemoryStorage();
    ClusterStorage original = OwnershipRun.createStorage(contents);
    new ModelCluster(original, List.of()).writeBackup(5);
    Topology topology = Takeover.startLineage(original, List.of(), 1);
    new ModelCluster(new ClusterStorage(topology, _ -> contents), List.of()).writeBackup(4);
    AtomicBoolean firstListing = new AtomicBoolean(true);
    var faultyStorage =
        (ObjectStorage)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ObjectStorage.class},
                (_, method, arguments) ->
                    arguments[0].equals("manifests") && firstListing.getAndSet(false)
                        ? List.of()
                        : method.invoke(contents, arguments));

    assertThatThrownBy(
            () -> ObsoleteBackups.findBackups(new ClusterStorage(topology, _ -> faultyStorage)))
        .hasMessageContaining("first listing");
  }
}
