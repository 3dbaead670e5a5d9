package com.caravel.adrollup.store.dictionary;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Tuples;

/**
 * How the tuples of one part of a {@link Dictionary} consist of values. A group's follow {@link
 * Tuples}, and a reason or a declared group's tuple is its only value.
 *
 * @param valueBytes the length of every value, or 0 if it varies
 * @param hasLengths whether each value follows its length
 */
record TupleLayout(int columnCount, int valueBytes, boolean hasLengths) {
  static TupleLayout ofPart(int partIndex) {
    if (partIndex >= Dictionary.REASON_PART) {
      return new TupleLayout(1, 0, /* hasLengths= */ false);
    }
    DimensionGroup group = DimensionGroup.ALL.get(partIndex);
    return new TupleLayout(
        group.getDimensionCount(), group.isNumeric() ? Long.BYTES : 0, !group.isNumeric());
  }

  int findValueStart(byte[] bytes, int tupleStart, int columnIndex) {
    return hasLengths
        ? Tuples.findStringStart(bytes, tupleStart, columnIndex)
        : tupleStart + columnIndex * valueBytes;
  }

  int findValueEnd(byte[] bytes, int valueStart, int tupleEnd) {
    if (hasLengths) {
      return valueStart + Tuples.getStringLength(bytes, valueStart);
    }
    return valueBytes > 0 ? valueStart + valueBytes : tupleEnd;
  }

  byte[] encodeTuple(byte[][] values) {
    int length = hasLengths ? Short.BYTES * values.length : 0;
    for (byte[] value : values) {
      length += value.length;
    }
    byte[] tuple = new byte[length];
    int position = 0;
    for (byte[] value : values) {
      if (hasLengths) {
        position = Tuples.writeString(value, 0, value.length, tuple, position);
      } else {
        System.arraycopy(value, 0, tuple, position, value.length);
        position += value.length;
      }
    }
    return tuple;
  }
}
