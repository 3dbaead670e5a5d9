package com.caravel.adrollup.store.dictionary;

import com.caravel.adrollup.store.column.ByteOutput;
import com.caravel.adrollup.store.column.ByteSink;
import com.caravel.adrollup.store.column.ByteSource;
import com.caravel.adrollup.store.column.CachedCopy;
import com.caravel.adrollup.store.column.LittleEndian;
import com.caravel.adrollup.store.file.IntArray;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A bit-packed array of ints in a mapped file. Reading and verifying an element touches one cache
 * line. An array that is read often gets a {@link CachedCopy}. Thread-safe.
 *
 * <p>Format, little-endian: aligned lines of 64 bytes. A line is an int32 {@linkplain
 * #computeChecksum checksum}, an int32 base, and as many differences from that base as fit in 448
 * bits.
 */
final class PackedInts implements CodeMapping {
  private static final int LINE_BYTES = 64;
  private static final int LINE_WORD_COUNT = LINE_BYTES / Long.BYTES;
  private static final int PAYLOAD_BITS = (LINE_WORD_COUNT - 1) * Long.SIZE;
  private static final long CHECKSUM_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final int WRITE_BYTES = 1 << 16;

  /** A shorter range is not worth the system call that prefetches it. */
  private static final int MIN_PREFETCHED_COUNT = 1 << 14;

  /**
   * Where an array is.
   *
   * @param width the bits per difference, or 0 if each element is its index and nothing is stored
   */
  record Location(long offset, int length, int width) {
    static Location createIdentity(int length) {
      return new Location(0, length, 0);
    }
  }

  private final ByteSource source;
  private final Location location;
  private final int elementsPerLine;
  private final CachedCopy<int[]> copy;

  /** Keeps the loads of {@link #loadLines} alive. */
  @SuppressWarnings("UnusedVariable")
  private boolean hasLoadedZero;

  PackedInts(ByteSource source, Location location) {
    this.source = source;
    this.location = location;
    elementsPerLine = PAYLOAD_BITS / Math.max(1, location.width());
    copy =
        new CachedCopy<>(
            (long) Integer.BYTES * location.length(), location.length() / 8, this::toArray);
  }

  static Location writeArray(ByteSink file, int[] values) throws IOException {
    return writeArray(file, IntArray.wrap(values));
  }

  /** Appends values to file. */
  static Location writeArray(ByteSink file, IntArray values) throws IOException {
    if (IntStream.range(0, values.getLength()).allMatch(index -> values.get(index) == index)) {
      return Location.createIdentity(values.getLength());
    }
    int width = 1;
    while (!fitsWidth(values, width)) {
      width++;
    }
    file.writeBytes(new byte[LINE_BYTES], (int) -file.getPosition() & (LINE_BYTES - 1));
    Location location = new Location(file.getPosition(), values.getLength(), width);
    ByteOutput lines = new ByteOutput();
    for (int start = 0; start < values.getLength(); start += PAYLOAD_BITS / width) {
      appendLine(values, start, width, file.getPosition() + lines.getLength(), lines);
      if (lines.getLength() >= WRITE_BYTES) {
        lines.drainTo(file);
      }
    }
    lines.drainTo(file);
    return location;
  }

  int getLength() {
    return location.length();
  }

  /** Returns whether each element is its index. */
  boolean isIdentity() {
    return location.width() == 0;
  }

  @Override
  public int mapCode(int index) {
    if (isIdentity()) {
      return Objects.checkIndex(index, getLength());
    }
    int[] values = copy.findValue(1);
    return values != null ? values[index] : readElement(index);
  }

  @Override
  public void mapCodes(int[] indexes, int count, int[] target) {
    if (isIdentity()) {
      System.arraycopy(indexes, 0, target, 0, count);
      return;
    }
    int[] values = copy.findValue(count);
    if (values != null) {
      CodeMapping.gatherCodes(values, indexes, count, target);
      return;
    }
    loadLines(indexes, count);
    for (int row = 0; row < count; row++) {
      target[row] = readElement(indexes[row]);
    }
  }

  @Override
  public int @Nullable [] findArray() {
    return copy.findValue(0);
  }

  /** Returns a new array of all elements. */
  int[] toArray() {
    int[] values = new int[getLength()];
    readRange(0, values.length, values);
    return values;
  }

  /** Copies the elements [start, start + count) to target[0, count). */
  void readRange(int start, int count, int[] target) {
    Objects.checkFromIndexSize(start, count, getLength());
    if (isIdentity()) {
      for (int row = 0; row < count; row++) {
        target[row] = start + row;
      }
      return;
    }
    if (count >= MIN_PREFETCHED_COUNT) {
      source.prefetchBytes(getLineOffset(start), getLineOffset(start + count) + LINE_BYTES);
    }
    MemorySegment bytes = source.getBytes();
    for (int row = 0; row < count; ) {
      long lineOffset = getLineOffset(start + row);
      int base = readVerifiedBase(bytes, lineOffset);
      for (int slot = (start + row) % elementsPerLine;
          slot < elementsPerLine && row < count;
          slot++) {
        target[row++] = base + readDifference(bytes, lineOffset, slot);
      }
    }
  }

  /** Loads each element's line in a loop so short that the cache misses overlap. */
  private void loadLines(int[] indexes, int count) {
    MemorySegment bytes = source.getBytes();
    int sum = 1;
    for (int row = 0; row < count; row++) {
      sum += bytes.get(LittleEndian.INT_LAYOUT, getLineOffset(indexes[row]));
    }
    if (sum == 0) {
      hasLoadedZero = true;
    }
  }

  private int readElement(int index) {
    MemorySegment bytes = source.getBytes();
    long lineOffset = getLineOffset(Objects.checkIndex(index, getLength()));
    return readVerifiedBase(bytes, lineOffset)
        + readDifference(bytes, lineOffset, index % elementsPerLine);
  }

  private long getLineOffset(int index) {
    return location.offset() + (long) (index / elementsPerLine) * LINE_BYTES;
  }

  private int readVerifiedBase(MemorySegment bytes, long lineOffset) {
    long header = bytes.get(LittleEndian.LONG_LAYOUT, lineOffset);
    long hash = addWord(lineOffset + 1, header >> Integer.SIZE);
    for (int word = 1; word < LINE_WORD_COUNT; word++) {
      hash =
          addWord(hash, bytes.get(LittleEndian.LONG_LAYOUT, lineOffset + (long) word * Long.BYTES));
    }
    if (computeChecksum(hash) != (int) header) {
      throw source.reportCorruption("array checksum", lineOffset);
    }
    return (int) (header >> Integer.SIZE);
  }

  /** Reads the 8 bytes that end with the difference, which all lie in the line. */
  private int readDifference(MemorySegment bytes, long lineOffset, int slot) {
    int endBit = (slot + 1) * location.width();
    long word = bytes.get(LittleEndian.LONG_LAYOUT, lineOffset + ((endBit + 7) >>> 3));
    return (int) ((word << (-endBit & 7)) >>> -location.width());
  }

  private static long addWord(long hash, long word) {
    return Long.rotateLeft(hash, 23) + word * CHECKSUM_MULTIPLIER;
  }

  /** Folds the result of {@link #addWord} over a line's offset plus 1, its base and its words. */
  private static int computeChecksum(long hash) {
    return Long.hashCode(hash * CHECKSUM_MULTIPLIER);
  }

  private static boolean fitsWidth(IntArray values, int width) {
    for (int start = 0; start < values.getLength(); start += PAYLOAD_BITS / width) {
      int end = Math.min(values.getLength(), start + PAYLOAD_BITS / width);
      long base = findMinimum(values, start, end);
      for (int index = start; index < end; index++) {
        if ((values.get(index) - base) >>> width != 0) {
          return false;
        }
      }
    }
    return true;
  }

  private static int findMinimum(IntArray values, int start, int end) {
    int minimum = Integer.MAX_VALUE;
    for (int index = start; index < end; index++) {
      minimum = Math.min(minimum, values.get(index));
    }
    return minimum;
  }

  private static void appendLine(
      IntArray values, int start, int width, long lineOffset, ByteOutput target) {
    int end = Math.min(values.getLength(), start + PAYLOAD_BITS / width);
    int base = findMinimum(values, start, end);
    long[] words = new long[LINE_WORD_COUNT - 1];
    for (int index = start, bit = 0; index < end; index++, bit += width) {
      long difference = (long) values.get(index) - base;
      words[bit / Long.SIZE] |= difference << bit;
      if (bit % Long.SIZE + width > Long.SIZE) {
        words[bit / Long.SIZE + 1] |= difference >>> -bit;
      }
    }
    long hash = addWord(lineOffset + 1, base);
    for (long word : words) {
      hash = addWord(hash, word);
    }
    target.writeInt(computeChecksum(hash));
    target.writeInt(base);
    for (long word : words) {
      target.writeLong(word);
    }
  }
}
