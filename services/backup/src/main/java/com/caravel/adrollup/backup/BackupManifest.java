package com.caravel.adrollup.backup;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.store.archive.ArchiveId;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A complete description of one backup of one shard and of all documents.
 *
 * @param range identifies the shard, because a cancelled split frees the ids of its children
 * @param coverage the batches whose events the backup holds
 * @param files in the order of restoration, which ends with the store's manifest
 * @param archiveIds the archived segments that the files refer to, and the backup does not copy
 */
public record BackupManifest(
    BackupId id,
    String clusterId,
    HashRange range,
    long createdAtMs,
    Coverage coverage,
    List<StoredFile> files,
    String archiveUrl,
    List<ArchiveId> archiveIds) {
  /**
   * A file of a data directory.
   *
   * @param chunks the SHA-256 digests of its consecutive parts
   */
  public record StoredFile(String path, long sizeBytes, List<String> chunks) {
    private static final Pattern PATH = Pattern.compile("\\w+(/\\w[\\w.-]*){1,2}");

    public StoredFile {
      if (!PATH.matcher(path).matches()) {
        throw new IllegalArgumentException("path=%s is outside a data directory".formatted(path));
      }
    }
  }

  /** Throws unless the backup belongs to the cluster of topology. */
  public void checkCluster(Topology topology) throws IOException {
    if (!clusterId.equals(topology.getStorageClusterId())) {
      throw new IOException(
          "backup=%s has cluster_id=%s, expected %s"
              .formatted(id, clusterId, topology.getStorageClusterId()));
    }
  }

  List<String> listChunkDigests() {
    return files.stream().flatMap(file -> file.chunks().stream()).toList();
  }

  public long computeSizeBytes() {
    return files.stream().mapToLong(StoredFile::sizeBytes).sum();
  }

  Set<String> listPaths() {
    return files.stream().map(StoredFile::path).collect(Collectors.toSet());
  }
}
