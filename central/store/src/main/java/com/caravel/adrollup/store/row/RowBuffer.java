package com.caravel.adrollup.store.row;

import com.caravel.adrollup.model.batch.DeclaredColumns;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.Measure;
import java.nio.LongBuffer;
import java.util.Arrays;

/**
 * Dictionary-coded rows in one row-major array. A row with an id of up to 16 bytes takes 72 bytes,
 * which are two adjacent cache lines.
 *
 * <p>The words of a row are: time; header; cost; revenue; two pairs of tuple codes; time of saving;
 * and the id's payload as big-endian integers of up to 8 bytes, followed by zeros. Then come the
 * codes of its {@link DeclaredColumns}, two in a word, and their amounts. The header holds, from
 * bit 0, the low bits of the type (2), the id's tag (3), the payload's length (7), the void flag,
 * the revision (16), the high bits of the type (2), a reserved bit, and the reason's code (32).
 *
 * <p>A buffer that owns its array gains the declared columns of the rows that are copied to it, so
 * a copy never loses a value.
 */
public final class RowBuffer {
  public static final int TIME_WORD = 0;
  public static final int HEADER_WORD = 1;
  public static final int COST_WORD = 2;
  public static final int REVENUE_WORD = 3;
  public static final int SAVED_TIME_WORD = 6;
  public static final int FIRST_ID_WORD = 7;
  public static final int TYPE_BITS = 2;

  /** A sort key is the time followed by this many bits of the identity's hash. */
  public static final int KEY_HASH_BITS = 16;

  static final int ID_LENGTH_SHIFT = 5;
  static final int VOID_SHIFT = 12;
  static final int REVISION_SHIFT = 13;

  private static final int FIRST_CODE_WORD = 4;
  private static final int CACHE_LINE_WORDS = 8;
  private static final int LOW_TYPE_MASK = (1 << TYPE_BITS) - 1;
  private static final int HIGH_TYPE_SHIFT = 29;
  private static final long HIGH_TYPE_MASK = (long) LOW_TYPE_MASK << HIGH_TYPE_SHIFT;
  private static final long LOW_IDENTITY_MASK = (1L << VOID_SHIFT) - 1;
  private static final long IDENTITY_HEADER_MASK = LOW_IDENTITY_MASK | HIGH_TYPE_MASK;

  private final int firstDeclaredWord;
  private final int offset;
  private final boolean ownsWords;
  private DeclaredColumns declaredColumns;
  private int firstAmountWord;
  private int stride;
  private long[] words;
  private int rowCount;

  public RowBuffer(int idWordCount, int rowCapacity) {
    this(idWordCount, DeclaredColumns.NONE, rowCapacity);
  }

  public RowBuffer(int idWordCount, DeclaredColumns columns, int rowCapacity) {
    this(idWordCount, columns, new long[countWords(idWordCount, columns) * rowCapacity], 0, true);
  }

  /** Creates a buffer whose rows are exactly the words of memory. Its size must not grow. */
  public RowBuffer(int idWordCount, DeclaredColumns columns, LongBuffer memory) {
    this(idWordCount, columns, memory.array(), memory.arrayOffset(), false);
    rowCount = memory.capacity() / stride;
  }

  private RowBuffer(
      int idWordCount, DeclaredColumns columns, long[] words, int offset, boolean ownsWords) {
    firstDeclaredWord = FIRST_ID_WORD + idWordCount;
    declaredColumns = columns;
    stride = countWords(idWordCount, columns);
    firstAmountWord = stride - columns.amountCount();
    this.words = words;
    this.offset = offset;
    this.ownsWords = ownsWords;
  }

  /** Returns the length of one row. */
  public static int countWords(int idWordCount, DeclaredColumns columns) {
    return FIRST_ID_WORD
        + idWordCount
        + Math.ceilDiv(columns.groupCount(), 2)
        + columns.amountCount();
  }

  /** Returns the bits of a header that stand for a type. */
  public static long encodeType(int typeCode) {
    return (typeCode & LOW_TYPE_MASK) | ((long) (typeCode >> TYPE_BITS) << HIGH_TYPE_SHIFT);
  }

  public static int decodeType(long header) {
    return (int)
        ((header & LOW_TYPE_MASK) | ((header & HIGH_TYPE_MASK) >>> (HIGH_TYPE_SHIFT - TYPE_BITS)));
  }

