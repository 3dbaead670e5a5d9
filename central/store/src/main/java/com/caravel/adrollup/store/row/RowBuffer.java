package com.caravel.adrollup.store.row;

import com.caravel.adrollup.model.batch.DeclaredColumns;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.Measure;
import java.nio.LongBuffer;
import java.util.Arrays;

/**
 * Dictionary-coded rows in one column-major array. A row with an id of up to 16 bytes takes 72
 * bytes. Bulk operations copy a column to an array of its own, because the JIT compiler vectorizes
 * only the loops that use one index for all arrays of a type.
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

  /** Fewer rows are copied by a loop, which is faster than a call for each column. */
  private static final int MIN_BULK_COPY_ROWS = 8;

  private static final int LOW_TYPE_MASK = (1 << TYPE_BITS) - 1;
  private static final int HIGH_TYPE_SHIFT = 29;
  static final long HIGH_TYPE_MASK = (long) LOW_TYPE_MASK << HIGH_TYPE_SHIFT;
  static final long LOW_IDENTITY_MASK = (1L << VOID_SHIFT) - 1;
  private static final long IDENTITY_HEADER_MASK = LOW_IDENTITY_MASK | HIGH_TYPE_MASK;

  private final int firstDeclaredWord;
  private final int offset;
  private final boolean ownsWords;
  private DeclaredColumns declaredColumns;
  private int firstAmountWord;
  private int rowWordCount;
  private long[] words;

  /** The distance between the columns in words. */
  private int rowCapacity;

  private int rowCount;

  public RowBuffer(int idWordCount, int rowCapacity) {
    this(idWordCount, DeclaredColumns.NONE, rowCapacity);
  }

  public RowBuffer(int idWordCount, DeclaredColumns columns, int rowCapacity) {
    this(
        idWordCount,
        columns,
        new long[countWords(idWordCount, columns) * padCapacity(rowCapacity)],
        0,
        true);
    this.rowCapacity = padCapacity(rowCapacity);
  }

  /** Creates a buffer with as many rows as memory holds. Its size must not grow. */
  public RowBuffer(int idWordCount, DeclaredColumns columns, LongBuffer memory) {
    this(idWordCount, columns, memory.array(), memory.arrayOffset(), false);
    rowCount = memory.capacity() / rowWordCount;
    rowCapacity = rowCount;
  }

  private RowBuffer(
      int idWordCount, DeclaredColumns columns, long[] words, int offset, boolean ownsWords) {
    firstDeclaredWord = FIRST_ID_WORD + idWordCount;
    declaredColumns = columns;
    rowWordCount = countWords(idWordCount, columns);
    firstAmountWord = rowWordCount - columns.amountCount();
    this.words = words;
    this.offset = offset;
    this.ownsWords = ownsWords;
  }

  /** Returns a capacity for rowCount rows that keeps the words of a row out of one cache set. */
  public static int padCapacity(int rowCount) {
    return rowCount > 0 && rowCount % 128 == 0 ? rowCount + 8 : rowCount;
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
    reallocateWords(declaredColumns.union(columns), rowCapacity);
  }

  private void reallocateWords(DeclaredColumns columns, int minRowCapacity) {
    RowBuffer copy = new RowBuffer(getIdWordCount(), columns, minRowCapacity);
    copy.appendRows(this, 0, rowCount);
    declaredColumns = copy.declaredColumns;
    firstAmountWord = copy.firstAmountWord;
    rowWordCount = copy.rowWordCount;
    rowCapacity = copy.rowCapacity;
    words = copy.words;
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
    int shift = (group.getIndex() & 1) * Integer.SIZE;
    readColumn(findCodeWord(group.getIndex()), 0, rowCount, target, targetStart);
    for (int index = targetStart, end = targetStart + rowCount; index < end; index++) {
      target[index] = (target[index] >>> shift) & 0xFFFFFFFFL;
    }
  }

  /** Works like the other overload, to the start of target. */
  public void readCodes(DimensionGroup group, int[] target) {
    long[] source = words;
    int shift = (group.getIndex() & 1) * Integer.SIZE;
    int start = getColumnStart(findCodeWord(group.getIndex()));
    for (int row = 0, count = rowCount; row < count; row++) {
      target[row] = (int) (source[start + row] >>> shift);
    }
  }

  /** Sets the codes of every row in the group at an even index, and in the next one. */
  public void writeCodePair(int groupIndex, int[] codes, int[] nextCodes) {
    long[] target = words;
    int start = getColumnStart(findCodeWord(groupIndex));
    for (int row = 0, count = rowCount; row < count; row++) {
      target[start + row] = ((long) nextCodes[row] << Integer.SIZE) | codes[row];
    }
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Sets the row count. Added rows have any content until the caller sets all their words. */
  public void setRowCount(int newRowCount) {
    if (newRowCount > rowCapacity) {
      reallocateWords(declaredColumns, Math.max(newRowCount, 2 * rowCapacity));
    }
    rowCount = newRowCount;
  }

  public long getWord(int row, int word) {
    return words[getColumnStart(word) + row];
  }

  public void setWord(int row, int word, long value) {
    words[getColumnStart(word) + row] = value;
  }

  /** Copies one word of count rows from startRow to target[targetStart]. */
  public void readColumn(int word, int startRow, int count, long[] target, int targetStart) {
    System.arraycopy(words, getColumnStart(word) + startRow, target, targetStart, count);
  }

  /** Copies one word of every row to the start of target. */
  public void readColumn(int word, long[] target) {
    readColumn(word, 0, rowCount, target, 0);
  }

  /** Sets one word of every row from the start of source. */
  public void writeColumn(int word, long[] source) {
    System.arraycopy(source, 0, words, getColumnStart(word), rowCount);
  }

  /** Sets one word of row targetRows[i] to source[sourceStart + i]. */
  void scatterColumn(int word, long[] source, int sourceStart, int[] targetRows) {
    long[] target = words;
    int start = getColumnStart(word);
    for (int index = 0; index < targetRows.length; index++) {
      target[start + targetRows[index]] = source[sourceStart + index];
    }
  }

  private int getColumnStart(int word) {
    return offset + word * rowCapacity;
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

  static long removeReason(long header) {
    return header & 0xFFFFFFFFL;
  }

  /** Returns the header without its type, shifted to bit 0. */
  public static long removeType(long header) {
    return (header & ~HIGH_TYPE_MASK) >>> TYPE_BITS;
  }

  public void setReasonCode(int row, int code) {
    setWord(
        row, HEADER_WORD, removeReason(getWord(row, HEADER_WORD)) | ((long) code << Integer.SIZE));
  }

  /** Returns whether the header of any row has a bit of mask. */
  boolean hasHeaderBits(long mask) {
    long[] source = words;
    long bits = 0;
    for (int index = getColumnStart(HEADER_WORD), end = index + rowCount; index < end; index++) {
      bits |= source[index];
    }
    return (bits & mask) != 0;
  }

  public int countVoidRows() {
    int voidCount = 0;
    for (int row = hasHeaderBits(1L << VOID_SHIFT) ? 0 : rowCount; row < rowCount; row++) {
      voidCount += isVoid(row) ? 1 : 0;
    }
    return voidCount;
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
    return IdentityHasher.hashRow(this, row, advertiser);
  }

  /** Sets target[row] to the identity hash of each row, all of which belong to advertiser. */
  public void computeIdentityHashes(long advertiser, long[] target) {
    Arrays.fill(target, 0, rowCount, advertiser);
    IdentityHasher.hashRows(this, target);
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
      hash = mixHash(hash, getWord(row, word));
    }
    for (int word = firstDeclaredWord; word < rowWordCount; word++) {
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
    if (source.rowWordCount == rowWordCount
        && source.firstDeclaredWord == firstDeclaredWord
        && source.firstAmountWord == firstAmountWord
        && source.declaredColumns.groupCount() <= declaredColumns.groupCount()) {
      copyColumns(source, startRow, 0, targetRow, 0, rowWordCount, count);
      return;
    }
    addColumns(source.declaredColumns);
    int[] sourceEnds = {0, source.firstDeclaredWord, source.firstAmountWord, source.rowWordCount};
    int[] ends = {0, firstDeclaredWord, firstAmountWord, rowWordCount};
    for (int part = 0; part < 3; part++) {
      int copiedCount =
          Math.min(sourceEnds[part + 1] - sourceEnds[part], ends[part + 1] - ends[part]);
      copyColumns(source, startRow, sourceEnds[part], targetRow, ends[part], copiedCount, count);
      for (int word = ends[part] + copiedCount; word < ends[part + 1]; word++) {
        int start = getColumnStart(word) + targetRow;
        Arrays.fill(words, start, start + count, 0);
      }
    }
  }

  private void copyColumns(
      RowBuffer source,
      int sourceRow,
      int sourceWord,
      int targetRow,
      int targetWord,
      int columnCount,
      int count) {
    long[] sourceWords = source.words;
    long[] targetWords = words;
    int sourceStep = source.rowCapacity;
    int targetStep = rowCapacity;
    int from = source.getColumnStart(sourceWord) + sourceRow;
    int to = getColumnStart(targetWord) + targetRow;
    if (count >= MIN_BULK_COPY_ROWS) {
      for (int column = 0; column < columnCount; column++) {
        System.arraycopy(
            sourceWords, from + column * sourceStep, targetWords, to + column * targetStep, count);
      }
      return;
    }
    for (int row = 0; row < count; row++) {
      for (int sourceIndex = from + row, index = to + row, end = index + columnCount * targetStep;
          index < end;
          sourceIndex += sourceStep, index += targetStep) {
        targetWords[index] = sourceWords[sourceIndex];
      }
    }
  }

  int getIdLength(int row) {
    return (int) (getWord(row, HEADER_WORD) & LOW_IDENTITY_MASK) >>> ID_LENGTH_SHIFT;
  }

  public int getUsedIdWordCount(int row) {
    return (getIdLength(row) + Long.BYTES - 1) >>> 3;
  }

  int findCodeWord(int groupIndex) {
    return groupIndex < DimensionGroup.COUNT
        ? FIRST_CODE_WORD + (groupIndex >> 1)
        : firstDeclaredWord + ((groupIndex - DimensionGroup.COUNT) >> 1);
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
    long difference = 0;
    for (int word = startWord; word < endWord; word++) {
      difference |= getWord(row, word) ^ other.getWord(otherRow, word);
    }
    return difference == 0;
  }
}
