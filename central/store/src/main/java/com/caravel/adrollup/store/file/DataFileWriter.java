package com.caravel.adrollup.store.file;

import com.caravel.adrollup.model.Checksums;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.column.ByteOutput;
import com.caravel.adrollup.store.column.ByteSink;
import com.caravel.adrollup.store.column.ByteSource;
import com.caravel.adrollup.transport.DiskFile;
import com.caravel.adrollup.transport.MappedFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Writes a {@link DataFile}. Closing it before {@link #finishFile} deletes the file. */
public final class DataFileWriter implements ByteSink, Closeable {
  private static final int BUFFER_BYTES = 1 << 17;

  /** Bounds the dirty pages, whose writeback would delay the fsync calls of other files. */
  private static final long SYNC_INTERVAL_BYTES = 16 << 20;

  private final StoreDirectory directory;
  private final String name;
  private final DiskFile file;
  private final ByteOutput buffer = new ByteOutput();
  private final CRC32C checksum = new CRC32C();
  private final List<MappedFile> mappings = new ArrayList<>();
  private final @Nullable MessageDigest contentDigest;
  private long position;
  private long syncedPosition;
  private long appendedBytes;
  private boolean isAppending;
  private boolean finished;

  public DataFileWriter(StoreDirectory directory, String extension) throws IOException {
    this.directory = directory;
    name = directory.createFileName(extension);
    contentDigest = directory.hashesFiles() ? Checksums.createSha256() : null;
    file = directory.getDisk().create(StoreDirectory.getPath(name));
  }

  @Override
  public long getPosition() {
    return position;
  }

  @Override
  public void writeBytes(byte[] source, int byteCount) throws IOException {
    checksum.update(source, 0, byteCount);
    position += byteCount;
    if (buffer.getLength() + (long) byteCount < BUFFER_BYTES) {
      buffer.writeBytes(source, byteCount);
      return;
    }
    writeBuffer();
    appendBytes(source, byteCount);
    if (position - syncedPosition >= SYNC_INTERVAL_BYTES) {
      file.sync();
      syncedPosition = position;
    }
  }

  /** Returns the bytes written so far, which stay readable until {@link #close}. */
  public ByteSource mapWrittenBytes() throws IOException {
    writeBuffer();
    mappings.add(directory.getDisk().map(StoreDirectory.getPath(name)));
    // No manifest names the file yet, so a mismatch fails only its writer.
    return new ByteSource(StoreDirectory.getPath(name), mappings.getLast().segment(), _ -> {});
  }

  /** Appends the footer and syncs the contents, but not the directory. */
  public FileEntry finishFile(Object metadata) throws IOException {
    return finishFile(metadata, DataFile.FORMAT_VERSION);
  }

  /** Works like {@link #finishFile(Object)} for a file of formatVersion. */
  public FileEntry finishFile(Object metadata, int formatVersion) throws IOException {
    byte[] json = Json.toBytes(metadata);
    ByteOutput footer = new ByteOutput();
    footer.writeBytes(json, json.length);
    footer.writeInt(json.length);
    footer.writeInt(formatVersion);
    footer.writeInt(metadata instanceof Stub.Metadata ? DataFile.STUB_MAGIC : DataFile.MAGIC);
    footer.writeInt(Checksums.computeChecksum(footer.getBytes(), 0, footer.getLength()));
    footer.drainTo(this);
    buffer.writeInt((int) checksum.getValue());
    writeBuffer();
    file.sync();
    finished = true;
    return new FileEntry(
        name,
        position + Integer.BYTES,
        contentDigest == null ? null : HexFormat.of().formatHex(contentDigest.digest()));
  }

  @Override
  public void close() throws IOException {
    mappings.forEach(MappedFile::close);
    mappings.clear();
    if (!finished) {
      directory.deleteLater(List.of(name));
    }
    file.close();
  }

  private void writeBuffer() throws IOException {
    appendBytes(buffer.getBytes(), buffer.getLength());
    buffer.setLength(0);
  }

  private void appendBytes(byte[] source, int byteCount) throws IOException {
    if (contentDigest != null) {
      contentDigest.update(source, 0, byteCount);
    }
    directory.runWrite(
        byteCount,
        () -> {
          // A failed attempt may have appended a prefix.
          if (isAppending) {
            file.truncate(appendedBytes);
          }
          isAppending = true;
          file.append(ByteBuffer.wrap(source, 0, byteCount));
          isAppending = false;
        });
    appendedBytes += byteCount;
  }
}