  /**
   * Adds value to a running hash. Stored filters and digests depend on it, so it must not change.
   */
  public static long mixHash(long hash, long value) {
    long product = (hash ^ value) * 0x9E3779B97F4A7C15L;
    return product ^ (product >>> 29);
  }

  /** Returns the key by which a section's rows are sorted. All copies of an identity share it. */
  public static long createSortKey(long timeMs, long identityHash) {
    return (timeMs << KEY_HASH_BITS) | (identityHash >>> (Long.SIZE - KEY_HASH_BITS));
  }

  public int getIdWordCount() {
    return firstDeclaredWord - FIRST_ID_WORD;
  }

  public DeclaredColumns getDeclaredColumns() {
    return declaredColumns;
  }

  /** Adds those of columns that the rows lack, with default values. */
  public void addColumns(DeclaredColumns columns) {
    if (declaredColumns.includes(columns)) {
      return;
    }
    if (!ownsWords) {
      throw new IllegalStateException(
          "Fixed rows with %s cannot hold %s".formatted(declaredColumns, columns));
    }
    RowBuffer wider =
        new RowBuffer(getIdWordCount(), declaredColumns.union(columns), words.length / stride);
    wider.appendRows(this, 0, rowCount);
    declaredColumns = wider.declaredColumns;
    firstAmountWord = wider.firstAmountWord;
    stride = wider.stride;
    words = wider.words;
  }

  /** Returns the word of an amount, or -1 if the rows have no such column. */
  public int findAmountWord(Measure amount) {
    if (!amount.isDeclared()) {
      return COST_WORD + amount.getAmountNumber();
    }
    return amount.getDeclaredIndex() < declaredColumns.amountCount()
        ? firstAmountWord + amount.getDeclaredIndex()
        : -1;
  }

  /** Copies every row's code of a group that the rows have to target[targetStart]. */
  public void readCodes(DimensionGroup group, long[] target, int targetStart) {
    int word = findCodeWord(group.getIndex());
    int shift = (group.getIndex() & 1) * Integer.SIZE;
    for (int row = 0; row < rowCount; row++) {
      target[targetStart + row] = (int) (getWord(row, word) >>> shift);
    }
  }

  /** Works like the other overload, to the start of target. */
  void readCodes(DimensionGroup group, int[] target) {
    long[] source = words;
    int shift = (group.getIndex() & 1) * Integer.SIZE;
    int position = offset + findCodeWord(group.getIndex());
    for (int row = 0; row < rowCount; row++, position += stride) {
      target[row] = (int) (source[position] >>> shift);
    }
  }

