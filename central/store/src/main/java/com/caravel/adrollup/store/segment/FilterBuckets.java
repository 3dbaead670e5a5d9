package com.caravel.adrollup.store.segment;

import com.caravel.adrollup.store.column.TableLocation;

/**
 * The equal ranges of time by which an {@link IdentityFilter} is divided.
 *
 * @param startMs the start of the first bucket
 * @param widthBits the binary logarithm of a bucket's width in milliseconds
 * @param bounds locates a table with the index of each bucket's first word, and then the word count
 */
public record FilterBuckets(long startMs, int widthBits, TableLocation bounds) {
  long getIndex(long timeMs) {
    return (timeMs - startMs) >> widthBits;
  }

  /** Returns the first time after the bucket of timeMs. */
  long getEndMs(long timeMs) {
    return startMs + ((getIndex(timeMs) + 1) << widthBits);
  }
}
