package com.caravel.adrollup.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Callable;

/** Receives the files of a {@link SnapshotDescriptor}, for {@link ShardStore#installImport}. */
public interface SnapshotImport extends AutoCloseable {
  /** Returns the files of the descriptor that are not complete yet, in the best order to copy. */
  List<SnapshotDescriptor.FileEntry> getRequiredFiles();

  /** Returns the length of the complete prefix of name from an earlier snapshot, or 0. */
  long getReceivedBytes(String name);

  /**
   * Changes to a later snapshot from the same running store, and keeps the received files that it
   * shares. No write may be running.
   */
  void advanceSnapshot(SnapshotDescriptor later);

  /**
   * Returns optional tasks that do in advance the computation that installing needs for name, a
   * complete file. They may run concurrently with each other, writes and {@link #advanceSnapshot}.
   */
  List<Callable<Boolean>> createPreloadTasks(String name);

  /**
   * Appends the remaining bytes of contents to the file called name in the descriptor. Blocks.
   * Different files may be written concurrently.
   *
   * @param offset must equal the number of bytes of that file written so far
   */
  void writeFile(String name, long offset, ByteBuffer contents) throws IOException;

  /**
   * Writes the bytes of name that were received so far to the disk, so that the sync after its last
   * bytes has little left to do. Blocks. May run concurrently with {@link #writeFile}. After a
   * failure, the import must be closed.
   */
  void syncFile(String name) throws IOException;

  /** Deletes the received files in the background, unless they were installed. Idempotent. */
  @Override
  void close();
}
