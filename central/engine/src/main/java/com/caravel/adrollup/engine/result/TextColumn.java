package com.caravel.adrollup.engine.result;

import java.util.Arrays;
import java.util.function.IntFunction;

/** Strings, as codes into the column's own list of distinct UTF-8 values. */
public final class TextColumn implements KeyColumn {
  final int[] codes;
  final byte[][] values;

  TextColumn(int[] codes, byte[][] values) {
    this.codes = codes;
    this.values = values;
  }

  /** Creates a column from codes of another dictionary, reading each distinct value once. */
  public static TextColumn fromCodes(int[] sourceCodes, IntFunction<byte[]> sourceDictionary) {
    int[] codes = new int[sourceCodes.length];
    LongIndex distinctCodes =
        LongIndex.numberKeys(Arrays.stream(sourceCodes).asLongStream().toArray(), codes);
    byte[][] values = new byte[distinctCodes.size()][];
    Arrays.setAll(values, code -> sourceDictionary.apply((int) distinctCodes.getKey(code)));
    return new TextColumn(codes, values);
  }

  byte[] getValue(int row) {
    return values[codes[row]];
  }

  long countValueBytes() {
    return Arrays.stream(values).mapToLong(value -> value.length).sum();
  }

  @Override
  public TextColumn selectRows(int[] rows) {
    int[] selectedCodes = new int[rows.length];
    for (int index = 0; index < rows.length; index++) {
      selectedCodes[index] = codes[rows[index]];
    }
    return rows.length == codes.length
        ? new TextColumn(selectedCodes, values)
        : fromCodes(selectedCodes, code -> values[code]);
  }

  @Override
  public int hashValue(int row) {
    return GroupHash.hashText(getValue(row));
  }

  @Override
  public int compareValues(int row, KeyColumn other, int otherRow) {
    return Arrays.compareUnsigned(getValue(row), ((TextColumn) other).getValue(otherRow));
  }
}
