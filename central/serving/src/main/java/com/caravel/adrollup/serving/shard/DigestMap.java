package com.caravel.adrollup.serving.shard;

import com.caravel.adrollup.store.RowDigest;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The digests of row sets by advertiser or bucket, in 24 bytes each. It has no empty digest.
 * Immutable.
 */
public final class DigestMap {
  public static final DigestMap EMPTY = new DigestMap(new long[0]);

  private static final int STRIDE = 3;

  /** Each entry's key, row count and digest, in ascending order of keys. */
  private final long[] words;

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  private DigestMap(long[] words) {
    this.words = words;
  }

  public static DigestMap of(SortedMap<Long, RowDigest> digests) {
    long[] words = new long[STRIDE * digests.size()];
    int length = 0;
    for (Map.Entry<Long, RowDigest> entry : digests.entrySet()) {
      RowDigest digest = entry.getValue();
      if (digest.rowCount() != 0 || digest.digest() != 0) {
        words[length++] = entry.getKey();
        words[length++] = digest.rowCount();
        words[length++] = digest.digest();
      }
    }
    return new DigestMap(Arrays.copyOf(words, length));
  }

  /** Returns the digests of the unions of the disjoint row sets of {@code maps}. */
  public static DigestMap sumMaps(List<DigestMap> maps) {
    if (maps.size() == 1) {
      return maps.getFirst();
    }
    SortedMap<Long, RowDigest> sums = new TreeMap<>();
    maps.forEach(
        map -> map.forEachDigest((key, digest) -> sums.merge(key, digest, RowDigest::plus)));
    return of(sums);
  }

  /** Returns {@link RowDigest#EMPTY} for an absent key. */
  public RowDigest getDigest(long key) {
    int low = 0;
    int high = words.length / STRIDE;
    while (low < high) {
      int middle = (low + high) >>> 1;
      long middleKey = words[middle * STRIDE];
      if (middleKey == key) {
        return new RowDigest(words[middle * STRIDE + 1], words[middle * STRIDE + 2]);
      } else if (middleKey < key) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return RowDigest.EMPTY;
  }

  /** Returns the keys, ascending. */
  public LongStream streamKeys() {
    return IntStream.range(0, words.length / STRIDE).mapToLong(index -> words[index * STRIDE]);
  }

  /** Returns the digest of the rows of all keys. */
  public RowDigest sumDigests() {
    RowDigest sum = RowDigest.EMPTY;
    for (int offset = 0; offset < words.length; offset += STRIDE) {
      sum = sum.plus(new RowDigest(words[offset + 1], words[offset + 2]));
    }
    return sum;
  }

  public long countRows() {
    return IntStream.range(0, words.length / STRIDE)
        .mapToLong(index -> words[index * STRIDE + 1])
        .sum();
  }

  public DigestMap filterKeys(LongPredicate predicate) {
    return new DigestMap(
        IntStream.range(0, words.length / STRIDE)
            .filter(index -> predicate.test(words[index * STRIDE]))
            .boxed()
            .flatMapToLong(index -> Arrays.stream(words, index * STRIDE, (index + 1) * STRIDE))
            .toArray());
  }

  public void forEachDigest(BiConsumer<Long, RowDigest> action) {
    for (int offset = 0; offset < words.length; offset += STRIDE) {
      action.accept(words[offset], new RowDigest(words[offset + 1], words[offset + 2]));
    }
  }

  @JsonValue
  private long[] getWords() {
    return words;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof DigestMap map && Arrays.equals(words, map.words);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(words);
  }

  @Override
  public String toString() {
    return Arrays.toString(words);
  }
}
