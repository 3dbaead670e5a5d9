package com.caravel.adrollup.transport;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An append-only file. One thread at a time may append or truncate; any may read or sync. */
public interface DiskFile extends Closeable {
  /** Appends and consumes the remaining bytes of source. After a failure, a prefix may be there. */
  void append(ByteBuffer source) throws IOException;

  /**
   * Fills the remainder of target from position, or throws EOFException.
   *
   * @throws UnreadableFileException if the device reports an error
   */
  void read(long position, ByteBuffer target) throws IOException;

  long size() throws IOException;

  /** Makes earlier writes durable. After a failure their state is unknown, even after a retry. */
  void sync() throws IOException;

  void truncate(long size) throws IOException;

  default byte[] readAll() throws IOException {
    byte[] contents = new byte[Math.toIntExact(size())];
    read(0, ByteBuffer.wrap(contents));
    return contents;
  }
}
