package com.caravel.adrollup.backup;

import com.caravel.adrollup.backup.BackupManifest.StoredFile;
import com.caravel.adrollup.metadata.DocumentId;
import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.store.FileSnapshot;
import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.dictionary.DictionaryFile;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.store.version.Manifest;
import com.caravel.adrollup.transport.CorruptFileException;
import com.caravel.adrollup.transport.Disk;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Uploads the chunks of one backup that the repository lacks. Methods block. */
final class BackupWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupWriter.class);
  private static final int CHUNK_BYTES = 16 << 20;

  private final BackupRepository repository;
  private final BackupId.Author author;
  private final Set<String> storedChunks;
  private final Map<String, StoredFile> previousFilesByPath = new HashMap<>();
  private final List<StoredFile> files = new ArrayList<>();
  private long uploadedBytes;

  BackupWriter(BackupRepository repository, BackupId.Author author, List<StoredFile> previousFiles)
      throws IOException {
    this.repository = repository;
    this.author = author;
    storedChunks = repository.listChunks(author);
    previousFiles.forEach(file -> previousFilesByPath.put(file.path(), file));
  }

  /** Adds every document, and fails if one of the previous backup is missing from the cluster. */
  void addDocuments(DocumentStore documents) throws IOException, InterruptedException {
    List<DocumentId> ids = documents.listAllDocuments();
    Set<String> keys = ids.stream().map(DocumentId::getKey).collect(Collectors.toSet());
    for (String path : previousFilesByPath.keySet()) {
      if (!Disk.getParent(path).equals(StoreDirectory.PATH)
          && !keys.contains(DocumentId.parse(path.substring(path.lastIndexOf('/') + 1)).getKey())) {
        throw new IOException(
            "The cluster lacks %s of the previous backup; restore that first".formatted(path));
      }
    }
    for (DocumentId id : ids) {
      if (!reuseFile(DocumentStore.getPath(id))) {
        byte[] content = documents.readLocalContent(id);
        if (content == null) {
          throw new IOException("document=%s was replaced during the backup".formatted(id));
        }
        addSmallFile(DocumentStore.getPath(id), content);
      }
    }
  }

  /** Adds the files of snapshot, which is a snapshot of the store on disk. Call this last. */
  void addStore(FileSnapshot snapshot, Disk disk, BiConsumer<String, String> corruptionListener)
      throws IOException {
    for (FileEntry entry : snapshot.getDescriptor().files()) {
      String path = StoreDirectory.getPath(entry.name());
      // Dictionaries grow, so their paths do not identify their contents.
      if (!path.endsWith(DictionaryFile.EXTENSION) && reuseFile(path)) {
        continue;
      }
      try {
        Manifest.verifyFile(disk, entry);
      } catch (CorruptFileException e) {
        corruptionListener.accept(entry.name(), String.valueOf(e.getMessage()));
        throw e;
      } catch (NoSuchFileException e) {
        LOGGER.debug("Compaction has read and deleted {}; uploading its mapping", path, e);
      }
      List<String> chunks = new ArrayList<>();
      for (long offset = 0; offset < entry.sizeBytes(); offset += CHUNK_BYTES) {
        chunks.add(uploadChunk(snapshot.readFile(entry.name(), offset, CHUNK_BYTES).array()));
      }
      files.add(new StoredFile(path, entry.sizeBytes(), chunks));
    }
    addSmallFile(
        Manifest.FILE.path(), Base64.getDecoder().decode(snapshot.getDescriptor().manifest()));
  }

  List<StoredFile> getFiles() {
    return List.copyOf(files);
  }

  long getUploadedBytes() {
    return uploadedBytes;
  }

  /** Adds an immutable file without reading it, if this node has uploaded all of its chunks. */
  private boolean reuseFile(String path) {
    StoredFile previous = previousFilesByPath.get(path);
    return previous != null && storedChunks.containsAll(previous.chunks()) && files.add(previous);
  }

  private void addSmallFile(String path, byte[] contents) throws IOException {
    files.add(new StoredFile(path, contents.length, List.of(uploadChunk(contents))));
  }

  private String uploadChunk(byte[] contents) throws IOException {
    String digest = DocumentId.computeDigest(contents);
    if (storedChunks.add(digest)) {
      repository.writeChunk(author, digest, contents);
      uploadedBytes += contents.length;
    }
    return digest;
  }
}
