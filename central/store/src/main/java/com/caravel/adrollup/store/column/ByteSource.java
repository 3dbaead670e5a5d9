package com.caravel.adrollup.store.column;

import com.caravel.adrollup.model.Checksums;
import com.caravel.adrollup.store.CorruptStoreException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Immutable bytes whose readers verify checksums and report mismatches to one listener. */
public final class ByteSource {
  /** Reads the bytes before offset 0, which are not in memory. */
  public interface PrefixReader {
    /** Copies length bytes from the negative offset to the start of target. Blocks. */
    void readBytes(long offset, byte[] target, int length);
  }

  private final String name;
  private final @Nullable PrefixReader prefix;
  private final MemorySegment bytes;
  private final Consumer<String> corruptionListener;

  public ByteSource(String name, MemorySegment bytes, Consumer<String> corruptionListener) {
    this(name, null, bytes, corruptionListener);
  }

  private ByteSource(
      String name,
      @Nullable PrefixReader prefix,
      MemorySegment bytes,
      Consumer<String> corruptionListener) {
    this.prefix = prefix;
    this.name = name;
    this.bytes = bytes;
    this.corruptionListener = corruptionListener;
  }

  public MemorySegment getBytes() {
    return bytes;
  }

  public ByteSource withPrefix(PrefixReader reader) {
    return new ByteSource(name, reader, bytes, corruptionListener);
  }

  /** Leaves it to {@link #prefetchBytes} to read more of a mapped file than the accessed pages. */
  public void disableReadAhead() {
    PageAdvice.disableReadAhead(bytes);
  }

  /** Starts to read from the disk those of the bytes [start, end) that are mapped. */
  public void prefetchBytes(long start, long end) {
    long mappedEnd = Math.min(end, bytes.byteSize());
    if (bytes.isMapped() && mappedEnd > Math.max(0, start)) {
      PageAdvice.prefetchPages(bytes, Math.max(0, start), mappedEnd);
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

  /** Copies length bytes from offset, which may lie in the prefix, to the start of target. */
  void copyBytes(long offset, byte[] target, int length) {
    int prefixLength = 0;
    if (offset < 0 && prefix != null) {
      prefixLength = (int) Math.min(length, -offset);
      prefix.readBytes(offset, target, prefixLength);
    }
    if (prefixLength < length) {
      MemorySegment.copy(
          bytes,
          ValueLayout.JAVA_BYTE,
          offset + prefixLength,
          target,
          prefixLength,
          length - prefixLength);
    }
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
