package com.caravel.adrollup.engine.scan;

import com.caravel.adrollup.engine.schedule.MemoryQuota;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.store.StoreDictionary;
import com.caravel.adrollup.store.TupleSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The tuples of one dictionary whose value of a dimension passes a test. Once it has tested enough
 * rows to pay for it, and if memory is available, each further batch tests a range of all tuples,
 * and the last one publishes a bit set. Filling a shared table on demand would evict its lines from
 * the other threads' caches. Thread-safe.
 */
final class ValueSet implements TupleSet {
  /** Testing this many tuples in sequence costs as much as testing one at random. */
  private static final int TUPLES_PER_TESTED_ROW = 4;

  /** Clearing the bits of this many tuples costs as much as testing one row. */
  private static final int CLEARED_BITS_PER_TESTED_ROW = 256;

  /** Finding the tuples of one value costs as much as testing this many in sequence. */
  private static final int TUPLES_PER_LOOKUP = 512;

  /** Each tuple that is found adds as much as testing this many. */
  private static final int TUPLES_PER_FOUND_TUPLE = 16;

  private static final int MAX_EXCEPTION_COUNT = 1 << 14;

  /** A multiple of 64, so that no two threads write the same word. */
  private static final int RANGE_TUPLE_COUNT = 1 << 12;

  private final StoreDictionary dictionary;
  private final Dimension dimension;
  private final IntPredicate valueTest;
  private final MemoryQuota.Account memory;
  private final int tupleCount;
  private final AtomicLong untestedRowCount;

  /** A bit for each tuple. Empty until it pays off. */
  private volatile long[] members = new long[0];

  /** The bits that {@link #testNextRange} is filling in, or empty. */
  private volatile long[] pendingMembers = new long[0];

  private final AtomicLong startedTupleCount = new AtomicLong();
  private final AtomicLong testedTupleCount = new AtomicLong();
  private final @Nullable Exceptions knownExceptions;
  private @Nullable Exceptions exceptions;

  /**
   * Creates the set of the tuples whose value code passes {@code valueTest}.
   *
   * @param extraRowCount what testing every value for the first time costs, in tested rows
   */
  ValueSet(
      StoreDictionary dictionary,
      Dimension dimension,
      IntPredicate valueTest,
      long extraRowCount,
      MemoryQuota.Account memory) {
    this(dictionary, dimension, valueTest, extraRowCount, null, memory);
  }

  private ValueSet(
      StoreDictionary dictionary,
      Dimension dimension,
      IntPredicate valueTest,
      long extraRowCount,
      @Nullable Exceptions knownExceptions,
      MemoryQuota.Account memory) {
    this.knownExceptions = knownExceptions;
    this.dictionary = dictionary;
    this.dimension = dimension;
    this.valueTest = valueTest;
    this.memory = memory;
    tupleCount = dictionary.getTupleCount(dimension.getGroup());
    untestedRowCount =
        new AtomicLong(
            knownExceptions == null
                ? tupleCount / TUPLES_PER_TESTED_ROW + extraRowCount
                : tupleCount / CLEARED_BITS_PER_TESTED_ROW);
  }

  /** Creates the set of the tuples that have one of {@code valueCodes}, ignoring negative ones. */
  static ValueSet ofCodes(
      StoreDictionary dictionary,
      Dimension dimension,
      IntStream valueCodes,
      MemoryQuota.Account memory) {
    int[] codes = valueCodes.filter(code -> code >= 0).sorted().distinct().toArray();
    return new ValueSet(
        dictionary,
        dimension,
        matchCodes(codes),
        0,
        lookUpTuples(dictionary, dimension, codes),
        memory);
  }

  /** Returns null if testing all tuples is cheaper. */
  private static @Nullable Exceptions lookUpTuples(
      StoreDictionary dictionary, Dimension dimension, int[] valueCodes) {
    int tupleCount = dictionary.getTupleCount(dimension.getGroup());
    int maxCount = Math.min(MAX_EXCEPTION_COUNT, tupleCount / TUPLES_PER_FOUND_TUPLE);
    if (valueCodes.length > Math.min(maxCount, tupleCount / TUPLES_PER_LOOKUP)) {
      return null;
    }
    int[] tuples =
        Arrays.stream(valueCodes)
            .flatMap(code -> dictionary.findTuples(dimension, code))
            .filter(tuple -> tuple < tupleCount)
            .limit(maxCount + 1L)
            .toArray();
    return tuples.length > maxCount ? null : new Exceptions(tuples, /* areMembers= */ true);
  }

  private static IntPredicate matchCodes(int[] sortedCodes) {
    // A bit for the low bits of each code rejects most others without a search.
    long[] filter = new long[Integer.highestOneBit(2 * sortedCodes.length + 1)];
    for (int code : sortedCodes) {
      filter[(code >>> 6) & (filter.length - 1)] |= 1L << code;
    }
    return code ->
        ((filter[(code >>> 6) & (filter.length - 1)] >>> code) & 1) != 0
            && Arrays.binarySearch(sortedCodes, code) >= 0;
  }

