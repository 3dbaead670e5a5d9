package com.caravel.adrollup.store.file;

import com.caravel.adrollup.model.Checksums;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.error.UnsupportedFormatException;
import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.archive.ArchivedFile;
import com.caravel.adrollup.store.archive.ArchivedRange;
import com.caravel.adrollup.store.column.ByteSource;
import com.caravel.adrollup.store.column.LittleEndian;
import com.caravel.adrollup.transport.CorruptFileException;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.DiskFile;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * An immutable, memory-mapped and reference-counted segment or rollup file. Thread-safe.
 *
 * <p>Format, little-endian: the body; JSON metadata that locates the body's parts; int32 metadata
 * length; int32 format version; int32 magic {@code ADRF}; int32 CRC-32C of the metadata and those
 * three fields; int32 CRC-32C of all preceding bytes. A {@link Stub} has the magic {@code ADRS}.
 */
public final class DataFile {
  static final int MAGIC = 0x46524441;
  static final int STUB_MAGIC = 0x53524441;

  /**
   * The version of new segments. Version 5 added their filters' checksums, and 6 their buckets, and
   * declared fields.
   */
  public static final int MAX_FORMAT_VERSION = 6;

  /** The version of other new files. Raising it would change the content hashes of stubs. */
  static final int FORMAT_VERSION = 4;

  private static final int MIN_FORMAT_VERSION = 2;

  private static final int TRAILER_BYTES = 5 * Integer.BYTES;
  private static final int MAX_METADATA_BYTES = 1 << 20;
  private static final int READ_BUFFER_BYTES = 1 << 18;

  private final StoreDirectory directory;
  private final FileEntry entry;
  private final FileMappings.Entry mapping;
  private final ByteSource source;
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  // These change only while the file is being opened.
  private ByteSource originalSource;
  private @Nullable ArchivedFile archivedFile;

  private DataFile(StoreDirectory directory, FileEntry entry, FileMappings.Entry mapping) {
    this.directory = directory;
    this.entry = entry;
    this.mapping = mapping;
    source =
        new ByteSource(
            StoreDirectory.getPath(entry.name()),
            mapping,
            description ->
                directory.corruptionListener().reportCorruptFile(entry.name(), description));

    originalSource = source;
  }

  /**
   * Opens a file and passes it, with its verified metadata, to factory. The result has one
   * reference.
   */
  public static <M, T> T open(
      StoreDirectory directory,
      FileEntry entry,
      Class<M> metadataType,
      BiFunction<DataFile, M, T> factory)
      throws IOException {
    byte[] footer = readFooter(directory.getDisk(), entry);
    long checksums = LittleEndian.getLong(footer, footer.length - Long.BYTES);
    DataFile file =
        new DataFile(directory, entry, directory.mappings().openFile(entry.name(), checksums));
    try {
      return factory.apply(file, Json.fromBytes(file.readOriginalMetadata(footer), metadataType));
    } catch (IOException | RuntimeException e) {
      file.close();
      throw e;
    }
  }

  /** Reads the whole file by its name, and throws unless its size and checksum are right. */
  public static void verifyFile(Disk disk, FileEntry entry) throws IOException {
    try (DiskFile file = disk.open(StoreDirectory.getPath(entry.name()))) {
      new ChecksumVerifier(entry).verifyNextBytes(file, Long.MAX_VALUE);
    }
  }

  /** Reads the whole file by its name, and returns what its content hash must be. */
  public static String computeContentHash(Disk disk, FileEntry entry) throws IOException {
    MessageDigest digest = Checksums.createSha256();
    try (DiskFile file = disk.open(StoreDirectory.getPath(entry.name()))) {
      checkSize(entry, file.size());
      readChunks(file, 0, entry.sizeBytes(), digest::update);
    }
    return HexFormat.of().formatHex(digest.digest());
  }

