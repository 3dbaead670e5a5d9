package com.caravel.adrollup.store.row;

import static com.caravel.adrollup.store.row.RowBuffer.mixHash;

/**
 * Computes the hashes of identities, which are unrelated to the hash that selects the shard. Stored
 * filters, sort keys and digests depend on them.
 */
public final class IdentityHasher {
  /** Vector loops cost more than they save for fewer rows. */
  private static final int MIN_VECTOR_ROWS = 32;

  /** The hash includes this many words of any id, and further ones only if the id has them. */
  private static final int MIN_ID_WORDS = 2;

  private IdentityHasher() {}

  static long hashRow(RowBuffer rows, int row, long advertiser) {
    long timeAndHeader =
        joinTimeAndHeader(rows.getTimeMs(row), rows.getWord(row, RowBuffer.HEADER_WORD));
    long hash = mixHash(mixHash(1, advertiser), timeAndHeader);
    int usedWordCount = rows.getUsedIdWordCount(row);
    hash = mixHash(hash, rows.getWord(row, RowBuffer.FIRST_ID_WORD));
    hash = mixHash(hash, usedWordCount > 1 ? rows.getWord(row, RowBuffer.FIRST_ID_WORD + 1) : 0);
    for (int index = MIN_ID_WORDS; index < usedWordCount; index++) {
      hash = mixHash(hash, rows.getWord(row, RowBuffer.FIRST_ID_WORD + index));
    }
    return mixHash(hash, 0);
  }

  /** Replaces the advertiser of each row in hashes by the row's identity hash. */
  public static void hashRows(RowBuffer rows, long[] hashes) {
    int count = rows.getRowCount();
    if (count < MIN_VECTOR_ROWS) {
      for (int row = 0; row < count; row++) {
        hashes[row] = hashRow(rows, row, hashes[row]);
      }
      return;
    }
    long[] headers = new long[count];
    long[] values = new long[count];
    rows.readColumn(RowBuffer.HEADER_WORD, headers);
    rows.readColumn(RowBuffer.TIME_WORD, values);
    for (int row = 0; row < count; row++) {
      values[row] = joinTimeAndHeader(values[row], headers[row]);
    }
    mixConstant(1, count, hashes);
    mixValues(values, count, hashes);
    for (int index = 0; index < Math.max(MIN_ID_WORDS, rows.getIdWordCount()); index++) {
      if (index == rows.getIdWordCount()) {
        mixConstant(0, count, hashes);
      } else {
        rows.readColumn(RowBuffer.FIRST_ID_WORD + index, values);
        if (index < MIN_ID_WORDS) {
          mixValues(values, count, hashes);
        } else {
          mixOptionalWords(values, index, headers, count, hashes);
        }
      }
    }
    mixConstant(0, count, hashes);
  }

  /** Adds values[0, count) to the running hashes at the same indexes. */
  static void mixValues(long[] values, int count, long[] hashes) {
    for (int row = 0; row < count; row++) {
      hashes[row] = mixHash(hashes[row], values[row]);
    }
  }

  static void mixConstant(long value, int count, long[] hashes) {
    for (int row = 0; row < count; row++) {
      hashes[row] = mixHash(hashes[row], value);
    }
  }

  /** Adds the id word at wordIndex to the hashes of the rows whose ids are long enough. */
  private static void mixOptionalWords(
      long[] words, int wordIndex, long[] headers, int count, long[] hashes) {
    long firstHeader = ((long) Long.BYTES * wordIndex + 1) << RowBuffer.ID_LENGTH_SHIFT;
    for (int row = 0; row < count; row++) {
      long skipMask = ((headers[row] & RowBuffer.LOW_IDENTITY_MASK) - firstHeader) >> 63;
      long mixed = mixHash(hashes[row], words[row]);
      hashes[row] = mixed ^ ((mixed ^ hashes[row]) & skipMask);
    }
  }

  /** The high bits of the type change bits that are equal in all valid times. */
  private static long joinTimeAndHeader(long timeMs, long header) {
    return ((timeMs << RowBuffer.VOID_SHIFT) | (header & RowBuffer.LOW_IDENTITY_MASK))
        ^ ((header & RowBuffer.HIGH_TYPE_MASK) << Integer.SIZE);
  }
}
