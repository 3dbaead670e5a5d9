package com.caravel.adrollup.store.column;

import java.util.Objects;

/**
 * An immutable table of 64-bit integer columns. Every read verifies the blocks that it touches.
 *
 * <p>Format: row groups of up to 65,536 rows, each holding one column's {@link Block}s after
 * another; then the block index, which has for each column and each of its blocks one little-endian
 * int64, {@code (offset from the table's start << 16) | length}.
 */
public final class Table {
  /** The number of rows per block. Reads that start at a multiple of it are the fastest. */
  public static final int BLOCK_ROW_COUNT = Block.ROW_COUNT;

  /** The column that ascends within the row ranges that are searched. */
  public static final int KEY_COLUMN = 0;

  /** The column whose blocks often have few distinct values that are far apart. */
  public static final int PALETTE_COLUMN = 1;

  /** One read of a table of up to this size costs less than separate reads of its columns. */
  private static final int MAX_SMALL_TABLE_BYTES = 32 << 10;

  private final ByteSource source;
  private final long offset;
  private final long indexOffset;
  private final long endOffset;
  private final int rowCount;
  private final int columnCount;
  private final int blockCount;
  private final int firstSlot;

  private Table(ByteSource source, TableLocation location, int firstSlot) {
    this.source = source;
    this.firstSlot = firstSlot;
    offset = location.offset();
    endOffset = offset + location.length();
    rowCount = location.rowCount();
    columnCount = location.columnCount();
    blockCount = Math.ceilDiv(rowCount, Block.ROW_COUNT);
    indexOffset = endOffset - (long) columnCount * blockCount * Long.BYTES;
  }

  public static Table open(ByteSource source, TableLocation location) {
    return new Table(source, location, 0);
  }

  /**
   * Opens a table of at most four columns whose cached blocks do not evict those of data tables.
   */
  public static Table openDirectory(ByteSource source, TableLocation location) {
    return new Table(source, location, BlockCache.FIRST_DIRECTORY_SLOT);
  }

  public int getRowCount() {
    return rowCount;
  }

  int getColumnCount() {
    return columnCount;
  }

  /** Returns the offset at which the blocks end and their index starts. */
  public long getIndexOffset() {
    return indexOffset;
  }

  public long getValue(BlockCache cache, int column, int row) {
    return loadBlock(cache, column, row, false).getValue(row % Block.ROW_COUNT);
  }

  /**
   * Reads count values from startRow into target, and returns the bit width of their magnitudes.
   */
  public int readLongs(BlockCache cache, int column, int startRow, int count, long[] target) {
    int magnitudeBits = 0;
    for (int readCount = 0; readCount < count; ) {
      int start = (startRow + readCount) % Block.ROW_COUNT;
      int length = Math.min(count - readCount, Block.ROW_COUNT - start);
      Block block = loadBlock(cache, column, startRow + readCount, true);
      block.readLongs(start, length, target, readCount, cache);
      magnitudeBits = Math.max(magnitudeBits, block.getMagnitudeBits());
      readCount += length;
    }
    return magnitudeBits;
  }

  /** Reads count values from startRow of a column of ints, other than {@link #KEY_COLUMN}. */
  public void readInts(BlockCache cache, int column, int startRow, int count, int[] target) {
    for (int readCount = 0; readCount < count; ) {
      int start = (startRow + readCount) % Block.ROW_COUNT;
      int length = Math.min(count - readCount, Block.ROW_COUNT - start);
      loadBlock(cache, column, startRow + readCount, true)
          .readInts(start, length, target, readCount);
      readCount += length;
    }
  }

