package com.caravel.adrollup.store.dictionary;

import com.caravel.adrollup.store.column.LittleEndian;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/** Reads dictionary entries. An entry is an int32 code, an int32 length and that many bytes. */
final class Entries {
  static final int HEADER_BYTES = 8;

  private Entries() {}

  static long readHeader(MemorySegment memory, long offset) {
    return memory.get(LittleEndian.LONG_LAYOUT, offset);
  }

  static int getLength(long header) {
    return (int) (header >>> Integer.SIZE);
  }

  /**
   * Returns the code of the entry at offset, which has header, if it is bytes[start, end), or -1.
   */
  static int matchEntry(
      MemorySegment memory, long offset, long header, byte[] bytes, int start, int end) {
    return getLength(header) == end - start
            && hasBytes(memory, offset + HEADER_BYTES, bytes, start, end - start)
        ? (int) header
        : -1;
  }

  private static boolean hasBytes(
      MemorySegment memory, long offset, byte[] bytes, int start, int length) {
    long difference = 0;
    if (length < Long.BYTES) {
      for (int index = 0; index < length; index++) {
        difference |= memory.get(ValueLayout.JAVA_BYTE, offset + index) ^ bytes[start + index];
      }
    } else {
      for (int index = 0; index < length; index += Long.BYTES) {
        int position = Math.min(index, length - Long.BYTES);
        difference |=
            memory.get(LittleEndian.LONG_LAYOUT, offset + position)
                ^ LittleEndian.getLong(bytes, start + position);
      }
    }
    return difference == 0;
  }
}
