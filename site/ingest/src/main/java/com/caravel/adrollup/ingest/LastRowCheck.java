package com.caravel.adrollup.ingest;

import java.io.IOException;
import java.io.Reader;
import java.util.regex.Pattern;

/**
 * Finds a CSV row that no line break follows. That is valid, but if the text was cut off, the row's
 * last value is truncated and can still be well-formed. The parser must read directly from this
 * reader, which then reaches its end while the last row is parsed.
 */
final class LastRowCheck extends Reader {
  /** Epoch milliseconds, or a time whose UTC offset has all its parts. */
  private static final Pattern COMPLETE_TIME =
      Pattern.compile("(?i)\\s*(?:\\d{13}|.*:\\d\\d[^-+]*(?:Z|[-+]\\d\\d:?\\d\\d))\\s*");

  private final Reader input;
  private char lastChar = '\n';
  private boolean isAtEnd;

  LastRowCheck(Reader input) {
    this.input = input;
  }

  /** Returns whether the row that the parser has just returned ends without a line break. */
  boolean isRowUnterminated() {
    return isAtEnd && lastChar != '\n' && lastChar != '\r';
  }

  /** Returns whether the valid cell of field cannot be the start of a cell with another value. */
  static boolean isCompleteCell(
      EventField field, String cell, boolean isQuoted, ReadOptions options) {
    if (!isQuoted && options.conversions().appliesTo(field)) {
      return false;
    }
    return switch (field.kind) {
      // A final quote can be the first of a doubled one.
      case STRING -> isQuoted && options.quoting() == Quoting.BACKSLASH;
      case TYPE -> isQuoted || !options.schema().isTypePrefix(cell);
      case BOOLEAN -> isQuoted || !cell.isBlank();
      case TIME -> isQuoted || COMPLETE_TIME.matcher(cell).matches();
      case ID, AMOUNT, REVISION -> isQuoted;
    };
  }

  static Rejection createRejection(EventField field, String cell) {
    return new InvalidValueException(
            "unterminated_row",
            "no line break follows it, so the input may have been cut off inside that value. Load"
                + " the whole file. If this one is whole, add a line break or use"
                + " --assume-complete")
        .toRejection(field, ErrorText.quote(cell));
  }

  @Override
  public int read(char[] target, int offset, int length) throws IOException {
    int readCount = input.read(target, offset, length);
    isAtEnd = readCount < 0;
    if (readCount > 0) {
      lastChar = target[offset + readCount - 1];
    }
    return readCount;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
