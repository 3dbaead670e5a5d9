package com.caravel.adrollup.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.settings.LineageSettings;
import com.caravel.adrollup.model.settings.LineageState;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.simulation.MemoryStorage;
import com.caravel.adrollup.simulation.SimulatedDisk;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.store.archive.ArchiveRepository;
import com.caravel.adrollup.store.archive.ArchiveRepository.Use;
import com.caravel.adrollup.transport.ObjectStorage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * One seeded history of clusters that share a storage: backups, cleanups, drills, takeovers, and
 * restores with every configuration that has existed. No cluster stops when it is superseded, and
 * the deletion delay is zero.
 */
final class OwnershipRun {
  private static final int STEP_COUNT = 600;

  private final SplittableRandom random;
  private final MemoryStorage contents = new MemoryStorage();
  private final BackupRepository backups = new BackupRepository(contents);
  private final InterleavedStorage storage;
  private final List<ClusterStorage> configurations = new ArrayList<>();
  private final List<ModelCluster> clusters = new ArrayList<>();
  private final List<ModelCluster> drills = new ArrayList<>();
  private final Map<String, Integer> eventCounts;
  private int reclaimedLineage;
  private long step = 1;

  /** Adds the number of restores, deletions and reclaims to eventCounts. */
  OwnershipRun(long seed, Map<String, Integer> eventCounts) {
    this.eventCounts = eventCounts;
    random = new SplittableRandom(seed);
    storage = new InterleavedStorage(contents, random, this::checkUnneeded);
    configurations.add(createStorage(storage));
    clusters.add(new ModelCluster(configurations.getFirst(), List.of()));
  }

  static ClusterStorage createStorage(ObjectStorage storage) {
    var settings =
        new Settings(
            Map.of(
                "backup_url",
                "/storage",
                "archive_url",
                "/storage",
                "archive_deletion_delay",
                "0s"));
    return new ClusterStorage(
        Simulation.createTopology(List.of("east"), 1, settings), _ -> storage);
  }

  void runHistory() throws IOException {
    clusters.getFirst().writeBackup(step);
    while (step++ < STEP_COUNT) {
      if (random.nextInt(8) == 0) {
        startOperatorTask();
      }
      startNodeTask(selectIndex(clusters.size()));
      storage.runStep();
    }
    while (storage.runStep()) {
      step++;
    }
    assertThat(new BackupVerifier(backups, _ -> contents).verifyBackups(listRetainedBackups()))
        .isEmpty();
  }

  /** Recovers from one more disaster without faults, after which only needed objects may remain. */
  void checkReclamation() throws IOException, InterruptedException {
    ClusterStorage successor = takeOver(configurations.getFirst());
    restoreCluster(successor, null);
    ModelCluster cluster = clusters.getLast();
    drills.clear();
    DrillPins pins = new DrillPins(successor.openArchive());
    for (DrillPins.Pin pin : pins.readPins()) {
      pins.deletePins(pin.drillId());
    }
    cluster.writeBackup(++step);
    reclaimStorage(cluster);
    cluster.sweepArchive(++step);
    cluster.sweepArchive(++step);
    assertThat(successor.openArchive().listFiles(Use.ARCHIVE))
        .containsExactlyInAnyOrderElementsOf(cluster.segments);
    assertThat(successor.openArchive().listFiles(Use.BACKUP)).isSubsetOf(cluster.segments);
    assertThat(backups.listBackups()).hasSize(1);
    assertThat(contents.getObjects().keySet())
        .filteredOn(key -> key.startsWith("chunks/"))
        .hasSize(1);
  }

  private void startNodeTask(int index) {
    ModelCluster cluster = clusters.get(index);
    if (random.nextInt(4) == 0) {
      cluster.sealFile(random.nextLong());
    }
    switch (random.nextInt(3)) {
      case 0 ->
          storage.startTask("upload " + index, () -> cluster.replaceSegment(random.nextLong()));
      case 1 -> storage.startTask("backup " + index, () -> cluster.writeBackup(step));
      default -> storage.startTask("sweep " + index, () -> cluster.sweepArchive(step));
    }
  }

