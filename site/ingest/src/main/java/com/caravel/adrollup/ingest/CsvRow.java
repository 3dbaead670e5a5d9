package com.caravel.adrollup.ingest;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Collects the cells of the current CSV record in one reused buffer, without a String per cell. */
final class CsvRow extends AbstractBaseCsvCallbackHandler<CsvRow> {
  private static final int MAX_CELL_COUNT = 16_384;

  private char[] chars = new char[1024];
  private int[] offsets = new int[64];
  private int cellCount;

  @Override
  protected void handleBegin(long startingLineNumber) {
    cellCount = 0;
  }

  @Override
  protected void handleField(
      int fieldIndex, char[] buffer, int offset, int length, boolean isQuoted) {
    int start = offsets[cellCount];
    if (start + length > IngestLimits.MAX_RECORD_LENGTH || cellCount == MAX_CELL_COUNT) {
      throw new CsvParseException(
          "The record exceeds %d characters or %d cells"
              .formatted(IngestLimits.MAX_RECORD_LENGTH, MAX_CELL_COUNT));
    }
    if (start + length > chars.length) {
      chars = Arrays.copyOf(chars, 2 * (start + length));
    }
    if (cellCount + 1 == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * offsets.length);
    }
    System.arraycopy(buffer, offset, chars, start, length);
    offsets[++cellCount] = start + length;
  }

  @Override
  protected CsvRow buildRecord() {
    return this;
  }

  long getLine() {
    return getStartingLineNumber();
  }

  int getCellCount() {
    return cellCount;
  }

  String getCell(int index) {
    return new String(chars, offsets[index], offsets[index + 1] - offsets[index]);
  }

  /** Returns whether the cells [startIndex, endIndex) hold only whitespace. */
  boolean isBlank(int startIndex, int endIndex) {
    for (int position = offsets[startIndex]; position < offsets[endIndex]; position++) {
      if (chars[position] > ' ') {
        return false;
      }
    }
    return true;
  }

  /** Sets field from a cell. An empty cell is null, and so is a blank one that is not a string. */
  void copyCell(int index, EventField field, EventRecord event) {
    if (field.kind == EventField.Kind.STRING
        ? offsets[index] == offsets[index + 1]
        : isBlank(index, index + 1)) {
      event.setNull(field);
    } else {
      event.setText(field, chars, offsets[index], offsets[index + 1]);
    }
  }

  /** Returns the record as CSV, without a line terminator. */
  String formatRecord(char delimiter) {
    StringWriter text = new StringWriter();
    try (CsvWriter writer =
        CsvWriter.builder().fieldSeparator(delimiter).lineDelimiter(LineDelimiter.LF).build(text)) {
      writer.writeRecord(IntStream.range(0, cellCount).mapToObj(this::getCell).toList());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.getBuffer().substring(0, text.getBuffer().length() - 1);
  }
}