  /** Returns the first row in [startRow, endRow) whose key is at least key, or else endRow. */
  public int findRow(BlockCache cache, int startRow, int endRow, long key) {
    int low = startRow;
    int high = endRow;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (getValue(cache, KEY_COLUMN, middle) < key) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /**
   * Works like {@link #findRow} for keys that are known to lie in [minKey, maxKey]. Interpolation
   * loads about two blocks where the keys are evenly spread.
   */
  public int findRowInBounds(
      BlockCache cache, int startRow, int endRow, long key, long minKey, long maxKey) {
    if (key <= minKey || key > maxKey) {
      return key <= minKey ? startRow : endRow;
    }
    int low = startRow;
    int high = endRow;
    long lowKey = minKey;
    long highKey = maxKey;
    for (int probeCount = 0; probeCount < 4 && high - low > Block.ROW_COUNT; probeCount++) {
      int estimate =
          low + (int) ((high - 1 - low) * ((double) (key - lowKey) / (highKey - lowKey)));
      int blockStart = Math.max(low, estimate & -Block.ROW_COUNT);
      int blockEnd = Math.min(high, (estimate & -Block.ROW_COUNT) + Block.ROW_COUNT);
      long firstKey = getValue(cache, KEY_COLUMN, blockStart);
      long lastKey = getValue(cache, KEY_COLUMN, blockEnd - 1);
      if (key <= firstKey) {
        high = blockStart;
        highKey = firstKey;
      } else if (key > lastKey) {
        low = blockEnd;
        lowKey = lastKey;
      } else {
        low = blockStart;
        high = blockEnd;
      }
    }
    return findRow(cache, low, high, key);
  }

  /** Starts to read the whole table from the disk if it is small, and returns whether it is. */
  boolean prefetchIfSmall() {
    boolean isSmall = endOffset - offset <= MAX_SMALL_TABLE_BYTES;
    if (isSmall) {
      source.prefetchBytes(offset, endOffset);
    }
    return isSmall;
  }

  /** Starts to read the index entries of the rows [startRow, endRow) of column from the disk. */
  void prefetchIndex(int column, int startRow, int endRow) {
    source.prefetchBytes(
        getEntryOffset(column, startRow / Block.ROW_COUNT),
        getEntryOffset(column, Math.ceilDiv(endRow, Block.ROW_COUNT)));
  }

  /** Starts to read the blocks of those rows from the disk. Waits for their index entries. */
  void prefetchBlocks(int column, int startRow, int endRow) {
    int endBlock = Math.ceilDiv(endRow, Block.ROW_COUNT);
    for (int block = startRow / Block.ROW_COUNT; block < endBlock; ) {
      int lastBlock = Math.min(endBlock - 1, block | (TableWriter.ROW_GROUP_BLOCK_COUNT - 1));
      Block.prefetchBlocks(
          source, offset, getEntryOffset(column, block), getEntryOffset(column, lastBlock));
      block = lastBlock + 1;
    }
  }

  private long getEntryOffset(int column, int blockIndex) {
    return indexOffset + ((long) column * blockCount + blockIndex) * Long.BYTES;
  }

  /**
   * Returns an index entry. Entries have no checksum, and a corrupt one could name another intact
   * block. So its block must start where the previous one ends, and lie between the row group's
   * neighboring columns, whose entries are elsewhere in the index.
   */
  private long readVerifiedEntry(int column, int blockIndex) {
    long entry = source.readLong(getEntryOffset(column, blockIndex));
    int firstBlock = blockIndex & -TableWriter.ROW_GROUP_BLOCK_COUNT;
    int endBlock = Math.min(blockCount, firstBlock + TableWriter.ROW_GROUP_BLOCK_COUNT);
    long columnStart =
        column > 0
            ? readBlockEnd(column - 1, endBlock - 1)
            : firstBlock > 0 ? readBlockEnd(columnCount - 1, firstBlock - 1) : 0;
    long columnEnd =
        column + 1 < columnCount
            ? readBlockStart(column + 1, firstBlock)
            : endBlock < blockCount ? readBlockStart(0, endBlock) : indexOffset - offset;
    long start = entry >>> Character.SIZE;
    if (start != (blockIndex > firstBlock ? readBlockEnd(column, blockIndex - 1) : columnStart)
        || start < columnStart
        || start + (char) entry > columnEnd) {
      throw source.reportCorruption("block index entry", getEntryOffset(column, blockIndex));
    }
    return entry;
  }

  private long readBlockStart(int column, int blockIndex) {
    return source.readLong(getEntryOffset(column, blockIndex)) >>> Character.SIZE;
  }

  private long readBlockEnd(int column, int blockIndex) {
    return Block.readEndOffset(source, 0, getEntryOffset(column, blockIndex));
  }

  private Block loadBlock(BlockCache cache, int column, int row, boolean readsAhead) {
    int blockIndex = Objects.checkIndex(row, rowCount) / Block.ROW_COUNT;
    Block block = cache.getBlock(source, firstSlot + column);
    long entryOffset = getEntryOffset(column, blockIndex);
    if (!block.isLoaded(source, entryOffset)) {
      int lastRowGroupBlock =
          Math.min(blockCount - 1, blockIndex | (TableWriter.ROW_GROUP_BLOCK_COUNT - 1));
      block.load(
          source,
          offset,
          entryOffset,
          readVerifiedEntry(column, blockIndex),
          Math.min(Block.ROW_COUNT, rowCount - blockIndex * Block.ROW_COUNT),
          readsAhead ? lastRowGroupBlock - blockIndex : 0);
    }
    return block;
  }
}
