package com.caravel.adrollup.store.column;

import java.io.IOException;
import java.util.Arrays;

/** A growable little-endian byte buffer. Not thread-safe. */
public final class ByteOutput implements ByteSink {
  private byte[] bytes = new byte[0];
  private int length;

  /** Returns the backing array, with room for byteCount bytes after {@link #getLength}. */
  public byte[] reserveBytes(int byteCount) {
    if (byteCount > bytes.length - length) {
      bytes = Arrays.copyOf(bytes, Math.addExact(Math.multiplyExact(length, 2), byteCount));
    }
    return bytes;
  }

  public byte[] getBytes() {
    return bytes;
  }

  public int getLength() {
    return length;
  }

  public void setLength(int length) {
    this.length = length;
  }

  @Override
  public long getPosition() {
    return length;
  }

  @Override
  public void writeBytes(byte[] source, int byteCount) {
    System.arraycopy(source, 0, reserveBytes(byteCount), length, byteCount);
    length += byteCount;
  }

  public void writeInt(int value) {
    LittleEndian.setInt(reserveBytes(Integer.BYTES), length, value);
    length += Integer.BYTES;
  }

  public void writeLong(long value) {
    LittleEndian.setLong(reserveBytes(Long.BYTES), length, value);
    length += Long.BYTES;
  }

  /** Moves the contents to sink, which leaves this buffer empty. */
  public void drainTo(ByteSink sink) throws IOException {
    sink.writeBytes(bytes, length);
    length = 0;
  }
}
