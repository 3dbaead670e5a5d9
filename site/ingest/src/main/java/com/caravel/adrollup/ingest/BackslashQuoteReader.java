package com.caravel.adrollup.ingest;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.PushbackReader;
import java.io.Reader;

/** Converts {@link Quoting#BACKSLASH} to {@link Quoting#STANDARD}, the only one FastCSV reads. */
final class BackslashQuoteReader extends Reader {
  private final PushbackReader input;
  private boolean isInQuotes;
  private boolean hasPendingQuote;

  BackslashQuoteReader(Reader input) {
    this.input = new PushbackReader(new BufferedReader(input));
  }

  @Override
  public int read() throws IOException {
    if (hasPendingQuote) {
      hasPendingQuote = false;
      return '"';
    }
    int value = input.read();
    isInQuotes ^= value == '"';
    if (value == '\\' && isInQuotes) {
      int next = input.read();
      if (next == '"' || next == '\\') {
        hasPendingQuote = next == '"';
        return next;
      }
      if (next >= 0) {
        input.unread(next);
      }
    }
    return value;
  }

  @Override
  public int read(char[] target, int offset, int length) throws IOException {
    for (int readCount = 0; readCount < length; readCount++) {
      int value = read();
      if (value < 0) {
        return readCount == 0 ? -1 : readCount;
      }
      target[offset + readCount] = (char) value;
    }
    return length;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