  /** Passes the bytes [start, end) of file to consumer. */
  static void readChunks(DiskFile file, long start, long end, Consumer<ByteBuffer> consumer)
      throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(READ_BUFFER_BYTES, end - start));
    for (long position = start; position < end; position += buffer.limit()) {
      file.read(position, buffer.clear().limit((int) Math.min(buffer.capacity(), end - position)));
      consumer.accept(buffer.flip());
    }
  }

  /** Throws {@link CorruptFileException} unless the two checksums are equal. */
  public static void checkChecksum(String path, int actualChecksum, int expectedChecksum)
      throws CorruptFileException {
    if (actualChecksum != expectedChecksum) {
      throw new CorruptFileException(
          path, "checksum=%08x, expected %08x".formatted(actualChecksum, expectedChecksum));
    }
  }

  /**
   * Treats the bytes from offset on as often read, if live events can still have maxTimeMs. They
   * then stay cached during large scans, but a miss also reads the pages around it
   * (journal/page-cache-advice.md).
   */
  public void markHotIfOpen(long offset, long maxTimeMs) {
    NodeEnvironment environment = directory.environment();
    if (archivedFile == null
        && environment.clock().getWallTimeMs() - maxTimeMs
            < environment.settings().getMillis(CommonSettings.MAX_LATENESS)) {
      mapping.setHotOffset(offset);
    }
  }

  public FileEntry getEntry() {
    return entry;
  }

  /** Returns the bytes that the metadata locates, wherever they are. */
  public ByteSource getSource() {
    return originalSource;
  }

  /** Returns the bytes that are in the archive, or null if all are on the disk. */
  public @Nullable ArchivedFile getArchivedFile() {
    return archivedFile;
  }

  /** Returns unverified bytes of the file on the disk. */
  public byte[] readBytes(long offset, int length) {
    byte[] bytes = new byte[length];
    source.prefetchBytes(offset, offset + length);
    source.copyBytes(offset, bytes, length);
    return bytes;
  }

  /** Gives the row blocks that release 0.1.0 has archived the offsets before 0. */
  public void attachRowBlocks(ArchivedRange range) {
    var blocks = new ArchivedFile(range.id(), range.sizeBytes(), range.pageChecksums()::get);
    attachArchive(
        blocks,
        (offset, target, length) -> {
          if (offset < 0) {
            directory
                .archive()
                .readRange(
                    blocks, blocks.sizeBytes() + offset, target, (int) Math.min(length, -offset));
          } else {
            source.copyBytes(offset, target, length);
          }
        });
  }

  /** Marks the store as corrupt, and throws, unless the mapped bytes have the file's checksum. */
  public void verifyMapping() {
    long end = entry.sizeBytes() - Integer.BYTES;
    CRC32C checksum = new CRC32C();
    for (long offset = 0; offset < end; offset += READ_BUFFER_BYTES) {
      source.prefetchBytes(offset, offset + 2L * READ_BUFFER_BYTES);
      checksum.update(readBytes(offset, (int) Math.min(READ_BUFFER_BYTES, end - offset)));
    }
    if ((int) checksum.getValue() != LittleEndian.getInt(readBytes(end, Integer.BYTES), 0)) {
      throw source.reportCorruption("file checksum", end);
    }
  }

  public void retain() {
    referenceCount.incrementAndGet();
  }

  /** Drops a reference. The last one unmaps the file, which does not delete it. */
  public void release() {
    if (referenceCount.decrementAndGet() == 0) {
      directory.runLater(this::close);
    }
  }

  /** Drops the only reference to a file that no manifest names, and deletes it. */
  public void discard() {
    release();
    directory.deleteLater(List.of(entry.name()));
  }

  private void close() {
    mapping.closeFile();
    Optional.ofNullable(archivedFile)
        .map(ArchivedFile::id)
        .ifPresent(directory.archive()::removeReference);
  }

  private ByteBuffer readOriginalMetadata(byte[] footer) throws IOException {
    ByteBuffer json = getMetadata(footer);
    if (LittleEndian.getInt(footer, footer.length - 3 * Integer.BYTES) == MAGIC) {
      return json;
    }
    Stub.Metadata metadata = Json.fromBytes(json, Stub.Metadata.class);
    Stub stub = new Stub(source, metadata, directory.archive());
    attachArchive(stub.getArchivedFile(), stub);
    return ByteBuffer.wrap(metadata.original().getBytes(StandardCharsets.UTF_8));
  }

  /** The objects of file stay referenced while this file is open. */
  private void attachArchive(ArchivedFile file, ByteSource.RangeReader reader) {
    directory.archive().addReference(file.id());
    archivedFile = file;
    originalSource = source.withReader(reader);
  }

  static void checkSize(FileEntry entry, long actualSize) throws CorruptFileException {
    if (actualSize != entry.sizeBytes() || actualSize < TRAILER_BYTES) {
      throw new CorruptFileException(
          StoreDirectory.getPath(entry.name()),
          "size=%d, expected %d".formatted(actualSize, entry.sizeBytes()));
    }
  }

  ByteBuffer readMetadata() throws IOException {
    return getMetadata(readFooter(directory.getDisk(), entry));
  }

  private static ByteBuffer getMetadata(byte[] footer) {
    return ByteBuffer.wrap(footer, 0, footer.length - TRAILER_BYTES);
  }

  /** Returns the verified metadata and trailer, without mapping the file. */
  private static byte[] readFooter(Disk disk, FileEntry entry) throws IOException {
    String path = StoreDirectory.getPath(entry.name());
    try (DiskFile file = disk.open(path)) {
      checkSize(entry, file.size());
      int length = LittleEndian.getInt(readLastBytes(file, TRAILER_BYTES), 0);
      if (length < 0 || length > Math.min(entry.sizeBytes() - TRAILER_BYTES, MAX_METADATA_BYTES)) {
        throw new CorruptFileException(path, "metadataLength=%d is out of range".formatted(length));
      }
      byte[] footer = readLastBytes(file, length + TRAILER_BYTES);
      verifyFooter(path, footer);
      return footer;
    }
  }

  private static byte[] readLastBytes(DiskFile file, int length) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    file.read(file.size() - length, bytes);
    return bytes.array();
  }

  private static void verifyFooter(String path, byte[] footer) throws IOException {
    int length = footer.length - TRAILER_BYTES;
    int checksumOffset = length + 3 * Integer.BYTES;
    checkChecksum(
        path,
        Checksums.computeChecksum(footer, 0, checksumOffset),
        LittleEndian.getInt(footer, checksumOffset));
    int formatVersion = LittleEndian.getInt(footer, length + Integer.BYTES);
    int magic = LittleEndian.getInt(footer, length + 2 * Integer.BYTES);
    boolean hasKnownMagic = magic == MAGIC || magic == STUB_MAGIC;
    if (hasKnownMagic && formatVersion > MAX_FORMAT_VERSION) {
      throw new UnsupportedFormatException("File " + path, formatVersion, MAX_FORMAT_VERSION);
    }
    if (!hasKnownMagic || formatVersion < MIN_FORMAT_VERSION) {
      throw new IOException(
          "File %s has magic=%08x and formatVersion=%d, but this release reads %08x and %d"
              .formatted(path, magic, formatVersion, MAGIC, MAX_FORMAT_VERSION));
    }
  }
}
