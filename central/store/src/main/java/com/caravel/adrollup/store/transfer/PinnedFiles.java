package com.caravel.adrollup.store.transfer;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.store.FileSnapshot;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.SnapshotDescriptor;
import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.archive.ArchivedRange;
import com.caravel.adrollup.store.column.ByteSource;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.store.version.Contents;
import com.caravel.adrollup.store.version.Manifest;
import com.caravel.adrollup.store.version.Partition;
import com.caravel.adrollup.store.version.Progress;
import com.caravel.adrollup.store.version.Recovery;
import com.caravel.adrollup.store.version.Version;
import com.caravel.adrollup.transport.DiskFile;
import com.caravel.adrollup.transport.UnreadableFileException;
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
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A {@link FileSnapshot} that owns one reference to a version. */
public final class PinnedFiles implements FileSnapshot {
  private final StoreDirectory directory;
  private final Version version;
  private final SnapshotDescriptor descriptor;
  private final Map<String, FileEntry> entriesByName = new HashMap<>();
  private final Map<String, ByteSource> mappedFilesByName = new HashMap<>();
  private final AtomicBoolean closed = new AtomicBoolean();

  public PinnedFiles(StoreDirectory directory, Version version) {
    this.directory = directory;
    this.version = version;
    descriptor = describeContents(version.getContents());
    descriptor.files().forEach(entry -> entriesByName.put(entry.name(), entry));
    Partition.listFiles(version.getContents().partitions())
        .forEach(file -> mappedFilesByName.put(file.getEntry().name(), file.getSource()));
    version
        .getContents()
        .dictionaries()
        .forEach(file -> mappedFilesByName.put(file.entry().name(), file.getSource()));
  }

  static Manifest decodeManifest(SnapshotDescriptor descriptor) throws IOException {
    return Manifest.FILE.decode(Base64.getDecoder().decode(descriptor.manifest()));
  }

  @Override
  public SnapshotDescriptor getDescriptor() {
    return descriptor;
  }

  @Override
  public SnapshotDescriptor describeInheritance(long rawFloorMs, boolean includesRollups) {
    Contents contents = version.getContents();
    Retention retention = contents.progress().retention();
    if (retention.rawFloorMs() != rawFloorMs
        || !version.findSegments(Long.MIN_VALUE, rawFloorMs).isEmpty()) {
      throw new ServiceException(
          ErrorCategory.CONFLICT,
          "retention_pending",
          "The store has yet to expire the raw rows before rawFloorMs=" + rawFloorMs);
    }
    List<Partition> partitions =
        contents.partitions().stream()
            .filter(partition -> includesRollups && partition.hasExpired())
            .toList();
    Set<Dictionary> dictionaries =
        partitions.stream().map(Partition::getDictionary).collect(Collectors.toSet());
    return describeContents(
        new Contents(
            new Progress(Coverage.EMPTY, Map.of(), retention),
            contents.dictionaries().stream()
                .filter(file -> dictionaries.contains(file.dictionary()))
                .toList(),
            partitions));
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
    // Unlike the mapping, a descriptor reads ahead, and reports errors as exceptions.
    try (DiskFile file = directory.getDisk().open(StoreDirectory.getPath(name))) {
      file.read(offset, ByteBuffer.wrap(contents));
    } catch (UnreadableFileException e) {
      directory.corruptionListener().accept(Recovery.describeCorruption(e));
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

  private static SnapshotDescriptor describeContents(Contents contents) {
    Manifest manifest = Manifest.describeContents(contents);
    return new SnapshotDescriptor(
        manifest.progress().coverage(),
        manifest.listFiles(),
        Partition.listSegments(contents.partitions()).stream()
            .flatMap(segment -> Stream.ofNullable(segment.getMetadata().archivedRows()))
            .map(ArchivedRange::id)
            .toList(),
        Base64.getEncoder().encodeToString(Manifest.FILE.encode(manifest)));
  }
}
