package com.caravel.adrollup.export.raw;

import com.caravel.adrollup.query.session.Codec;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A bounded multiset of hashes. It holds every added hash below its end hash, at most twice, and
 * lowers the end hash to stay within its capacity. Not thread-safe.
 */
final class IdHashSet {
  /** Big-endian int64 values: the end hash, then the sorted hashes. */
  static final Codec<IdHashSet> CODEC = new Codec<>(IdHashSet::encodeSet, IdHashSet::decodeSet);

  private final int capacity;
  private long endHash;
  private long[] hashes = new long[16];
  private int size;

  IdHashSet(int capacity, long endHash) {
    this.capacity = Math.max(2, capacity);
    this.endHash = endHash;
  }

  void addHash(long hash) {
    if (size == 2 * capacity) {
      compactHashes();
    }
    if (hash < endHash) {
      if (size == hashes.length) {
        hashes = Arrays.copyOf(hashes, 2 * Math.min(size, capacity));
      }
      hashes[size++] = hash;
    }
  }

  /** Sorts the hashes and applies the capacity. Call it before reading. */
  void compactHashes() {
    Arrays.sort(hashes, 0, size);
    int keptCount = 0;
    for (int index = 0; index < size; index++) {
      if (keptCount < 2 || hashes[index] != hashes[keptCount - 2]) {
        hashes[keptCount++] = hashes[index];
      }
    }
    size = keptCount;
    if (size > capacity) {
      endHash = hashes[capacity];
      size = hashes[capacity - 1] == endHash ? capacity - 1 : capacity;
    }
  }

  long getEndHash() {
    return endHash;
  }

  LongStream streamHashes() {
    return Arrays.stream(hashes, 0, size);
  }

  /** Returns the first {@code maxCount} hashes that were added more than once, ascending. */
  List<Long> findRepeatedHashes(int maxCount) {
    return IntStream.range(1, size)
        .filter(index -> hashes[index] == hashes[index - 1])
        .limit(maxCount)
        .mapToObj(index -> hashes[index])
        .toList();
  }

  private ByteBuffer encodeSet() {
    ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES * (size + 1));
    bytes.asLongBuffer().put(endHash).put(hashes, 0, size);
    return bytes;
  }

  private static IdHashSet decodeSet(ByteBuffer encoded) {
    ByteBuffer bytes = encoded.slice();
    IdHashSet set = new IdHashSet(bytes.remaining() / Long.BYTES, bytes.getLong());
    while (bytes.hasRemaining()) {
      set.addHash(bytes.getLong());
    }
    return set;
  }
}
