package com.caravel.adrollup.store.transfer;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.store.SnapshotDescriptor;
import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.SnapshotImport;
import com.caravel.adrollup.store.cube.CubeFile;
import com.caravel.adrollup.store.dictionary.DictionaryFile;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.store.rollup.RollupFile;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.version.Contents;
import com.caravel.adrollup.store.version.Manifest;
import com.caravel.adrollup.transport.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Writes another store's files under new random names. They cannot collide with local files, both
 * stores can go on appending to their copies of a dictionary, and no received name becomes a path.
 */
public final class StagedImport implements SnapshotImport {
  private static final List<String> EXTENSIONS =
      List.of(
          DictionaryFile.EXTENSION,
          DictionaryFile.IMMUTABLE_EXTENSION,
          Segment.EXTENSION,
          RollupFile.EXTENSION,
          CubeFile.EXTENSION);

  private final StoreDirectory directory;

  private final @Nullable CorruptDays corruptDays;
  private final Map<String, FileEntry> localEntriesByName = new ConcurrentSkipListMap<>();

  /** The local files, or prefixes of dictionaries, that are synced and verified. */
  private final Map<String, FileEntry> verifiedEntriesByName = new ConcurrentHashMap<>();

  private final AtomicBoolean closed = new AtomicBoolean();

  private volatile SnapshotDescriptor descriptor;

  /** Receives all files of descriptor. */
  public StagedImport(StoreDirectory directory, SnapshotDescriptor descriptor) {
    this(directory, descriptor, null);
  }

  private StagedImport(
      StoreDirectory directory, SnapshotDescriptor descriptor, @Nullable CorruptDays corruptDays) {
    this.directory = directory;
    this.descriptor = descriptor;
    this.corruptDays = corruptDays;
    advanceSnapshot(descriptor);
  }

  /** Receives only the files that replace corruptDays, if descriptor has suitable ones. */
  public static StagedImport createForCorruptDays(
      StoreDirectory directory, SnapshotDescriptor descriptor, CorruptDays corruptDays) {
    return new StagedImport(
        directory,
        descriptor,
        corruptDays.isRepairableFrom(decodeManifest(descriptor)) ? corruptDays : null);
  }

  /** Dictionaries must also be loaded, and small files fill the gaps at the end. */
  @Override
  public List<FileEntry> getRequiredFiles() {
    return descriptor.files().stream()
        .filter(entry -> localEntriesByName.containsKey(entry.name()) && !isVerified(entry.name()))
        .sorted(
            Comparator.comparing(StagedImport::isDictionary)
                .thenComparingLong(FileEntry::sizeBytes)
                .reversed())
        .toList();
  }

  @Override
  public long getReceivedBytes(String name) {
    FileEntry verified = verifiedEntriesByName.get(name);
    return verified == null ? 0 : verified.sizeBytes();
  }

  @Override
  public void advanceSnapshot(SnapshotDescriptor later) {
    Set<String> obsoleteNames = new TreeSet<>(localEntriesByName.keySet());
    for (FileEntry entry : selectContents(later).listFiles()) {
      String extension = EXTENSIONS.stream().filter(entry.name()::endsWith).findFirst().orElse("");
      String localName =
          obsoleteNames.remove(entry.name())
              ? getLocalEntry(entry.name()).name()
              : directory.createFileName(extension);
      localEntriesByName.put(entry.name(), entry.withName(localName));
    }
    directory.deleteLater(obsoleteNames.stream().map(name -> getLocalEntry(name).name()).toList());
    localEntriesByName.keySet().removeAll(obsoleteNames);
    verifiedEntriesByName.keySet().removeAll(obsoleteNames);
    descriptor = later;
  }

  @Override
  public List<Callable<Boolean>> createPreloadTasks(String name) {
    return List.of();
  }

  /** Returns the coverage of the other store, which can exceed that of {@link #openFiles}. */
  public Coverage getSourceCoverage() {
    return descriptor.coverage();
  }

  /** Returns false if a commit has superseded the local files that the import keeps. Blocks. */
  public boolean isCurrent() {
    try {
      return corruptDays == null
          || corruptDays.manifest().equals(Manifest.FILE.read(directory.getDisk()));
    } catch (IOException e) {
      return false;
    }
  }

  @Override
  public void writeFile(String name, long offset, ByteBuffer contents) throws IOException {
    FileEntry entry = getLocalEntry(name);
    String path = StoreDirectory.getPath(entry.name());
    long endOffset = offset + contents.remaining();
    if (closed.get() || endOffset > entry.sizeBytes() || isVerified(name)) {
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
        verifiedEntriesByName.put(name, entry);
      }
    }
  }

  @Override
  public void syncFile(String name) throws IOException {
    try (DiskFile file =
        directory.getDisk().open(StoreDirectory.getPath(getLocalEntry(name).name()))) {
      file.sync();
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
    Manifest manifest = selectContents(descriptor);
    for (FileEntry entry : manifest.listFiles()) {
      if (!isVerified(entry.name())
          || getLocalEntry(entry.name()).sizeBytes() != entry.sizeBytes()) {
        throw new IOException("The import has not received all of name=" + entry.name());
      }
    }
    directory.getDisk().syncDirectory(StoreDirectory.PATH);
    Manifest received = manifest.renameFiles(entry -> getLocalEntry(entry.name()));
    return (corruptDays == null ? received : corruptDays.applyReplacement(received))
        .openFiles(directory);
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

  private boolean isVerified(String name) {
    return getLocalEntry(name).equals(verifiedEntriesByName.get(name));
  }

  private Manifest selectContents(SnapshotDescriptor snapshot) {
    Manifest peer = decodeManifest(snapshot);
    if (corruptDays != null && !corruptDays.isRepairableFrom(peer)) {
      throw new IllegalStateException("The snapshot can no longer replace the corrupt days");
    }
    return corruptDays == null ? peer : corruptDays.selectReplacement(peer);
  }

  private static Manifest decodeManifest(SnapshotDescriptor snapshot) {
    try {
      return PinnedFiles.decodeManifest(snapshot);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean isDictionary(FileEntry entry) {
    return entry.name().endsWith(DictionaryFile.EXTENSION);
  }
}