  /** Sets the codes of every row in the declared group at an even index, and in the next one. */
  public void writeCodePair(int groupIndex, int[] codes, int[] nextCodes) {
    int word = findCodeWord(groupIndex);
    for (int row = 0; row < rowCount; row++) {
      setWord(row, word, ((long) nextCodes[row] << Integer.SIZE) | codes[row]);
    }
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Sets the row count. Added rows have any content until the caller sets all their words. */
  public void setRowCount(int newRowCount) {
    if (newRowCount * stride > words.length) {
      words = Arrays.copyOf(words, Math.max(newRowCount * stride, 2 * words.length));
    }
    rowCount = newRowCount;
  }

  public long getWord(int row, int word) {
    return words[offset + row * stride + word];
  }

  /** Returns the sum of one word from each cache line of a row, so that all of them are loaded. */
  public long loadRow(int row) {
    long sum = getWord(row, 0) + getWord(row, stride - 1);
    for (int word = CACHE_LINE_WORDS; word < stride - 1; word += CACHE_LINE_WORDS) {
      sum += getWord(row, word);
    }
    return sum;
  }

  public void setWord(int row, int word, long value) {
    words[offset + row * stride + word] = value;
  }

  /** Copies one word of count rows from startRow to target[targetStart]. */
  public void readColumn(int word, int startRow, int count, long[] target, int targetStart) {
    for (int index = 0; index < count; index++) {
      target[targetStart + index] = getWord(startRow + index, word);
    }
  }

  /** Sets one word of every row from source[sourceStart]. */
  public void writeColumn(int word, long[] source, int sourceStart) {
    for (int row = 0; row < rowCount; row++) {
      setWord(row, word, source[sourceStart + row]);
    }
  }

  public long getTimeMs(int row) {
    return getWord(row, TIME_WORD);
  }

  public int getTypeCode(int row) {
    return decodeType(getWord(row, HEADER_WORD));
  }

  public int getRevision(int row) {
    return ((int) getWord(row, HEADER_WORD) >>> REVISION_SHIFT) & Event.MAX_REVISION;
  }

  public long getSavedAtMs(int row) {
    return getWord(row, SAVED_TIME_WORD);
  }

  /** Returns the result of {@code Dictionary.internReason} for the row's reason. */
  public int getReasonCode(int row) {
    return (int) (getWord(row, HEADER_WORD) >>> Integer.SIZE);
  }

  long getHeaderWithoutReason(int row) {
    return getWord(row, HEADER_WORD) & 0xFFFFFFFFL;
  }

  /** Returns the header without its type, shifted to bit 0. */
  public long getHeaderWithoutType(int row) {
    return (getWord(row, HEADER_WORD) & ~HIGH_TYPE_MASK) >>> TYPE_BITS;
  }

  public void setReasonCode(int row, int code) {
    setWord(row, HEADER_WORD, getHeaderWithoutReason(row) | ((long) code << Integer.SIZE));
  }

  public boolean isVoid(int row) {
    return ((getWord(row, HEADER_WORD) >>> VOID_SHIFT) & 1) != 0;
  }

  /** Returns the code of any group, which is 0 if the rows have no column for it. */
  public int getTupleCode(int row, int groupIndex) {
    return groupIndex >= DimensionGroup.COUNT + declaredColumns.groupCount()
        ? 0
        : (int) (getWord(row, findCodeWord(groupIndex)) >>> ((groupIndex & 1) * Integer.SIZE));
  }

  public void setTupleCode(int row, int groupIndex, int code) {
    int word = findCodeWord(groupIndex);
    int shift = (groupIndex & 1) * Integer.SIZE;
    setWord(row, word, (getWord(row, word) & ~(0xFFFFFFFFL << shift)) | ((long) code << shift));
  }

  /** Sets all four tuple codes of a row, in the order of their groups. */
  public void setTupleCodes(int row, int adCode, int inventoryCode, int geoCode, int clientCode) {
    setWord(row, FIRST_CODE_WORD, ((long) inventoryCode << Integer.SIZE) | adCode);
    setWord(row, FIRST_CODE_WORD + 1, ((long) clientCode << Integer.SIZE) | geoCode);
  }

  /**
   * Returns a hash of the row's identity, which is unrelated to the hash that selects the shard.
   */
  public long computeIdentityHash(int row, long advertiser) {
    long header = getWord(row, HEADER_WORD);
    // The high bits of the type change bits that are equal in all valid times.
    long timeAndHeader =
        ((getTimeMs(row) << VOID_SHIFT) | (header & LOW_IDENTITY_MASK))
            ^ ((header & HIGH_TYPE_MASK) << Integer.SIZE);
    long hash = mixHash(mixHash(1, advertiser), timeAndHeader);
    int usedWordCount = getUsedIdWordCount(row);
    hash = mixHash(hash, getWord(row, FIRST_ID_WORD));
    hash = mixHash(hash, usedWordCount > 1 ? getWord(row, FIRST_ID_WORD + 1) : 0);
    for (int index = 2; index < usedWordCount; index++) {
      hash = mixHash(hash, getWord(row, FIRST_ID_WORD + index));
    }
    return mixHash(hash, 0);
  }

  /** Sets target[row] to the identity hash of each row, all of which belong to advertiser. */
  public void computeIdentityHashes(long advertiser, long[] target) {
    for (int row = 0; row < rowCount; row++) {
      target[row] = computeIdentityHash(row, advertiser);
    }
  }

  public long computeSortKey(int row, long advertiser) {
    return createSortKey(getTimeMs(row), computeIdentityHash(row, advertiser));
  }

  /** Returns whether two rows of one advertiser have the same time, type and id. */
  public boolean hasSameIdentity(int row, RowBuffer other, int otherRow) {
    long headerDifference = getWord(row, HEADER_WORD) ^ other.getWord(otherRow, HEADER_WORD);
    return getTimeMs(row) == other.getTimeMs(otherRow)
        && (headerDifference & IDENTITY_HEADER_MASK) == 0
        && hasSameId(row, other, otherRow);
  }

  /** Returns whether two rows of one dictionary differ at most in their times of saving. */
  public boolean hasSameBody(int row, RowBuffer other, int otherRow) {
    return hasSameWords(row, 0, SAVED_TIME_WORD, other, otherRow)
        && hasSameId(row, other, otherRow)
        && hasSameDeclaredValues(row, other, otherRow);
  }

  /** Returns a hash that is equal for rows with {@link #hasSameBody}. It ignores the id. */
  int hashBodyWords(int row) {
    long hash = 0;
    for (int word = 0; word < SAVED_TIME_WORD; word++) {
      hash = mixHash(hash, words[offset + row * stride + word]);
    }
    for (int word = firstDeclaredWord; word < stride; word++) {
      // A default adds nothing, because an equal row may lack its column.
      hash +=
          getWord(row, word) == 0
              ? 0
              : mixHash(
                  word < firstAmountWord ? word - firstDeclaredWord : firstAmountWord - word - 1,
                  getWord(row, word));
    }
    return Long.hashCode(hash);
  }

  /** Appends count rows of source from startRow. Their ids must fit this buffer's id words. */
  public void appendRows(RowBuffer source, int startRow, int count) {
    int targetRow = rowCount;
    setRowCount(rowCount + count);
    setRows(targetRow, source, startRow, count);
  }

  /** Removes a row by moving the last row to its position. */
  public void removeRow(int row) {
    setRows(row, this, --rowCount, 1);
  }

  /** Overwrites count rows from targetRow with those of source from startRow. */
  public void setRows(int targetRow, RowBuffer source, int startRow, int count) {
    if (source.stride == stride
        && source.firstDeclaredWord == firstDeclaredWord
        && source.declaredColumns.equals(declaredColumns)) {
      System.arraycopy(
          source.words,
          source.offset + startRow * stride,
          words,
          offset + targetRow * stride,
          count * stride);
      return;
    }
    addColumns(source.declaredColumns);
    for (int index = 0; index < count; index++) {
      int from = source.offset + (startRow + index) * source.stride;
      int to = offset + (targetRow + index) * stride;
      copyWords(source.words, from, source.firstDeclaredWord, to, firstDeclaredWord);
      copyWords(
          source.words,
          from + source.firstDeclaredWord,
          source.firstAmountWord - source.firstDeclaredWord,
          to + firstDeclaredWord,
          firstAmountWord - firstDeclaredWord);
      copyWords(
          source.words,
          from + source.firstAmountWord,
          source.stride - source.firstAmountWord,
          to + firstAmountWord,
          stride - firstAmountWord);
    }
  }

  int getIdLength(int row) {
    return (int) (getWord(row, HEADER_WORD) & LOW_IDENTITY_MASK) >>> ID_LENGTH_SHIFT;
  }

  public int getUsedIdWordCount(int row) {
    return (getIdLength(row) + Long.BYTES - 1) >>> 3;
  }

  private int findCodeWord(int groupIndex) {
    return groupIndex < DimensionGroup.COUNT
        ? FIRST_CODE_WORD + (groupIndex >> 1)
        : firstDeclaredWord + ((groupIndex - DimensionGroup.COUNT) >> 1);
  }

  /** Sets length words from start to as many of sourceLength words as fit, followed by zeros. */
  private void copyWords(long[] source, int sourceStart, int sourceLength, int start, int length) {
    for (int index = 0; index < length; index++) {
      words[start + index] = index < sourceLength ? source[sourceStart + index] : 0;
    }
  }

  private boolean hasSameDeclaredValues(int row, RowBuffer other, int otherRow) {
    DeclaredColumns columns = declaredColumns.union(other.declaredColumns);
    for (int index = DimensionGroup.COUNT;
        index < DimensionGroup.COUNT + columns.groupCount();
        index++) {
      if (getTupleCode(row, index) != other.getTupleCode(otherRow, index)) {
        return false;
      }
    }
    for (int index = 0; index < columns.amountCount(); index++) {
      if (getDeclaredAmount(row, index) != other.getDeclaredAmount(otherRow, index)) {
        return false;
      }
    }
    return true;
  }

  private long getDeclaredAmount(int row, int declaredIndex) {
    return declaredIndex < declaredColumns.amountCount()
        ? getWord(row, firstAmountWord + declaredIndex)
        : 0;
  }

  private boolean hasSameId(int row, RowBuffer other, int otherRow) {
    return hasSameWords(
        row, FIRST_ID_WORD, FIRST_ID_WORD + getUsedIdWordCount(row), other, otherRow);
  }

  private boolean hasSameWords(int row, int startWord, int endWord, RowBuffer other, int otherRow) {
    int rowOffset = offset + row * stride;
    int otherOffset = other.offset + otherRow * other.stride;
    return Arrays.equals(
        words,
        rowOffset + startWord,
        rowOffset + endWord,
        other.words,
        otherOffset + startWord,
        otherOffset + endWord);
  }
}
