package com.caravel.adrollup.metadata;

import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.DiskReserve;
import com.caravel.adrollup.transport.UnreadableFileException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The revisions on this node's disk that may not be in the log yet. {@link DocumentImporter} moves
 * them there. Thread-safe; methods that use the disk block.
 *
 * <p>Format version 1, in which earlier releases kept all documents: {@code documents/v1/} has one
 * file per document, named by its {@link DocumentId}, which includes the checksum, and holding just
 * the content.
 */
final class LocalDocuments {
  private static final Logger LOGGER = LoggerFactory.getLogger(LocalDocuments.class);
  private static final String DIRECTORY = "documents/v1";

  private final Disk disk;
  private final NavigableMap<String, DocumentId> idsByKey = new ConcurrentSkipListMap<>();

  LocalDocuments(Disk disk) throws IOException {
    this.disk = disk;
    disk.createDirectory(DIRECTORY);
    // A previous process may have ended between a rename and the directory's fsync.
    disk.syncDirectory(DIRECTORY);
    for (String fileName : disk.list(DIRECTORY)) {
      if (DocumentId.isValid(fileName)) {
        keepNewerRevision(DocumentId.parse(fileName));
      } else {
        disk.delete(DIRECTORY + '/' + fileName);
      }
    }
  }

  boolean isEmpty() {
    return idsByKey.isEmpty();
  }

  /** Returns whether a document has another name than name. */
  boolean hasOtherName(String name) {
    return idsByKey.values().stream().anyMatch(id -> !id.name().equals(name));
  }

  /** Returns the ids whose keys start with keyPrefix, in key order. */
  List<DocumentId> listIds(String keyPrefix) {
    return List.copyOf(idsByKey.subMap(keyPrefix, keyPrefix + Character.MAX_VALUE).values());
  }

  @Nullable DocumentId findRevision(String kind, String name) {
    return idsByKey.get(DocumentId.createKey(kind, name));
  }

  /** Durably stores a revision, unless this node has it or a newer one. */
  synchronized void writeContent(DocumentId id, byte[] content) throws IOException {
    if (!DocumentId.computeDigest(content).equals(id.digest())) {
      throw new IOException("The content of document=%s does not match its digest".formatted(id));
    }
    if (id.supersedes(idsByKey.get(id.getKey()))) {
      preserveDisplacedEntry(id);
      if (id.kind().equals(DocumentId.READ_KIND)) {
        DiskReserve.runAppend(
            disk, content.length, () -> disk.writeAtomically(getPath(id), content));
      } else {
        disk.writeAtomically(getPath(id), content);
      }
      keepNewerRevision(id);
    }
  }

  /** Returns the content, or null. A corrupt revision is deleted. */
  byte @Nullable [] readContent(DocumentId id) throws IOException {
    if (!id.equals(idsByKey.get(id.getKey()))) {
      return null;
    }
    try {
      byte[] content = disk.readAll(getPath(id));
      if (DocumentId.computeDigest(content).equals(id.digest())) {
        return content;
      }
    } catch (NoSuchFileException | UnreadableFileException _) {
      // Unless the revision has just been replaced or imported, it is corrupt.
    }
    if (deleteRevision(id)) {
      LOGGER.error("File {} was missing or corrupt", getPath(id));
    }
    return null;
  }

  /** Deletes those of ids that no newer revision has replaced. */
  void deleteRevisions(List<DocumentId> ids) throws IOException {
    for (DocumentId id : ids) {
      var _ = deleteRevision(id);
    }
  }

  static String getPath(DocumentId id) {
    return DIRECTORY + '/' + id;
  }

  private synchronized boolean deleteRevision(DocumentId id) throws IOException {
    boolean isStored = idsByKey.remove(id.getKey(), id);
    if (isStored) {
      disk.delete(getPath(id));
    }
    return isStored;
  }

  /** Copies the ledger entry that successor is about to replace, if it may have been confirmed. */
  private void preserveDisplacedEntry(DocumentId successor) throws IOException {
    DocumentId current = idsByKey.get(successor.getKey());
    if (current != null && Ledger.isDisplacedBy(current, successor)) {
      byte[] content = readContent(current);
      if (content != null) {
        writeContent(Ledger.createDisplacedId(current), content);
      }
    }
  }

  private void keepNewerRevision(DocumentId id) throws IOException {
    DocumentId obsolete =
        id.supersedes(idsByKey.get(id.getKey())) ? idsByKey.put(id.getKey(), id) : id;
    if (obsolete != null) {
      disk.delete(getPath(obsolete));
    }
  }
}
