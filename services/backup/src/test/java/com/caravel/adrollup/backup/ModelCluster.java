package com.caravel.adrollup.backup;

import com.caravel.adrollup.metadata.DocumentId;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.model.settings.LineageSettings;
import com.caravel.adrollup.model.settings.LineageState;
import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.store.ArchiveId;
import com.caravel.adrollup.store.archive.ArchiveRepository;
import com.caravel.adrollup.store.archive.ArchiveRepository.Use;
import com.caravel.adrollup.store.archive.PartScheduler;
import com.caravel.adrollup.store.version.Manifest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A shard that has only references to archived segments and a sealed file, and uses the real
 * storage protocols.
 */
final class ModelCluster {
  static final int RETAINED_COUNT = 2;

  final List<ArchiveId> segments;
  ClusterStorage storage;
  private final Set<ArchiveId> uploads = new HashSet<>();
  private final List<Sweeper> sweepers =
      List.of(
          new ArchiveSweeper(Use.ARCHIVE, _ -> {}),
          new ArchiveSweeper(Use.BACKUP, _ -> {}),
          new PreviousArchives(_ -> {}));
  private final BackupPruner pruner = new BackupPruner();
  private final Map<ArchiveId.WholeFile, byte[]> sealedFiles = new HashMap<>();
  private Map<ArchiveId.WholeFile, byte[]> pinnedFiles = Map.of();
  private List<ArchiveId> snapshot = List.of();

  ModelCluster(ClusterStorage storage, List<ArchiveId> segments) {
    this.storage = storage;
    this.segments = new ArrayList<>(segments);
  }

  boolean isDrill() {
    return LineageState.read(storage.topology().settings()).isDrill();
  }

  /** Replaces the sealed file on the disk. */
  void sealFile(long number) {
    byte[] contents = Json.toBytes(number);
    sealedFiles.clear();
    sealedFiles.put(
        new ArchiveId.WholeFile(DocumentId.computeDigest(contents), contents.length), contents);
  }

  /**
   * Archives the sealed file, or else a new one. It replaces the oldest of three, as in a purge.
   */
  void replaceSegment(long number) throws IOException {
    if (sealedFiles.isEmpty()) {
      sealFile(number);
    }
    ArchiveId.WholeFile id = sealedFiles.keySet().iterator().next();
    byte[] contents = sealedFiles.get(id);
    uploads.add(id);
    try {
      storage
          .openArchive()
          .storeFile(id, Use.ARCHIVE, (_, _) -> contents, PartScheduler.SEQUENTIAL);
      sealedFiles.remove(id);
      segments.add(id);
    } finally {
      uploads.remove(id);
    }
    if (segments.size() > 2) {
      segments.removeFirst();
    }
  }

  /** Omits the ownership check of the schedule, as if the process had paused after it. */
  void writeBackup(long batchCount) throws IOException {
    BackupRepository repository = storage.openBackups();
    var id = new BackupId(0, storage.getLineage(), batchCount, "central-1");
    snapshot = List.copyOf(segments);
    pinnedFiles = Map.copyOf(sealedFiles);
    try {
      List<BackupManifest.StoredFile> files = new ArrayList<>();
      for (ArchiveId.WholeFile file : pinnedFiles.keySet()) {
        ArchiveRepository shared = repository.getSharedFiles(storage.topology().clusterId());
        if (!shared.getObjects(file).isUnchanged()) {
          shared.storeFile(
              file, Use.BACKUP, (_, _) -> pinnedFiles.get(file), PartScheduler.SEQUENTIAL);
        }
        files.add(
            new BackupManifest.StoredFile(
                "store/sealed", file.sizeBytes(), List.of(), file.contentHash(), null));
      }
      byte[] chunk = Json.toBytes(snapshot);
      String digest = DocumentId.computeDigest(chunk);
      if (!repository.listChunks(id.getAuthor()).containsKey(digest)) {
        repository.writeChunk(id.getAuthor(), digest, chunk);
      }
      files.add(new BackupManifest.StoredFile(Manifest.FILE.path(), chunk.length, List.of(digest)));
      repository.writeManifest(
          new BackupManifest(
              id,
              storage.topology().clusterId(),
              HashRange.FULL,
              0,
              Coverage.of(new StreamId("east", "east-1", 1), 0, batchCount),
              files,
              "/storage",
              snapshot));
    } finally {
      snapshot = List.of();
      pinnedFiles = Map.of();
    }
    pruner.deleteExpiredBackups(
        repository,
        0,
        id.getAuthor(),
        RETAINED_COUNT,
        new UpgradeBackups(storage).listRetainedBackups());
  }

  void sweepArchive(long watermarkMs) throws IOException, InterruptedException {
    for (Sweeper sweeper : sweepers) {
      sweeper.runSweep(
          storage,
          () ->
              new ArchiveSweeper.NodeReferences(
                  Stream.of(segments, uploads, snapshot)
                      .flatMap(Collection::stream)
                      .collect(Collectors.toSet()),
                  Stream.of(sealedFiles, pinnedFiles)
                      .flatMap(files -> files.keySet().stream())
                      .collect(Collectors.toSet()),
                  watermarkMs,
                  watermarkMs),
          0);
    }
  }

  void markReclaimed() {
    Topology topology = storage.topology();
    storage =
        new ClusterStorage(
            topology.withSettings(
                topology
                    .settings()
                    .with(LineageSettings.RECLAIMED.key(), Integer.toString(storage.getLineage()))),
            storage.factory());
  }
}
