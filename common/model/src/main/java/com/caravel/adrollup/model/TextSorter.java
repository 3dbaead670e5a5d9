package com.caravel.adrollup.model;

import java.util.Arrays;

/**
 * Sorts byte strings that are all in memory. Each level is one primitive sort of entries that hold
 * the next few bytes of a text and its index, and only runs of equal bytes go on to the next level.
 */
final class TextSorter {
  /** Up to this many texts are compared directly. */
  private static final int MAX_INSERTION_SORT_COUNT = 12;

  private final byte[][] texts;
  private final long[] entries;
  private final int digitBytes;
  private final long indexMask;

  private TextSorter(byte[][] texts) {
    this.texts = texts;
    entries = new long[texts.length];
    Arrays.setAll(entries, index -> index);
    digitBytes = Long.numberOfLeadingZeros(Math.max(1, texts.length - 1)) / Byte.SIZE;
    indexMask = -1L >>> (digitBytes * Byte.SIZE);
  }

  /** Returns the indexes of texts in unsigned order, and of equal ones in ascending order. */
  static int[] sortTexts(byte[][] texts) {
    TextSorter sorter = new TextSorter(texts);
    sorter.sortRange(0, texts.length, 0);
    int[] indexes = new int[texts.length];
    Arrays.setAll(indexes, sorter::getIndex);
    return indexes;
  }

  private int getIndex(int position) {
    return (int) (entries[position] & indexMask);
  }

  /** Sorts entries[start, end), whose texts, padded with zeros, are equal before offset. */
  private void sortRange(int start, int end, int offset) {
    if (end - start <= MAX_INSERTION_SORT_COUNT) {
      sortByInsertion(start, end);
      return;
    }
    int maxLength = 0;
    long differingBits = 0;
    for (int position = start; position < end; position++) {
      int index = getIndex(position);
      maxLength = Math.max(maxLength, texts[index].length);
      entries[position] = ((readDigit(texts[index], offset) ^ Long.MIN_VALUE) & ~indexMask) | index;
      differingBits |= entries[position] ^ entries[start];
    }
    if (maxLength <= offset) {
      sortByLength(start, end);
      return;
    }
    if ((differingBits & ~indexMask) != 0) {
      Arrays.sort(entries, start, end);
    }
    for (int runStart = start, runEnd; runStart < end; runStart = runEnd) {
      runEnd = runStart + 1;
      while (runEnd < end && ((entries[runEnd] ^ entries[runStart]) & ~indexMask) == 0) {
        runEnd++;
      }
      sortRange(runStart, runEnd, offset + digitBytes);
    }
  }

  /** Sorts texts that differ only in their numbers of trailing zeros. */
  private void sortByLength(int start, int end) {
    for (int position = start; position < end; position++) {
      int index = getIndex(position);
      entries[position] = (indexMask + 1) * texts[index].length + index;
    }
    Arrays.sort(entries, start, end);
  }

  private void sortByInsertion(int start, int end) {
    for (int next = start + 1; next < end; next++) {
      long entry = entries[next];
      byte[] text = texts[getIndex(next)];
      int position = next;
      for (;
          position > start && Arrays.compareUnsigned(texts[getIndex(position - 1)], text) > 0;
          position--) {
        entries[position] = entries[position - 1];
      }
      entries[position] = entry;
    }
  }

  /** Returns the eight bytes from offset as a big-endian integer, with zeros after the text. */
  private static long readDigit(byte[] text, int offset) {
    return Long.reverseBytes(ByteSlices.readPaddedWord(text, offset));
  }
}
