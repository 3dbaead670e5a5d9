package com.caravel.adrollup.backup;

import com.caravel.adrollup.backup.storage.ObjectStorages;
import com.caravel.adrollup.metadata.DocumentId;
import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.transport.CorruptFileException;
import com.caravel.adrollup.transport.ObjectStorage;
import com.caravel.adrollup.transport.StateFile;
import java.io.IOException;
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
 * StateFile}, written after its chunks; {@code chunks/LINEAGE.NODE/DIGEST} is a part of a file. A
 * node writes and deletes only its own objects, so the storage needs no lock or conditional write.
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

  /** Returns the newest intact manifest of shard, or null if there is none. */
  public @Nullable BackupManifest findNewestManifest(Shard shard) throws IOException {
    return findNewestManifest(listBackups(shard.id()), shard.range());
  }

  /** Returns the last intact manifest of ids that has range, or null if there is none. */
  @Nullable BackupManifest findNewestManifest(List<BackupId> ids, HashRange range)
      throws IOException {
    for (BackupId id : ids.reversed()) {
      BackupManifest manifest = findIntactManifest(id);
      if (manifest != null && range.equals(manifest.range())) {
        return manifest;
      }
    }
    return null;
  }

  void writeManifest(BackupManifest manifest) throws IOException {
    StateFile<BackupManifest> file = getManifestFile(manifest.id());
    storage.putObject(file.path(), file.encode(manifest));
  }

  Set<String> listChunks(BackupId.Author author) throws IOException {
    return new HashSet<>(storage.listNames(getChunkDirectory(author)));
  }

  void writeChunk(BackupId.Author author, String digest, byte[] contents) throws IOException {
    storage.putObject(getChunkKey(author, digest), contents);
  }

  /**
   * Deletes the backups of author that are not among the newest retainedCount of its shard and
   * lineage, and its unreferenced chunks. Only the author may call this, and not while it writes a
   * backup.
   */
  void deleteExpiredBackups(int shardId, BackupId.Author author, int retainedCount)
      throws IOException {
    List<BackupId> ids =
        listBackups(shardId).stream().filter(id -> id.lineage() == author.lineage()).toList();
    Set<String> unusedChunks = listChunks(author);
    for (int index = 0; index < ids.size(); index++) {
      BackupId id = ids.get(index);
      if (!id.getAuthor().equals(author)) {
        continue;
      }
      if (index < ids.size() - retainedCount) {
        deleteManifest(id);
      } else {
        BackupManifest manifest = findIntactManifest(id);
        if (manifest != null) {
          manifest.listChunkDigests().forEach(unusedChunks::remove);
        }
      }
    }
    deleteChunks(author, unusedChunks);
  }

  void deleteManifest(BackupId id) throws IOException {
    storage.deleteObject(getManifestFile(id).path());
  }

  void deleteChunks(BackupId.Author author, Set<String> digests) throws IOException {
    for (String digest : digests) {
      storage.deleteObject(getChunkKey(author, digest));
    }
  }

  byte[] readChunk(BackupId.Author author, String digest) throws IOException {
    return readObject(getChunkKey(author, digest), digest);
  }

  byte[] readObject(String key, String digest) throws IOException {
    byte[] contents = storage.getObject(key);
    if (!DocumentId.computeDigest(contents).equals(digest)) {
      throw new CorruptFileException(key, "its SHA-256 digest differs from its name");
    }
    return contents;
  }

  private static StateFile<BackupManifest> getManifestFile(BackupId id) {
    return new StateFile<>(MANIFEST_DIRECTORY + "/" + id, 1, BackupManifest.class);
  }

  private static String getChunkDirectory(BackupId.Author author) {
    return "chunks/" + author.lineage() + "." + author.node();
  }

  private static String getChunkKey(BackupId.Author author, String digest) {
    return getChunkDirectory(author) + "/" + digest;
  }
}
