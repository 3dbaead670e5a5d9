package com.caravel.adrollup.metadata;

import com.caravel.adrollup.transport.DiskFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/** Reads a range of a file without holding it in memory. Closing the stream closes the file. */
final class ContentStream extends InputStream {
  private final DiskFile file;
  private final long endPosition;
  private long position;

  /** Reads length bytes from startPosition, or up to the end of file. */
  ContentStream(DiskFile file, long startPosition, long length) throws IOException {
    this.file = file;
    position = startPosition;
    endPosition = startPosition + Math.clamp(file.size() - startPosition, 0, length);
  }

  @Override
  public int read() throws IOException {
    byte[] value = new byte[1];
    return read(value, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    int count = (int) Math.min(length, endPosition - position);
    if (count == 0) {
      return length == 0 ? 0 : -1;
    }
    file.read(position, ByteBuffer.wrap(target, offset, count));
    position += count;
    return count;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