  private void startOperatorTask() throws IOException {
    ClusterStorage configuration = configurations.get(selectIndex(configurations.size()));
    List<BackupId> ids = backups.listBackups();
    BackupId id = random.nextBoolean() ? null : ids.get(random.nextInt(ids.size()));
    switch (random.nextInt(20)) {
      case 0, 1 -> storage.startTask("takeover " + step, () -> takeOver(configuration));
      case 2, 3 ->
          configurations.add(
              new ClusterStorage(
                  createDrillTopology(configuration.topology(), "drill-" + step), _ -> storage));
      case 4 -> storage.startTask("end of drill " + step, () -> endDrill(configuration));
      case 5, 6, 7, 8 ->
          storage.startTask(
              "reclaim " + step, () -> reclaimStorage(clusters.get(selectIndex(clusters.size()))));
      case 9 ->
          drills.forEach(
              drill -> storage.startTask("sweep of a drill", () -> drill.sweepArchive(step)));
      default -> storage.startTask("restore " + step, () -> restoreCluster(configuration, id));
    }
  }

  /** Prefers the last index, so that the newest lineage makes progress. */
  private int selectIndex(int size) {
    return random.nextBoolean() ? size - 1 : random.nextInt(size);
  }

  private ClusterStorage takeOver(ClusterStorage previous) throws IOException {
    Topology topology =
        Takeover.startLineage(previous, previous.topology().getCentralNodes(), random.nextLong());
    configurations.add(new ClusterStorage(topology, _ -> storage));
    return configurations.getLast();
  }

  static Topology createDrillTopology(Topology original, String drillId) {
    return new Topology(
        drillId,
        1,
        original.nodes(),
        original.groups(),
        original.shards(),
        original
            .settings()
            .with(LineageSettings.DRILL_SOURCE.key(), original.getStorageClusterId()));
  }

  private void restoreCluster(ClusterStorage configuration, @Nullable BackupId id)
      throws IOException {
    BackupManifest manifest =
        new BackupRestorer(
                configuration, new BackupRepository(storage), "central-" + random.nextInt(1, 4))
            .restoreBackup(id, new SimulatedDisk(0), random.nextLong());
    // The operator has given up reclaimed lineages and ended drills.
    if (manifest.id().lineage() < reclaimedLineage || !configurations.contains(configuration)) {
      return;
    }
    var cluster = new ModelCluster(configuration, manifest.archiveIds());
    (cluster.isDrill() ? drills : clusters).add(cluster);
    assertThat(new ArchiveRepository(contents, manifest.clusterId()).listFiles(Use.ARCHIVE))
        .containsAll(cluster.segments);
    eventCounts.merge(cluster.isDrill() ? "drill" : "takeover", 1, Integer::sum);
  }

  private void endDrill(ClusterStorage configuration) throws IOException {
    if (LineageState.read(configuration.topology().settings()).isDrill()) {
      configurations.remove(configuration);
      drills.removeIf(drill -> drill.storage.equals(configuration));
      new DrillPins(configuration.openArchive()).deletePins(configuration.topology().clusterId());
    }
  }

  private void reclaimStorage(ModelCluster cluster) throws IOException {
    ObsoleteBackups obsolete = ObsoleteBackups.findBackups(cluster.storage);
    if (cluster.storage.getLineage() > reclaimedLineage) {
      reclaimedLineage = cluster.storage.getLineage();
      eventCounts.merge("reclaim", 1, Integer::sum);
    }
    cluster.markReclaimed();
    obsolete.deleteBackups();
  }

  private List<BackupId> listRetainedBackups() throws IOException {
    return backups.listBackups().stream().filter(id -> id.lineage() >= reclaimedLineage).toList();
  }

  private void checkUnneeded(String key) {
    List<Object> neededNames = new ArrayList<>();
    drills.forEach(drill -> neededNames.addAll(drill.segments));
    clusters.stream()
        .filter(cluster -> cluster.storage.getLineage() >= reclaimedLineage)
        .forEach(cluster -> neededNames.addAll(cluster.segments));
    try {
      List<BackupId> ids = listRetainedBackups();
      for (BackupId id : ids) {
        BackupManifest manifest = backups.readManifest(id);
        neededNames.addAll(manifest.archiveIds());
        neededNames.addAll(manifest.listSharedIds());
        neededNames.add(
            "/%d.%s/%s".formatted(id.lineage(), id.node(), manifest.listChunkDigests().getFirst()));
        if (ids.stream()
                .filter(
                    other -> other.lineage() == id.lineage() && other.sequence() > id.sequence())
                .count()
            < ModelCluster.RETAINED_COUNT) {
          neededNames.add("manifests/" + id);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    assertThat(neededNames)
        .as("removal of key=%s", key)
        .noneMatch(name -> key.contains(name.toString()));
    if (key.contains("/files/") && key.endsWith("/0") && step <= STEP_COUNT) {
      eventCounts.merge(
          reclaimedLineage == 0 ? "deletion" : "deletion after reclaim", 1, Integer::sum);
    }
  }
}
