package com.caravel.adrollup.store.dictionary;

import com.caravel.adrollup.model.BinarySearch;
import com.caravel.adrollup.model.DigitSorter;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.store.column.ByteSource;
import com.caravel.adrollup.store.column.CachedCopy;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Distinct byte strings in unsigned order, compressed in a mapped file. A value's <i>rank</i> is
 * its position. Values that are read often get a {@link CachedCopy}. Thread-safe.
 *
 * <p>Format: a {@link SymbolTable}; blocks of {@value #BLOCK_VALUE_COUNT} values; and {@link
 * PackedInts} with the start of each block and the end of the last, in units of {@value
 * #BLOCK_UNIT_BYTES} bytes. A block is a little-endian int32 CRC-32C of the rest; for each value
 * the length of the prefix that it shares with the previous one, the length of the codes of its
 * remainder, and those codes; and zeros that fill the unit. A length below 128 is one byte, and any
 * other is two, big-endian and with the highest bit set.
 */
final class SortedValues {
  static final int BLOCK_VALUE_COUNT = 16;
  static final int BLOCK_UNIT_BYTES = 16;
  static final int LONG_LENGTH_FLAG = 0x80;

  private static final long ARRAY_OVERHEAD_BYTES = 24;

  /** A search costs about as much as reading this many values. */
  private static final int READS_PER_SEARCH = 16;

  /** After this many consecutive blocks, a reader prefetches twice as many. */
  private static final int PREFETCH_BLOCK_COUNT = 256;

  /** Makes reading the same value again, or the next one, cheap for callers without a reader. */
  private static final ThreadLocal<Reader> THREAD_READERS = ThreadLocal.withInitial(Reader::new);

  /**
   * Where the values are.
   *
   * @param totalBytes the sum of their lengths
   */
  record Location(
      int count,
      long totalBytes,
      long symbolsOffset,
      int symbolCount,
      long blocksOffset,
      PackedInts.Location blockStarts) {}

  private final ByteSource source;
  private final Location location;
  private final PackedInts blockStarts;
  private final CachedCopy<SymbolTable> symbols;
  private final CachedCopy<DecodedValues> copy;

  /** Lets a search read one block, if all values are too large for a copy. */
  private final CachedCopy<byte[][]> firstValues;

  SortedValues(ByteSource source, Location location) {
    this.source = source;
    this.location = location;
    blockStarts = new PackedInts(source, location.blockStarts());
    symbols =
        new CachedCopy<>(
            location.blocksOffset() - location.symbolsOffset(),
            0,
            () -> SymbolTable.readTable(source, location.symbolsOffset(), location.symbolCount()));
    copy =
        new CachedCopy<>(
            location.totalBytes() + DecodedValues.MAX_INDEX_BYTES_PER_VALUE * location.count(),
            location.count(),
            () -> new DecodedValues(location.count(), (int) location.totalBytes(), createReader()));
    firstValues =
        new CachedCopy<>(
            location.totalBytes() / BLOCK_VALUE_COUNT + ARRAY_OVERHEAD_BYTES * countBlocks(),
            countBlocks(),
            this::readFirstValues);
  }

  int getCount() {
    return location.count();
  }

  byte[] getValue(int rank) {
    DecodedValues decoded = copy.findValue(1);
    return decoded != null ? decoded.getValue(rank) : THREAD_READERS.get().readValue(this, rank);
  }

  /**
   * Loads the decoded values of ranks, if there are any, and returns the sum of what it has read.
   */
  int prefetchRanks(int[] ranks) {
    DecodedValues decoded = copy.findValue(0);
    return decoded == null ? 0 : decoded.prefetchRanks(ranks);
  }

  /** Returns the rank of value, or -1. */
  int findRank(byte[] value) {
    DecodedValues decoded = copy.findValue(READS_PER_SEARCH);
    if (decoded != null) {
      return decoded.findRank(value);
    }
    byte[][] firsts = firstValues.findValue(READS_PER_SEARCH);
    return findRankBefore(value, findEndBlock(value, firsts, 0, countBlocks()));
  }

  /**
   * Applies {@link #findRank} to each of values. In their order, each result narrows the searches
   * of its neighbors, which then read few blocks.
   */
  int[] findRanks(byte[][] values) {
    int[] ranks = new int[values.length];
    int readCount = (int) Math.min((long) READS_PER_SEARCH * values.length, Integer.MAX_VALUE);
    DecodedValues decoded = copy.findValue(readCount);
    if (decoded != null) {
      Arrays.setAll(ranks, index -> decoded.findRank(values[index]));
    } else {
      new SortedSearch(values, firstValues.findValue(readCount), ranks)
          .searchRange(0, values.length, 0, countBlocks());
    }
    return ranks;
  }

  /** One call of {@link #findRanks}. */
  private final class SortedSearch {
    private final byte[][] values;
    private final byte @Nullable [][] firsts;
    private final int[] ranks;
    private final int[] order;

    SortedSearch(byte[][] values, byte @Nullable [][] firsts, int[] ranks) {
      this.values = values;
      this.firsts = firsts;
      this.ranks = ranks;
      order = DigitSorter.sortTexts(values);
    }

    /** Searches for order[start, end), whose end blocks are in [minBlock, maxBlock]. */
    void searchRange(int start, int end, int minBlock, int maxBlock) {
      if (start < end) {
        int middle = (start + end) >>> 1;
        byte[] value = values[order[middle]];
        int endBlock = findEndBlock(value, firsts, minBlock, maxBlock);
        ranks[order[middle]] = findRankBefore(value, endBlock);
        searchRange(start, middle, minBlock, endBlock);
        searchRange(middle + 1, end, endBlock, maxBlock);
      }
    }
  }

  /** Returns the first block from minBlock on that starts above value, or else maxBlock. */
  private int findEndBlock(byte[] value, byte @Nullable [][] firsts, int minBlock, int maxBlock) {
    Reader reader = THREAD_READERS.get();
    return minBlock
        + BinarySearch.findFirst(
            maxBlock - minBlock,
            index ->
                (firsts != null
                        ? Arrays.compareUnsigned(firsts[minBlock + index], value)
                        : reader.compareValue(this, (minBlock + index) * BLOCK_VALUE_COUNT, value))
                    > 0);
  }

  /** Returns the rank of value in the block before endBlock, or -1. */
  private int findRankBefore(byte[] value, int endBlock) {
    Reader reader = THREAD_READERS.get();
    int endRank = BLOCK_VALUE_COUNT * endBlock;
    for (int rank = Math.max(0, endRank - BLOCK_VALUE_COUNT);
        rank < Math.min(endRank, getCount());
        rank++) {
      int comparison = reader.compareValue(this, rank, value);
      if (comparison >= 0) {
        return comparison == 0 ? rank : -1;
      }
    }
    return -1;
  }

  private int countBlocks() {
    return Math.ceilDiv(getCount(), BLOCK_VALUE_COUNT);
  }

  private byte[][] readFirstValues() {
    IntFunction<byte[]> reader = createReader();
    byte[][] values = new byte[countBlocks()][];
    Arrays.setAll(values, block -> reader.apply(block * BLOCK_VALUE_COUNT));
    return values;
  }

  /** Returns {@link #getValue} for one thread, whose ranks mostly ascend. It caches nothing. */
  IntFunction<byte[]> createReader() {
    Reader reader = new Reader();
    return rank -> reader.readValue(this, rank);
  }

  /** A verified copy of one block, and one decoded value of it. */
  private static final class Reader {
    private final int[] blockBounds = new int[2];
    private byte[] block = new byte[0];
    private final byte[] value = new byte[Dimension.MAX_VALUE_BYTES + SymbolTable.PADDING_BYTES];

    /** Identifies the values of block, without keeping their file reachable. */
    private @Nullable Location owner;

    private SymbolTable symbols = SymbolTable.EMPTY;
    private int blockIndex;
    private int consecutiveBlockCount;
    private int valueRank;
    private int valueLength;

    /** The offset in block of the value after valueRank. */
    private int position;

    byte[] readValue(SortedValues values, int rank) {
      seekRank(values, rank);
      return Arrays.copyOf(value, valueLength);
    }

    int compareValue(SortedValues values, int rank, byte[] other) {
      seekRank(values, rank);
      return Arrays.compareUnsigned(value, 0, valueLength, other, 0, other.length);
    }

    @SuppressWarnings("ReferenceEquality")
    private void seekRank(SortedValues values, int rank) {
      Objects.checkIndex(rank, values.getCount());
      if (owner != values.location || blockIndex != rank / BLOCK_VALUE_COUNT) {
        loadBlock(values, rank / BLOCK_VALUE_COUNT);
      }
      if (rank < valueRank) {
        valueRank = blockIndex * BLOCK_VALUE_COUNT - 1;
        position = Integer.BYTES;
      }
      while (valueRank < rank) {
        int prefixLength = readLength();
        int codeCount = readLength();
        int start = position;
        position += codeCount;
        // Of a skipped value, only the prefix of the next one is needed.
        int requiredLength = ++valueRank < rank ? readLength() : Integer.MAX_VALUE;
        position = start + codeCount;
        valueLength =
            symbols.decodeText(block, start, position, value, prefixLength, requiredLength);
      }
    }

    private int readLength() {
      int first = Byte.toUnsignedInt(block[position++]);
      return first < LONG_LENGTH_FLAG
          ? first
          : ((first - LONG_LENGTH_FLAG) << Byte.SIZE) | Byte.toUnsignedInt(block[position++]);
    }

    private void loadBlock(SortedValues values, int index) {
      owner = null;
      values.blockStarts.readRange(index, 2, blockBounds);
      long offset = values.location.blocksOffset() + (long) BLOCK_UNIT_BYTES * blockBounds[0];
      int length = BLOCK_UNIT_BYTES * (blockBounds[1] - blockBounds[0]);
      consecutiveBlockCount = index == blockIndex + 1 ? consecutiveBlockCount + 1 : 0;
      if (consecutiveBlockCount == PREFETCH_BLOCK_COUNT) {
        consecutiveBlockCount = 0;
        values.source.prefetchBytes(offset, offset + 2L * PREFETCH_BLOCK_COUNT * length);
      }
      if (block.length < length) {
        block = new byte[2 * length];
      }
      values.source.copyVerified(offset, block, length, "value block");
      symbols = values.symbols.getValue();
      blockIndex = index;
      valueRank = Integer.MAX_VALUE;
      owner = values.location;
    }
  }
}