  @Override
  public @Nullable Exceptions findKnownExceptions() {
    return knownExceptions;
  }

  @Override
  public boolean containsTuple(int tuple) {
    long[] words = members;
    return words.length == 0
        ? valueTest.test(dictionary.getValueCode(dimension, tuple))
        : ((words[tuple >>> 6] >>> tuple) & 1) != 0;
  }

  @Override
  public void matchTuples(int[] tuples, int count, int[] flags) {
    if (members.length == 0) {
      long remainingCount = untestedRowCount.getAndAdd(-count);
      if (remainingCount >= 0 && remainingCount < count) {
        startBitSet();
      }
      if (pendingMembers.length > 0) {
        testNextRange(pendingMembers);
      }
    }
    long[] words = members;
    if (words.length == 0) {
      dictionary.projectCodes(dimension, tuples, count, flags);
      testCodes(flags, count);
    } else {
      readBits(words, tuples, count, flags);
    }
  }

  @Override
  public synchronized @Nullable Exceptions findExceptions() {
    if (knownExceptions != null) {
      return knownExceptions;
    }
    testAllTuples();
    if (exceptions == null && members.length > 0) {
      BitSet tuples = BitSet.valueOf(members);
      boolean areMembers = tuples.cardinality() <= tupleCount / 2;
      if (!areMembers) {
        tuples.flip(0, tupleCount);
      }
      if (tuples.cardinality() <= MAX_EXCEPTION_COUNT) {
        exceptions = new Exceptions(tuples.stream().toArray(), areMembers);
      }
    }
    return exceptions;
  }

  @Override
  public int @Nullable [] findBounds(int endTuple, int maxCount) {
    testAllTuples();
    long[] words = members;
    IntStream.Builder bounds = IntStream.builder();
    int count = 0;
    long previousBit = 0;
    for (int word = 0; word < words.length && count <= maxCount; word++) {
      for (long changes = words[word] ^ ((words[word] << 1) | previousBit);
          changes != 0;
          changes &= changes - 1) {
        int tuple = word * Long.SIZE + Long.numberOfTrailingZeros(changes);
        if (tuple < endTuple) {
          bounds.add(tuple);
          count++;
        }
      }
      previousBit = words[word] >>> (Long.SIZE - 1);
    }
    return words.length == 0 || count > maxCount ? null : bounds.build().toArray();
  }

  private void startBitSet() {
    long[] words = tryAllocateWords();
    if (knownExceptions == null) {
      pendingMembers = words;
    } else if (words.length > 0) {
      for (int tuple : knownExceptions.tuples()) {
        words[tuple >>> 6] |= 1L << tuple;
      }
      members = words;
    }
  }

  private void testNextRange(long[] words) {
    long start = startedTupleCount.getAndAdd(RANGE_TUPLE_COUNT);
    if (start < tupleCount) {
      int end = (int) Math.min(tupleCount, start + RANGE_TUPLE_COUNT);
      testRange((int) start, end, words);
      if (testedTupleCount.addAndGet(end - start) == tupleCount) {
        members = words;
      }
    }
  }

  private synchronized void testAllTuples() {
    long[] words = members.length == 0 ? tryAllocateWords() : new long[0];
    if (words.length > 0) {
      testRange(0, tupleCount, words);
      members = words;
    }
  }

  /** Returns a zero bit for each tuple, or an empty array if there is no memory for it. */
  private long[] tryAllocateWords() {
    return new long
        [memory.tryReserve(tupleCount / Byte.SIZE) ? Math.ceilDiv(tupleCount, Long.SIZE) : 0];
  }

  private void testRange(int startTuple, int endTuple, long[] words) {
    int[] flags = new int[Math.min(endTuple - startTuple, RowBatch.MAX_CAPACITY)];
    for (int start = startTuple; start < endTuple; start += flags.length) {
      int count = Math.min(flags.length, endTuple - start);
      for (int index = 0; index < count; index++) {
        flags[index] = start + index;
      }
      dictionary.projectCodes(dimension, flags, count, flags);
      testCodes(flags, count);
      for (int index = 0; index < count; index++) {
        words[(start + index) >>> 6] |= (long) flags[index] << (start + index);
      }
    }
  }

  /** Replaces each value code by 1 if it passes the test, and else by 0. */
  private void testCodes(int[] codes, int count) {
    int previousCode = -1;
    for (int row = 0; row < count; row++) {
      int code = codes[row];
      codes[row] = code == previousCode ? codes[row - 1] : valueTest.test(code) ? 1 : 0;
      previousCode = code;
    }
  }

  private static void readBits(long[] words, int[] indexes, int count, int[] flags) {
    for (int row = 0; row < count; row++) {
      flags[row] = (int) (words[indexes[row] >>> 6] >>> indexes[row]) & 1;
    }
  }
}
