package com.caravel.adrollup.store;

import java.io.IOException;
import java.nio.ByteBuffer;

/** The target of a copy of files. Different files may be written concurrently. */
public interface FileReceiver {
  /** Returns the number of bytes of name that an earlier copy has written. Does not block. */
  long getReceivedBytes(String name);

  /**
   * Appends the remaining bytes of contents to the file that the source calls name. Blocks.
   *
   * @param offset must equal the number of bytes of that file written so far
   */
  void writeFile(String name, long offset, ByteBuffer contents) throws IOException;

  /**
   * Writes the bytes of name that were received so far to the disk, so that the sync after its last
   * bytes has little left to do. Blocks. May run concurrently with {@link #writeFile}.
   */
  void syncFile(String name) throws IOException;
}
