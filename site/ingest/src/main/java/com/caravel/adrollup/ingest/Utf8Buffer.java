package com.caravel.adrollup.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.caravel.adrollup.model.ByteSlices;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;
import java.util.Arrays;
import org.apache.commons.io.input.ReaderInputStream;

/** A reusable buffer of a text's UTF-8, which it does not validate. Not thread-safe. */
final class Utf8Buffer {
  /** Stands for bytes that another charset cannot decode. JSON permits it nowhere. */
  static final char SUBSTITUTE = 0x1A;

  /** The number of bytes, of any value, that the array has after the text. */
  static final int PADDING_BYTES = 64;

  private final byte[] initialBytes = new byte[(64 << 10) + PADDING_BYTES];
  private InputStream input = InputStream.nullInputStream();
  private boolean isInputEnded;

  /** The unconsumed text is bytes[start, end). Readers advance start. */
  byte[] bytes = initialBytes;

  int start;
  int end;

  /** Starts to read text. The buffer is empty until it is filled. */
  Utf8Buffer open(InputStream text, Charset charset) throws IOException {
    input = charset.equals(UTF_8) ? text : transcodeText(text, charset);
    isInputEnded = false;
    start = 0;
    end = 0;
    return this;
  }

  /** Drops the input, and the memory that a long record needed. */
  void releaseInput() {
    input = InputStream.nullInputStream();
    bytes = initialBytes;
  }

  /** Returns whether no text follows bytes[end]. */
  boolean isInputEnded() {
    return isInputEnded;
  }

  /** Returns whether the unconsumed text has reached the length limit of a record. */
  boolean isFull() {
    return end - start >= IngestLimits.MAX_RECORD_LENGTH;
  }

  /** Moves the unconsumed text to the front and appends input. The buffer must not be full. */
  void fillBuffer() throws IOException {
    end -= start;
    System.arraycopy(bytes, start, bytes, 0, end);
    start = 0;
    if (end == bytes.length - PADDING_BYTES) {
      bytes = Arrays.copyOf(bytes, 2 * end + PADDING_BYTES);
    }
    int capacity = bytes.length - PADDING_BYTES;
    end += input.readNBytes(bytes, end, capacity - end);
    isInputEnded = end < capacity;
  }

  /** Consumes the text up to and including the next line feed, however long it is. */
  void skipLine() throws IOException {
    while ((start = ByteSlices.findByte(bytes, start, end, '\n')) == end && !isInputEnded) {
      fillBuffer();
    }
    start = Math.min(start + 1, end);
  }

  /** Returns the offset of the first byte in [offset, limit) that is not whitespace, or limit. */
  int findNonWhitespace(int offset, int limit) {
    int position = offset;
    while (position < limit
        && (bytes[position] == ' '
            || bytes[position] == '\t'
            || bytes[position] == '\r'
            || bytes[position] == '\n')) {
      position++;
    }
    return position;
  }

  private static InputStream transcodeText(InputStream text, Charset charset) throws IOException {
    return ReaderInputStream.builder()
        .setReader(new InputStreamReader(text, EventReader.createDecoder(charset)))
        .setCharsetEncoder(
            UTF_8
                .newEncoder()
                .onMalformedInput(CodingErrorAction.REPLACE)
                .replaceWith(new byte[] {SUBSTITUTE}))
        .get();
  }
}
