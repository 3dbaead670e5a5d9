package com.caravel.adrollup.simulation;

import java.io.EOFException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;

/** The contents of one file, and how much of them is durable. */
final class SimulatedFile {
  private byte[] bytes = new byte[0];
  private int size;
  // The durable contents are a prefix of this array, which an unsynced truncation leaves intact.
  private byte[] syncedBytes = bytes;
  private int syncedSize;
  private boolean truncatedSinceSync;
  private boolean unreadable;
  private int firstFlippedIndex = Integer.MAX_VALUE;

  int getSize() {
    return size;
  }

  ByteBuffer getSyncedBytes() {
    return ByteBuffer.wrap(syncedBytes, 0, syncedSize);
  }

  MemorySegment asSegment() {
    return MemorySegment.ofArray(bytes).asSlice(0, size).asReadOnly();
  }

  void append(ByteBuffer source, int byteCount) {
    if (size + byteCount > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(size + byteCount, 2 * bytes.length));
    }
    source.get(bytes, size, byteCount);
    size += byteCount;
  }

  void read(long position, ByteBuffer target) throws EOFException {
    if (position + target.remaining() > size) {
      throw new EOFException(
          "File of size=%d ends before position=%d".formatted(size, position + target.remaining()));
    }
    target.put(bytes, (int) position, target.remaining());
  }

  void sync() {
    syncedBytes = bytes;
    syncedSize = size;
    if (firstFlippedIndex >= size) {
      firstFlippedIndex = Integer.MAX_VALUE;
    }
    truncatedSinceSync = false;
  }

  /** Zeroes the unsynced bytes, as when the kernel drops dirty pages after a failed fsync. */
  void dropUnsyncedBytes() {
    Arrays.fill(bytes, Math.min(syncedSize, size), size, (byte) 0);
  }

  void truncate(long newSize) {
    if (newSize < size) {
      size = (int) newSize;
      bytes = Arrays.copyOf(bytes, size);
      truncatedSinceSync |= size < syncedSize;
    }
  }

  /** Keeps a random prefix of the unsynced bytes, in which a random range may be zeroed. */
  void cutPower(SplittableRandom random) {
    if (truncatedSinceSync) {
      bytes = syncedBytes;
      size = syncedSize;
    } else if (size > syncedSize && random.nextInt(4) > 0) {
      size = random.nextBoolean() ? syncedSize : random.nextInt(syncedSize, size + 1);
      if (random.nextBoolean()) {
        int holeStart = random.nextInt(syncedSize, size + 1);
        Arrays.fill(bytes, holeStart, random.nextInt(holeStart, size + 1), (byte) 0);
      }
    }
    sync();
  }

  boolean isUnreadable() {
    return unreadable;
  }

  void setUnreadable(boolean unreadable) {
    this.unreadable = unreadable;
  }

  boolean hasFlippedBit() {
    return firstFlippedIndex != Integer.MAX_VALUE;
  }

  void flipBit(long bitIndex) {
    int index = (int) (bitIndex / Byte.SIZE);
    firstFlippedIndex = Math.min(firstFlippedIndex, index);
    bytes[index] = (byte) (bytes[index] ^ (1 << (bitIndex % Byte.SIZE)));
  }

  SimulatedFile copy() {
    SimulatedFile copy = new SimulatedFile();
    copy.append(ByteBuffer.wrap(bytes), size);
    copy.sync();
    copy.firstFlippedIndex = firstFlippedIndex;
    return copy;
  }
}
