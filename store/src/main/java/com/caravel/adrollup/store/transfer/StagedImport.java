package com.caravel.adrollup.store.transfer;

import com.caravel.adrollup.store.SnapshotDescriptor;
import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.SnapshotImport;
import com.caravel.adrollup.store.dictionary.DictionaryFile;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.store.rollup.RollupFile;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.version.Contents;
import com.caravel.adrollup.store.version.Manifest;
import com.caravel.adrollup.transport.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Writes another store's files under new random names. They cannot collide with local files, both
 * stores can go on appending to their copies of a dictionary, and no received name becomes a path.
 */
public final class StagedImport implements SnapshotImport {
  private static final List<String> EXTENSIONS =
      List.of(DictionaryFile.EXTENSION, Segment.EXTENSION, RollupFile.EXTENSION);

  private final StoreDirectory directory;
  private final SnapshotDescriptor descriptor;
  private final Map<String, FileEntry> localEntriesByName = new TreeMap<>();
  private final Set<String> verifiedNames = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean closed = new AtomicBoolean();

  public StagedImport(StoreDirectory directory, SnapshotDescriptor descriptor) {
    this.directory = directory;
    this.descriptor = descriptor;
    for (FileEntry entry : descriptor.files()) {
      String extension = EXTENSIONS.stream().filter(entry.name()::endsWith).findFirst().orElse("");
      localEntriesByName.put(
          entry.name(), new FileEntry(directory.createFileName(extension), entry.sizeBytes()));
    }
  }

  @Override
  public void writeFile(String name, long offset, ByteBuffer contents) throws IOException {
    FileEntry entry = getLocalEntry(name);
    String path = StoreDirectory.getPath(entry.name());
    long endOffset = offset + contents.remaining();
    if (closed.get() || endOffset > entry.sizeBytes() || verifiedNames.contains(name)) {
      throw new IOException(
          "The import does not accept bytes up to endOffset=%d of name=%s"
              .formatted(endOffset, name));
    }
    try (DiskFile file =
        offset == 0 ? directory.getDisk().create(path) : directory.getDisk().open(path)) {
      if (file.size() != offset) {
        throw new IOException(
            "Received offset=%d of name=%s, expected %d".formatted(offset, name, file.size()));
      }
      file.append(contents);
      if (endOffset == entry.sizeBytes()) {
        file.sync();
        Manifest.verifyFile(directory.getDisk(), entry);
        verifiedNames.add(name);
      }
    }
  }

  /**
   * Takes the files over, so that {@link #close} keeps them. Returns false if it was called first.
   */
  public boolean claimFiles() {
    return closed.compareAndSet(false, true);
  }

  /** Opens the received files, each with one reference for the caller. Blocks. */
  public Contents openFiles() throws IOException {
    Manifest manifest = PinnedFiles.decodeManifest(descriptor);
    for (FileEntry entry : manifest.listFiles()) {
      if (!verifiedNames.contains(entry.name())
          || getLocalEntry(entry.name()).sizeBytes() != entry.sizeBytes()) {
        throw new IOException("The import has not received all of name=" + entry.name());
      }
    }
    directory.getDisk().syncDirectory(StoreDirectory.PATH);
    return manifest.renameFiles(entry -> getLocalEntry(entry.name())).openFiles(directory);
  }

  public void deleteFiles() {
    directory.deleteLater(localEntriesByName.values().stream().map(FileEntry::name).toList());
  }

  @Override
  public void close() {
    if (claimFiles()) {
      deleteFiles();
    }
  }

  private FileEntry getLocalEntry(String name) {
    FileEntry entry = localEntriesByName.get(name);
    if (entry == null) {
      throw new IllegalArgumentException("The snapshot has no file with name=" + name);
    }
    return entry;
  }
}
