package com.caravel.adrollup.store.column;

import java.io.IOException;

/** A destination of sequential writes. */
public interface ByteSink {
  /** Returns the number of bytes written so far. */
  long getPosition();

  /** Appends source[0, byteCount). */
  void writeBytes(byte[] source, int byteCount) throws IOException;
}
