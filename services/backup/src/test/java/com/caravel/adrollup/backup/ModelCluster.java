package com.caravel.adrollup.backup;

import com.caravel.adrollup.metadata.DocumentId;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.model.settings.LineageSettings;
import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.store.archive.ArchiveId;
import com.caravel.adrollup.store.version.Manifest;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A shard that has only references to archived segments, and uses the real storage protocols. */
final class ModelCluster {
  static final int RETAINED_COUNT = 2;

  final List<ArchiveId> segments;
  ClusterStorage storage;
  private final Set<ArchiveId> uploads = new HashSet<>();
  private final ArchiveSweeper sweeper = new ArchiveSweeper(_ -> {});
  private List<ArchiveId> snapshot = List.of();

  ModelCluster(ClusterStorage storage, List<ArchiveId> segments) {
    this.storage = storage;
    this.segments = new ArrayList<>(segments);
  }

  boolean isDrill() {
    return LineageSettings.isDrill(storage.topology().settings());
  }

  /** Archives a segment that replaces the oldest of three, as a purge does. */
  void replaceSegment(long number) throws IOException {
    ArchiveId id = new ArchiveId(number, 1);
    uploads.add(id);
    try {
      storage.openArchive().writeSegment(id, MemorySegment.ofArray(new byte[3]));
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
    try {
      byte[] chunk = Json.toBytes(snapshot);
      String digest = DocumentId.computeDigest(chunk);
      if (!repository.listChunks(id.getAuthor()).contains(digest)) {
        repository.writeChunk(id.getAuthor(), digest, chunk);
      }
      repository.writeManifest(
          new BackupManifest(
              id,
              storage.topology().clusterId(),
              HashRange.FULL,
              0,
              Coverage.of(new StreamId("east", "east-1", 1), 0, batchCount),
              List.of(
                  new BackupManifest.StoredFile(
                      Manifest.FILE.path(), chunk.length, List.of(digest))),
              "/storage",
              snapshot));
    } finally {
      snapshot = List.of();
    }
    repository.deleteExpiredBackups(0, id.getAuthor(), RETAINED_COUNT);
  }

  void sweepArchive(long watermarkMs) throws IOException, InterruptedException {
    sweeper.runSweep(
        storage,
        () ->
            new ArchiveSweeper.NodeReferences(
                Stream.of(segments, uploads, snapshot)
                    .flatMap(Collection::stream)
                    .collect(Collectors.toSet()),
                watermarkMs,
                watermarkMs),
        0);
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
