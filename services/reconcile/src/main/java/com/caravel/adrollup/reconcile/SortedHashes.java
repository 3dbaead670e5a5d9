package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.store.access.ProbeHashes;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** An immutable set of body hashes. */
final class SortedHashes {
  private final long[] hashes;

  SortedHashes(LongStream hashes) {
    this.hashes = hashes.sorted().toArray();
  }

  boolean isEmpty() {
    return hashes.length == 0;
  }

  boolean contains(long hash) {
    return Arrays.binarySearch(hashes, hash) >= 0;
  }

  /** Returns the rows of batch whose body hashes are in this set. */
  EventBatch selectRows(EventBatch batch) {
    long[] bodyHashes = ProbeHashes.computeProbeHashes(batch);
    int[] rows =
        IntStream.range(0, bodyHashes.length).filter(row -> contains(bodyHashes[row])).toArray();
    return batch.selectRows(rows, rows.length);
  }
}
