package com.caravel.adrollup.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** Receives the files of a {@link SnapshotDescriptor}, for {@link ShardStore#installImport}. */
public interface SnapshotImport extends AutoCloseable {
  /** Returns the files of the descriptor that must be written. */
  List<SnapshotDescriptor.FileEntry> getRequiredFiles();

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
