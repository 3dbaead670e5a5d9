package com.caravel.adrollup.transport.system;

import com.caravel.adrollup.transport.DiskFile;
import com.caravel.adrollup.transport.UnreadableFileException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;

/** A file of the local file system. */
final class LocalFile implements DiskFile {
  // The JDK copies a heap buffer through a per-thread direct buffer of the transfer's size, which
  // it keeps. Bounded transfers bound that memory and stay in the L2 cache.
  private static final int MAX_TRANSFER_BYTES = 512 << 10;

  private final String path;
  private final FileChannel channel;

  LocalFile(String path, FileChannel channel) throws IOException {
    this.path = path;
    this.channel = channel.position(channel.size());
  }

  @Override
  public void append(ByteBuffer source) throws IOException {
    while (source.hasRemaining()) {
      source.position(source.position() + channel.write(sliceTransfer(source)));
    }
  }

  @Override
  public void read(long position, ByteBuffer target) throws IOException {
    long endPosition = position + target.remaining();
    while (target.hasRemaining()) {
      int byteCount = readTransfer(endPosition - target.remaining(), sliceTransfer(target));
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
    channel.force(false);
  }

  @Override
  public void truncate(long size) throws IOException {
    channel.truncate(size);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private int readTransfer(long position, ByteBuffer target) throws IOException {
    try {
      return channel.read(target, position);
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
