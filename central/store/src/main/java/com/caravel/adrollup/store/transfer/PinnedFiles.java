package com.caravel.adrollup.store.transfer;

import com.caravel.adrollup.store.FileSnapshot;
import com.caravel.adrollup.store.RowDigest;
import com.caravel.adrollup.store.SnapshotDescriptor;
import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.archive.ArchivedFile;
import com.caravel.adrollup.store.column.ByteSource;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.version.Manifest;
import com.caravel.adrollup.store.version.Partition;
import com.caravel.adrollup.store.version.Recovery;
import com.caravel.adrollup.store.version.Version;
import com.caravel.adrollup.transport.DiskFile;
import com.caravel.adrollup.transport.UnreadableFileException;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/** A {@link FileSnapshot} that owns one reference to a version. */
public final class PinnedFiles implements FileSnapshot {
  private final StoreDirectory directory;
  private final Version version;
  private final SnapshotDescriptor descriptor;
  private final Map<String, FileEntry> entriesByName = new HashMap<>();
  private final Map<String, ByteSource> mappedFilesByName = new HashMap<>();
  private final AtomicBoolean closed = new AtomicBoolean();

  /** Offers the files of manifest, which is a part of the store, apart from corruptNames. */
  public PinnedFiles(
      StoreDirectory directory, Version version, Manifest manifest, Set<String> corruptNames) {
    this.directory = directory;
    this.version = version;
    List<Partition> partitions =
        manifest.listDays().stream().flatMap(day -> version.getDay(day).stream()).toList();
    descriptor = describeFiles(manifest, partitions, corruptNames);
    descriptor.files().forEach(entry -> entriesByName.put(entry.name(), entry));
    Partition.listFiles(partitions)
        .forEach(file -> mappedFilesByName.put(file.getEntry().name(), file.getSource()));
    version
        .getContents()
        .dictionaries()
        .forEach(file -> mappedFilesByName.put(file.entry().name(), file.getSource()));
  }

  /** Returns the digest of each day of partitions that has only raw rows, by the day's start. */
  public static Map<Long, RowDigest> computeDigests(List<Partition> partitions) {
    Map<Long, RowDigest> digestsByDay = new TreeMap<>();
    partitions.forEach(
        partition ->
            digestsByDay.merge(
                partition.getDayStartMs(),
                Segment.computeRowDigest(partition.segments()),
                RowDigest::plus));
    partitions.stream()
        .filter(Partition::hasExpired)
        .forEach(partition -> digestsByDay.remove(partition.getDayStartMs()));
    return digestsByDay;
  }

  public static Manifest decodeManifest(SnapshotDescriptor descriptor) throws IOException {
    return Manifest.FILE.decode(Base64.getDecoder().decode(descriptor.manifest()));
  }

  @Override
  public SnapshotDescriptor getDescriptor() {
    return descriptor;
  }

  @Override
  public ByteBuffer readFile(String name, long offset, int length) throws IOException {
    FileEntry entry = entriesByName.get(name);
    if (entry == null || offset < 0 || offset > entry.sizeBytes() || length < 0) {
      throw new IllegalArgumentException(
          "The snapshot has no bytes at name=%s, offset=%d, length=%d"
              .formatted(name, offset, length));
    }
    byte[] contents = new byte[(int) Math.min(length, entry.sizeBytes() - offset)];
    // Unlike the mapping, this leaves the page cache to queries, and reports errors as exceptions.
    try (DiskFile file = directory.getDisk().openUncached(StoreDirectory.getPath(name))) {
      file.read(offset, ByteBuffer.wrap(contents));
    } catch (UnreadableFileException | EOFException e) {
      directory.corruptionListener().reportCorruptFile(name, Recovery.describeCorruption(e));
      throw e;
    } catch (NoSuchFileException e) {
      // Compaction has deleted the file, but the version keeps its mapping.
      ByteSource mappedFile = mappedFilesByName.get(name);
      if (mappedFile == null) {
        throw e;
      }
      mappedFile.prefetchBytes(offset, offset + contents.length);
      MemorySegment.copy(
          mappedFile.getBytes(), ValueLayout.JAVA_BYTE, offset, contents, 0, contents.length);
    }
    return ByteBuffer.wrap(contents);
  }

  @Override
  public void close() {
    if (closed.compareAndSet(false, true)) {
      version.release();
    }
  }

  private static SnapshotDescriptor describeFiles(
      Manifest manifest, List<Partition> partitions, Set<String> corruptNames) {
    return new SnapshotDescriptor(
        manifest.progress().coverage(),
        manifest.progress().retention(),
        computeDigests(partitions),
        manifest.listFiles().stream().filter(file -> !corruptNames.contains(file.name())).toList(),
        Partition.listFiles(partitions).stream()
            .flatMap(file -> Stream.ofNullable(file.getArchivedFile()))
            .map(ArchivedFile::id)
            .toList(),
        Base64.getEncoder().encodeToString(Manifest.FILE.encode(manifest)));
  }
}
