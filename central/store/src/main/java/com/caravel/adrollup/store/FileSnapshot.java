package com.caravel.adrollup.store;

import java.io.IOException;
import java.nio.ByteBuffer;

/** The pinned files of one durable state of a store. Thread-safe. */
public interface FileSnapshot extends AutoCloseable {
  SnapshotDescriptor getDescriptor();

  /** Returns a heap buffer of length bytes from offset, or fewer at the file's end. Blocks. */
  ByteBuffer readFile(String name, long offset, int length) throws IOException;

  /** Releases the files. No read may be running or follow. Idempotent. */
  @Override
  void close();
}
