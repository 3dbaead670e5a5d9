package com.caravel.adrollup.ingest;

import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import java.io.IOException;
import java.io.InputStream;

/** Throws {@code request_too_large} as soon as more than maxByteCount bytes have been read. */
final class SizeLimitedInputStream extends InputStream {
  private final InputStream input;
  private final long maxByteCount;
  private long byteCount;

  SizeLimitedInputStream(InputStream input, long maxByteCount) {
    this.input = input;
    this.maxByteCount = maxByteCount;
  }

  @Override
  public int read() throws IOException {
    int value = input.read();
    countBytes(value < 0 ? 0 : 1);
    return value;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    int readCount = input.read(target, offset, length);
    countBytes(Math.max(readCount, 0));
    return readCount;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }

  private void countBytes(int readCount) {
    byteCount += readCount;
    if (byteCount > maxByteCount) {
      throw new ServiceException(
          ErrorCategory.TOO_LARGE,
          "request_too_large",
          "The body exceeds max_request_size="
              + maxByteCount
              + " bytes after decompression; send smaller requests");
    }
  }
}
