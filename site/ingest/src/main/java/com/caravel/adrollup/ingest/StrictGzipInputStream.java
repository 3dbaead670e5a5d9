package com.caravel.adrollup.ingest;

import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import org.apache.commons.io.input.BoundedInputStream;

/**
 * Refuses input that continues after its last valid gzip member. The JDK reports the end of the
 * stream there, which would drop the events behind a corrupt member header without an error.
 */
final class StrictGzipInputStream extends GZIPInputStream {
  private static final int BUFFER_BYTES = 16 << 10;
  private static final int TRAILER_BYTES = 8;

  private final BoundedInputStream countedInput;
  private long bufferEndOffset;
  private boolean isReading;

  StrictGzipInputStream(InputStream input) throws IOException {
    this(BoundedInputStream.builder().setInputStream(input).get());
  }

  private StrictGzipInputStream(BoundedInputStream countedInput) throws IOException {
    super(countedInput, BUFFER_BYTES);
    this.countedInput = countedInput;
  }

  @Override
  protected void fill() throws IOException {
    super.fill();
    bufferEndOffset = countedInput.getCount();
  }

  /** Includes the bytes of the trailer and of a next header that the JDK read past its buffer. */
  private long countBytesAfterDeflateData() {
    return inf.getRemaining() + countedInput.getCount() - bufferEndOffset;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    // The JDK calls this method recursively at each new member, so consecutive empty members would
    // overflow the stack. The nested call returns at once, and the loop reads the member.
    if (isReading || length == 0) {
      return 0;
    }
    int readCount;
    isReading = true;
    try {
      do {
        readCount = super.read(target, offset, length);
      } while (readCount == 0);
    } finally {
      isReading = false;
    }
    if (readCount < 0 && (countBytesAfterDeflateData() > TRAILER_BYTES || in.read() >= 0)) {
      throw new ZipException("Bytes that are not gzip follow the last member");
    }
    return readCount;
  }
}
