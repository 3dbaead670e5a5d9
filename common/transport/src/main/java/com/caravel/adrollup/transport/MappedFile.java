package com.caravel.adrollup.transport;

import java.lang.foreign.MemorySegment;

/** A mapping that any thread may read, with unaligned layouts, until it is closed. */
public interface MappedFile extends AutoCloseable {
  MemorySegment segment();

  @Override
  void close();
}
