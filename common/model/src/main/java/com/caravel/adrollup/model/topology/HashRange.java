package com.caravel.adrollup.model.topology;

import java.util.List;
import java.util.stream.IntStream;

/** A range [start, end) of the hash space, which is the upper 32 bits of the identity hash. */
public record HashRange(long start, long end) {
  public static final long SPACE_SIZE = 1L << 32;
  public static final HashRange FULL = new HashRange(0, SPACE_SIZE);

  public HashRange {
    if (start < 0 || end <= start || end > SPACE_SIZE) {
      throw new IllegalArgumentException(
          "Invalid hash range: start=%d, end=%d".formatted(start, end));
    }
  }

  /** Returns whether the event with the 64-bit identityHash belongs to this range. */
  public boolean contains(long identityHash) {
    long position = identityHash >>> 32;
    return start <= position && position < end;
  }

  public boolean isProperSupersetOf(HashRange other) {
    return start <= other.start && other.end <= end && !equals(other);
  }

  /** Divides this range into partCount adjacent ranges whose sizes differ by at most one. */
  public List<HashRange> split(int partCount) {
    long size = end - start;
    return IntStream.range(0, partCount)
        .mapToObj(
            index ->
                new HashRange(
                    start + size * index / partCount, start + size * (index + 1) / partCount))
        .toList();
  }
}
