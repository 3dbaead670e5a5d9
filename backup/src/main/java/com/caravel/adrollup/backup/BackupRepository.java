package com.caravel.adrollup.backup;

import com.caravel.adrollup.backup.BackupManifest.StoredFile;
import com.caravel.adrollup.backup.storage.ObjectStorages;
import com.caravel.adrollup.metadata.DocumentId;
import com.caravel.adrollup.store.archive.ArchiveId;
import com.caravel.adrollup.store.archive.ArchiveRepository;
import com.caravel.adrollup.store.version.Manifest;
import com.caravel.adrollup.transport.CorruptFileException;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.DiskFile;
import com.caravel.adrollup.transport.ObjectStorage;
import com.caravel.adrollup.transport.StateFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The backups of one cluster. Methods block.
 *
 * <p>Format version 1: {@code manifests/ID} is a {@link BackupManifest} in the encoding of {@link
 * StateFile}, written after its chunks; {@code chunks/NODE/DIGEST} is a part of a file. A node
 * writes and deletes only its own objects, so the storage needs no lock or conditional write.
 */
public record BackupRepository(ObjectStorage storage) {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupRepository.class);
  private static final String MANIFEST_DIRECTORY = "manifests";

  /** Opens a value of {@code backup_url} with the credentials in this process's environment. */
  public static BackupRepository open(String url) throws IOException {
    return new BackupRepository(ObjectStorages.openStorage(url));
  }

  /** Returns the complete backups by shard, oldest first. */
  public List<BackupId> listBackups() throws IOException {
    return storage.listNames(MANIFEST_DIRECTORY).stream()
        .filter(BackupId.TEXT_FORM.asMatchPredicate())
        .map(BackupId::parse)
        .sorted(BackupId.ORDER)
        .toList();
  }

  public List<BackupId> listBackups(int shardId) throws IOException {
    return listBackups().stream().filter(id -> id.shard() == shardId).toList();
  }

  public BackupManifest readManifest(BackupId id) throws IOException {
    StateFile<BackupManifest> file = getManifestFile(id);
    return file.decode(storage.getObject(file.path()));
  }

  /** Returns the manifest of id, or null if it is corrupt. Any other failure is thrown. */
  public @Nullable BackupManifest findIntactManifest(BackupId id) throws IOException {
    try {
      return readManifest(id);
    } catch (CorruptFileException e) {
      LOGGER.warn("Ignoring backup={}: {}", id, e.getMessage());
      return null;
    }
  }

  /** Returns the last intact manifest of ids, or null if there is none. */
  public @Nullable BackupManifest findNewestManifest(List<BackupId> ids) throws IOException {
    for (BackupId id : ids.reversed()) {
      BackupManifest manifest = findIntactManifest(id);
      if (manifest != null) {
        return manifest;
      }
    }
    return null;
  }

  /** Reads every object of the backups once, and describes each missing or corrupt one. */
  public List<String> verifyBackups(List<BackupId> ids) throws IOException {
    List<String> problems = new ArrayList<>();
    Set<String> intactKeys = new HashSet<>();
    for (BackupId id : ids) {
      List<IOException> failures = findFailures(id, intactKeys);
      // Its node may have deleted an expired backup meanwhile.
      if (!failures.isEmpty() && listBackups().contains(id)) {
        failures.forEach(failure -> problems.add("backup=%s: %s".formatted(id, failure)));
      }
    }
    return problems;
  }

  /** Copies a backup into a data directory without a store. It may be interrupted and repeated. */
  public void restoreBackup(BackupManifest manifest, Disk disk) throws IOException {
    if (disk.exists(Manifest.FILE.path())) {
      throw new IOException("data_dir already holds a store; move its contents away first");
    }
    for (StoredFile file : manifest.files()) {
      String directory = Disk.getParent(file.path());
      String temporaryPath = file.path() + ".tmp";
      disk.createDirectory(directory);
      try (DiskFile target = disk.create(temporaryPath)) {
        for (String digest : file.chunks()) {
          target.append(ByteBuffer.wrap(readChunk(manifest.id().node(), digest)));
        }
        target.sync();
      }
      disk.rename(temporaryPath, file.path());
      disk.syncDirectory(directory);
    }
  }

  void writeManifest(BackupManifest manifest) throws IOException {
    StateFile<BackupManifest> file = getManifestFile(manifest.id());
    storage.putObject(file.path(), file.encode(manifest));
  }

  Set<String> listChunks(String nodeName) throws IOException {
    return new HashSet<>(storage.listNames(getChunkDirectory(nodeName)));
  }

  void writeChunk(String nodeName, String digest, byte[] contents) throws IOException {
    storage.putObject(getChunkKey(nodeName, digest), contents);
  }

  /**
   * Deletes the backups of nodeName that are not among the shard's newest retainedCount, and its
   * unreferenced chunks. Only that node may call this, and not while it writes a backup.
   */
  void deleteExpiredBackups(int shardId, String nodeName, int retainedCount) throws IOException {
    List<BackupId> ids = listBackups(shardId);
    Set<String> unusedChunks = listChunks(nodeName);
    for (int index = 0; index < ids.size(); index++) {
      BackupId id = ids.get(index);
      if (!id.node().equals(nodeName)) {
        continue;
      }
      if (index < ids.size() - retainedCount) {
        storage.deleteObject(getManifestFile(id).path());
      } else {
        BackupManifest manifest = findIntactManifest(id);
        if (manifest != null) {
          listChunkDigests(manifest).forEach(unusedChunks::remove);
        }
      }
    }
    for (String digest : unusedChunks) {
      storage.deleteObject(getChunkKey(nodeName, digest));
    }
  }

  private List<IOException> findFailures(BackupId id, Set<String> intactKeys) {
    BackupManifest manifest;
    try {
      manifest = readManifest(id);
    } catch (IOException e) {
      return List.of(e);
    }
    List<IOException> failures = findMissingSegments(manifest, intactKeys);
    for (String digest : listChunkDigests(manifest)) {
      String key = getChunkKey(id.node(), digest);
      try {
        if (!intactKeys.contains(key)) {
          readChunk(id.node(), digest);
          intactKeys.add(key);
        }
      } catch (IOException e) {
        failures.add(e);
      }
    }
    return failures;
  }

  private static List<IOException> findMissingSegments(
      BackupManifest manifest, Set<String> intactKeys) {
    List<IOException> failures = new ArrayList<>();
    for (ArchiveId archiveId : manifest.archiveIds()) {
      try {
        if (!intactKeys.contains(archiveId.toString())) {
          new ArchiveRepository(
                  ObjectStorages.openStorage(manifest.archiveUrl()), manifest.clusterId())
              .checkSegmentExists(archiveId);
          intactKeys.add(archiveId.toString());
        }
      } catch (IOException e) {
        failures.add(e);
      }
    }
    return failures;
  }

  private static List<String> listChunkDigests(BackupManifest manifest) {
    return manifest.files().stream().flatMap(file -> file.chunks().stream()).toList();
  }

  private byte[] readChunk(String nodeName, String digest) throws IOException {
    String key = getChunkKey(nodeName, digest);
    byte[] contents = storage.getObject(key);
    if (!DocumentId.computeDigest(contents).equals(digest)) {
      throw new CorruptFileException(key, "its SHA-256 digest differs from its name");
    }
    return contents;
  }

  private static StateFile<BackupManifest> getManifestFile(BackupId id) {
    return new StateFile<>(MANIFEST_DIRECTORY + "/" + id, 1, BackupManifest.class);
  }

  private static String getChunkDirectory(String nodeName) {
    return "chunks/" + nodeName;
  }

  private static String getChunkKey(String nodeName, String digest) {
    return getChunkDirectory(nodeName) + "/" + digest;
  }
}
