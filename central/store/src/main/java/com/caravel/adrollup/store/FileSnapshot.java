package com.caravel.adrollup.store;

import java.io.IOException;
import java.nio.ByteBuffer;

/** The pinned files of one durable state of a store. Thread-safe. */
public interface FileSnapshot extends AutoCloseable {
  SnapshotDescriptor getDescriptor();

  /**
   * Describes the initial state of a child shard: this store's retention, and no coverage.
   *
   * @param includesRollups whether the child takes the long-term rollups. They name no identity and
   *     cannot be divided, so exactly one child of a split must take them
   * @throws ServiceException until the store has expired all raw rows before rawFloorMs
   */
  SnapshotDescriptor describeInheritance(long rawFloorMs, boolean includesRollups);

  /** Returns a heap buffer of length bytes from offset, or fewer at the file's end. Blocks. */
  ByteBuffer readFile(String name, long offset, int length) throws IOException;

  /** Releases the files. No read may be running or follow. Idempotent. */
  @Override
  void close();
}
