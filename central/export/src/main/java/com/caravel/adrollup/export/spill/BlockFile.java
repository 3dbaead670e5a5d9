package com.caravel.adrollup.export.spill;

import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.PartialResultCodec;
import com.caravel.adrollup.model.Checksums;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A sequence of blocks of rows, each in the checksummed format of {@link PartialResultCodec}, or of
 * blocks from {@link #appendBytes}. The block offsets are in memory. Methods block. Any thread may
 * read once appending has ended.
 */
public final class BlockFile {
  private final SpillDirectory directory;
  private final Disk disk;
  private final String path;
  private final List<Long> offsets = new ArrayList<>(List.of(0L));
  private long rowCount;
  private long maxBlockBytes;

  BlockFile(SpillDirectory directory, Disk disk, String path) throws IOException {
    this.directory = directory;
    this.disk = disk;
    this.path = path;
    disk.create(path).close();
  }

  public int getBlockCount() {
    return offsets.size() - 1;
  }

  public long getRowCount() {
    return rowCount;
  }

  /** Returns the heap size of the largest block once it is decoded. */
  public long getMaxBlockBytes() {
    return maxBlockBytes;
  }

  public ByteBuffer readBlock(int blockIndex) throws IOException {
    ByteBuffer block =
        ByteBuffer.allocate(Math.toIntExact(offsets.get(blockIndex + 1) - offsets.get(blockIndex)));
    try (DiskFile file = disk.open(path)) {
      file.read(offsets.get(blockIndex), block);
    }
    return block.flip();
  }

  /** Deletes the file. Call it once. */
  public void deleteFile() throws IOException {
    directory.releaseBytes(offsets.getLast());
    disk.delete(path);
  }

  void appendBlock(PartialResult rows) throws IOException {
    writeBlock(PartialResultCodec.encodeResult(rows));
    rowCount += rows.getRowCount();
    maxBlockBytes = Math.max(maxBlockBytes, rows.estimateByteSize());
  }

  /** Appends a block of content and its checksum. */
  public void appendBytes(byte[] content) throws IOException {
    writeBlock(
        ByteBuffer.allocate(Integer.BYTES + content.length)
            .putInt(Checksums.computeChecksum(content, 0, content.length))
            .put(content)
            .flip());
  }

  /** Returns the verified content of a block from {@link #appendBytes}. */
  public ByteBuffer readBytes(int blockIndex) throws IOException {
    ByteBuffer block = readBlock(blockIndex);
    int checksum = block.getInt();
    if (checksum != Checksums.computeChecksum(block.slice())) {
      throw new IOException("blockIndex=%d of file %s is corrupt".formatted(blockIndex, path));
    }
    return block.slice();
  }

  private void writeBlock(ByteBuffer block) throws IOException {
    directory.reserveBytes(block.remaining());
    offsets.add(offsets.getLast() + block.remaining());
    try (DiskFile file = disk.open(path)) {
      file.append(block);
    }
  }
}
