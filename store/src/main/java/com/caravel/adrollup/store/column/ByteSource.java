package com.caravel.adrollup.store.column;

import com.caravel.adrollup.store.CorruptStoreException;
import java.lang.foreign.MemorySegment;
import java.util.function.Consumer;

/** Immutable bytes whose readers verify checksums and report mismatches to one listener. */
public final class ByteSource {
  private final String name;
  private final MemorySegment bytes;
  private final Consumer<String> corruptionListener;

  public ByteSource(String name, MemorySegment bytes, Consumer<String> corruptionListener) {
    this.name = name;
    this.bytes = bytes;
    this.corruptionListener = corruptionListener;
  }

  public MemorySegment getBytes() {
    return bytes;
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
