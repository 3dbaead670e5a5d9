package com.caravel.adrollup.store.column;

import com.caravel.adrollup.model.Checksums;
import com.caravel.adrollup.store.error.CorruptStoreException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Immutable bytes whose readers verify checksums and report mismatches to one listener. */
public final class ByteSource {
  /** Reads a file whose bytes are not all in memory. */
  public interface RangeReader {
    /** Copies length bytes from offset to the start of target. Blocks. */
    void readBytes(long offset, byte[] target, int length);
  }

  private final String name;
  private final @Nullable RangeReader reader;
  private final Mapping mapping;
  private final Consumer<String> corruptionListener;

  /** The last result of the mapping, which may have been unmapped since. Races are harmless. */
  private @Nullable MemorySegment lastBytes;

  private @Nullable MemorySegment pinnedBytes;

  public ByteSource(String name, MemorySegment bytes, Consumer<String> corruptionListener) {
    this(name, () -> bytes, corruptionListener);
  }

  public ByteSource(String name, Mapping mapping, Consumer<String> corruptionListener) {
    this(name, null, mapping, corruptionListener);
  }

  private ByteSource(
      String name,
      @Nullable RangeReader reader,
      Mapping mapping,
      Consumer<String> corruptionListener) {
    this.reader = reader;
    this.name = name;
    this.mapping = mapping;
    this.corruptionListener = corruptionListener;
  }

  /**
   * Returns the bytes in memory, which for an archived file are those of its stub. They stay mapped
   * from now on.
   */
  public MemorySegment getBytes() {
    MemorySegment pinned = pinnedBytes;
    if (pinned == null) {
      pinned = mapping.pinBytes();
      pinnedBytes = pinned;
    }
    return pinned;
  }

  boolean isMapped() {
    return getLastBytes().isMapped();
  }

  private MemorySegment getLastBytes() {
    MemorySegment bytes = lastBytes;
    if (bytes == null) {
      bytes = mapping.getBytes();
      lastBytes = bytes;
    }
    return bytes;
  }

  /**
   * The JVM aborts a read of a mapping that is being closed by an asynchronous exception, which
   * also interrupts the reading thread. That interrupt would close the next file that the thread
   * uses.
   */
  private void remapAfterEviction(boolean wasInterrupted) {
    if (!wasInterrupted) {
      var _ = Thread.interrupted();
    }
    lastBytes = mapping.getBytes();
  }

  /** Returns a source whose reads all go through newReader. */
  public ByteSource withReader(RangeReader newReader) {
    return new ByteSource(name, newReader, mapping, corruptionListener);
  }

  /** Returns the unverified little-endian int64 at offset. */
  public long readLong(long offset) {
    while (reader == null) {
      boolean wasInterrupted = Thread.currentThread().isInterrupted();
      try {
        return getLastBytes().get(LittleEndian.LONG_LAYOUT, offset);
      } catch (IllegalStateException _) {
        remapAfterEviction(wasInterrupted);
      }
    }
    byte[] word = new byte[Long.BYTES];
    reader.readBytes(offset, word, word.length);
    return LittleEndian.getLong(word, 0);
  }

  /**
   * Sets target[0, count) to the results of {@link #readLong} for offsets. Its loop is short enough
   * for many cache misses to overlap.
   */
  public void readLongs(long[] offsets, int count, long[] target) {
    while (reader == null) {
      boolean wasInterrupted = Thread.currentThread().isInterrupted();
      try {
        MemorySegment bytes = getLastBytes();
        for (int index = 0; index < count; index++) {
          target[index] = bytes.get(LittleEndian.LONG_LAYOUT, offsets[index]);
        }
        return;
      } catch (IllegalStateException _) {
        remapAfterEviction(wasInterrupted);
      }
    }
    for (int index = 0; index < count; index++) {
      target[index] = readLong(offsets[index]);
    }
  }

  /** Starts to read from the disk those of the bytes [start, end) that are mapped. */
  public void prefetchBytes(long start, long end) {
    prefetchBytes(start, end, CacheSampler.OTHER_DATA);
  }

  /** Works like the other overload, for the kind of data that sampler tracks. */
  public void prefetchBytes(long start, long end, CacheSampler sampler) {
    boolean wasInterrupted = Thread.currentThread().isInterrupted();
    MemorySegment bytes = getLastBytes();
    long mappedEnd = Math.min(end, bytes.byteSize());
    if (reader == null && bytes.isMapped() && mappedEnd > Math.max(0, start)) {
      try {
        if (!sampler.isLikelyCached(bytes, (Math.max(0, start) + mappedEnd) / 2)) {
          PageAdvice.prefetchPages(bytes, Math.max(0, start), mappedEnd);
        }
      } catch (IllegalStateException _) {
        remapAfterEviction(wasInterrupted);
      }
    }
  }

  /** Copies a structure whose first four bytes are the CRC-32C of the rest, and verifies it. */
  public void copyVerified(long offset, byte[] target, int length, String structure) {
    copyBytes(offset, target, length);
    if (Checksums.computeChecksum(target, Integer.BYTES, length - Integer.BYTES)
        != LittleEndian.getInt(target, 0)) {
      throw reportCorruption(structure + " checksum", offset);
    }
  }

  /** Copies length unverified bytes from offset to the start of target. */
  public void copyBytes(long offset, byte[] target, int length) {
    while (reader == null) {
      boolean wasInterrupted = Thread.currentThread().isInterrupted();
      try {
        MemorySegment.copy(getLastBytes(), ValueLayout.JAVA_BYTE, offset, target, 0, length);
        return;
      } catch (IllegalStateException _) {
        remapAfterEviction(wasInterrupted);
      }
    }
    reader.readBytes(offset, target, length);
  }

  /**
   * Notifies the listener that the structure at offset is invalid; returns the exception to throw.
   */
  public CorruptStoreException reportCorruption(String structure, long offset) {
    String message =
        "File %s is corrupt: invalid %s at offset=%d".formatted(name, structure, offset);
    corruptionListener.accept(message);
    return new CorruptStoreException(message);
  }
}
