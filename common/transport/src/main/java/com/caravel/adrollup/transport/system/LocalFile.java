package com.caravel.adrollup.transport.system;

import com.caravel.adrollup.transport.DiskFile;
import com.caravel.adrollup.transport.UnreadableFileException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.util.concurrent.atomic.AtomicLong;

/** A file of the local file system. */
final class LocalFile implements DiskFile {
  // The JDK copies a heap buffer through a per-thread direct buffer of the transfer's size, which
  // it keeps. Bounded transfers bound that memory and stay in the L2 cache.
  private static final int MAX_TRANSFER_BYTES = 512 << 10;

  private final PendingWrites writes;
  private final AtomicLong unsyncedBytes = new AtomicLong();
  private final String path;
  private final FileChannel channel;
  private final int alignmentBytes;

  LocalFile(PendingWrites writes, String path, FileChannel channel) throws IOException {
    this(writes, path, channel, 1);
  }

  /** Creates a file whose channel reads only whole blocks of alignmentBytes, as direct I/O does. */
  LocalFile(PendingWrites writes, String path, FileChannel channel, int alignmentBytes)
      throws IOException {
    this.alignmentBytes = alignmentBytes;
    this.writes = writes;
    this.path = path;
    this.channel = channel.position(channel.size());
  }

  @Override
  public void append(ByteBuffer source) throws IOException {
    while (source.hasRemaining()) {
      int byteCount = writes.callWrite(0, () -> channel.write(sliceTransfer(source)));
      unsyncedBytes.addAndGet(byteCount);
      source.position(source.position() + byteCount);
    }
  }

  @Override
  public void read(long position, ByteBuffer target) throws IOException {
    long endPosition = position + target.remaining();
    while (target.hasRemaining()) {
      long start = endPosition - target.remaining();
      int byteCount =
          alignmentBytes == 1
              ? readTransfer(start, sliceTransfer(target))
              : readBlocks(start, sliceTransfer(target));
      if (byteCount < 0) {
        throw new EOFException("File %s ends before position=%d".formatted(path, endPosition));
      }
      target.position(target.position() + byteCount);
    }
  }

  @Override
  public long size() throws IOException {
    return channel.size();
  }

  @Override
  public void sync() throws IOException {
    // fdatasync also persists the file's size, which is the only metadata that recovery reads.
    writes.runWrite(unsyncedBytes.getAndSet(0), () -> channel.force(false));
  }

  @Override
  public void truncate(long size) throws IOException {
    writes.runWrite(0, () -> channel.truncate(size));
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  /** Works like {@link #readTransfer}, through the whole blocks around target. */
  private int readBlocks(long position, ByteBuffer target) throws IOException {
    int skippedBytes = (int) (position % alignmentBytes);
    if (skippedBytes == 0 && target.remaining() % alignmentBytes == 0 && !target.isDirect()) {
      return readTransfer(position, target);
    }
    ByteBuffer blocks =
        ByteBuffer.allocate(
            Math.ceilDiv(skippedBytes + target.remaining(), alignmentBytes) * alignmentBytes);
    int byteCount =
        Math.min(target.remaining(), readTransfer(position - skippedBytes, blocks) - skippedBytes);
    if (byteCount <= 0) {
      return -1;
    }
    target.put(blocks.slice(skippedBytes, byteCount));
    return byteCount;
  }

  private int readTransfer(long position, ByteBuffer target) throws IOException {
    try {
      return writes.callRead(() -> channel.read(target, position));
    } catch (ClosedChannelException e) {
      throw e;
    } catch (IOException e) {
      throw new UnreadableFileException(path, e);
    }
  }

  private static ByteBuffer sliceTransfer(ByteBuffer buffer) {
    return buffer.slice(buffer.position(), Math.min(buffer.remaining(), MAX_TRANSFER_BYTES));
  }
}
