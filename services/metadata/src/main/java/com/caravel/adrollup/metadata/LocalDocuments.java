package com.caravel.adrollup.metadata;

import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.DiskReserve;
import com.caravel.adrollup.transport.Message;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest revision of each document on this node's disk. Thread-safe; methods may block.
 *
 * <p>Format version 1: {@code documents/v1/} has one file per document, named by its {@link
 * DocumentId}, which includes the checksum, and holding just the content.
 */
final class LocalDocuments {
  private static final Logger LOGGER = LoggerFactory.getLogger(LocalDocuments.class);
  private static final String DIRECTORY = "documents/v1";

  private final Disk disk;
  private final NavigableMap<String, DocumentId> idsByKey = new ConcurrentSkipListMap<>();
  private final Set<String> copiedPeers = ConcurrentHashMap.newKeySet();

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

  /** Returns the ids whose keys start with keyPrefix, in key order, without blocking. */
  List<DocumentId> listIds(String keyPrefix) {
    return List.copyOf(idsByKey.subMap(keyPrefix, keyPrefix + Character.MAX_VALUE).values());
  }

  /** Records that this node has just copied every document of peer. */
  void markCopied(String peer) {
    copiedPeers.add(peer);
  }

  /** Returns the peers that may hold the only copy of a revision that this disk has lost. */
  List<String> selectUncopied(List<String> peers) {
    return peers.stream().filter(peer -> !copiedPeers.contains(peer)).toList();
  }

  boolean needsRevision(DocumentId id) {
    return id.supersedes(idsByKey.get(id.getKey()));
  }

  /** Durably stores a revision, unless this node has it or a newer one. */
  synchronized void writeContent(DocumentId id, byte[] content) throws IOException {
    if (!DocumentId.computeDigest(content).equals(id.digest())) {
      throw new IOException("The content of document=%s does not match its digest".formatted(id));
    }
    if (needsRevision(id)) {
      preserveDisplacedEntry(id);
      // The check before a deletion writes the ledger's last entry again.
      if (id.kind().equals(DocumentId.EXPIRY_KIND) || id.kind().equals(Ledger.DOCUMENT_KIND)) {
        DiskReserve.writeExpiryFile(disk, getPath(id), content);
      } else if (id.kind().equals(DocumentId.READ_KIND)
          || id.kind().equals(DocumentId.REPEATS_KIND)) {
        DiskReserve.runAppend(
            disk, content.length, () -> disk.writeAtomically(getPath(id), content));
      } else {
        disk.writeAtomically(getPath(id), content);
      }
      keepNewerRevision(id);
    }
  }

  /** Returns the content, or null. A corrupt revision is forgotten, so that it is copied again. */
  synchronized byte @Nullable [] readContent(DocumentId id) throws IOException {
    if (!id.equals(idsByKey.get(id.getKey()))) {
      return null;
    }
    byte[] content = disk.exists(getPath(id)) ? disk.readAll(getPath(id)) : null;
    if (content == null || !DocumentId.computeDigest(content).equals(id.digest())) {
      forgetCorruptRevision(id);
      return null;
    }
    return content;
  }

  /** Works like {@link #readContent}. The stream stays readable if the revision is replaced. */
  @Nullable InputStream openContent(DocumentId id) throws IOException {
    ContentStream content = openFile(id);
    boolean isIntact = false;
    try {
      isIntact = content != null && content.computeDigest().equals(id.digest());
    } finally {
      if (!isIntact && content != null) {
        content.close();
      }
    }
    if (!isIntact) {
      forgetCorruptRevision(id);
    }
    return isIntact ? content : null;
  }

  /** Returns the id of the document with key, and its content as the payload. */
  synchronized Message<DocumentId> readNewestRevision(String key) throws IOException {
    DocumentId id = idsByKey.get(key);
    byte[] content = id == null ? null : readContent(id);
    if (id == null || content == null) {
      throw new NoSuchFileException(key);
    }
    return new Message<>(id, ByteBuffer.wrap(content));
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

  private synchronized @Nullable ContentStream openFile(DocumentId id) throws IOException {
    return disk.exists(getPath(id)) ? new ContentStream(disk.open(getPath(id))) : null;
  }

  private synchronized void forgetCorruptRevision(DocumentId id) {
    if (idsByKey.remove(id.getKey(), id)) {
      LOGGER.error("File {} is missing or corrupt, and will be copied from a peer", getPath(id));
      copiedPeers.clear();
    }
  }

  private void keepNewerRevision(DocumentId id) throws IOException {
    DocumentId obsolete = needsRevision(id) ? idsByKey.put(id.getKey(), id) : id;
    if (obsolete != null) {
      disk.delete(getPath(obsolete));
    }
  }

  static String getPath(DocumentId id) {
    return DIRECTORY + '/' + id;
  }
}
