package com.caravel.adrollup.backup;

import com.caravel.adrollup.metadata.DocumentId;
import com.caravel.adrollup.transport.CorruptFileException;
import com.caravel.adrollup.transport.ObjectStorage;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The manifests of one shard that the storage may still receive. Methods block.
 *
 * <p>{@code pending-manifests/SHARD/ID.DIGEST} is a copy that the author writes before it sends the
 * manifest, and deletes once that write is confirmed. It reserves the sequence number and the
 * chunks. The digest keeps a delayed copy from replacing that of another attempt.
 */
record PendingManifests(ObjectStorage storage, int shardId) {
  private static final Logger LOGGER = LoggerFactory.getLogger(PendingManifests.class);
  private static final Pattern NAME =
      Pattern.compile("(?<id>" + BackupId.TEXT_FORM.pattern() + ")\\.(?<digest>[0-9a-f]{64})");

  record Entry(BackupId id, String digest) {}

  List<Entry> listEntries() throws IOException {
    return storage.listNames(getDirectory()).stream()
        .map(NAME::matcher)
        .filter(Matcher::matches)
        .map(match -> new Entry(BackupId.parse(match.group("id")), match.group("digest")))
        .toList();
  }

  Entry addManifest(BackupManifest manifest) throws IOException {
    byte[] contents = BackupRepository.getManifestFile(manifest.id()).encode(manifest);
    Entry entry = new Entry(manifest.id(), DocumentId.computeDigest(contents));
    storage.putObject(getKey(entry), contents);
    return entry;
  }

  /** Returns the manifest of entry, or null if it is corrupt or was deleted after the listing. */
  @Nullable BackupManifest findManifest(Entry entry) throws IOException {
    try {
      return BackupRepository.getManifestFile(entry.id()).decode(storage.getObject(getKey(entry)));
    } catch (CorruptFileException | NoSuchFileException e) {
      LOGGER.warn("Cannot read key={}: {}", getKey(entry), e.toString());
      return null;
    }
  }

  void deleteEntry(Entry entry) throws IOException {
    storage.deleteObject(getKey(entry));
  }

  private String getKey(Entry entry) {
    return getDirectory() + "/" + entry.id() + "." + entry.digest();
  }

  private String getDirectory() {
    return "pending-manifests/" + shardId;
  }
}
