package com.caravel.adrollup.store.access;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.store.read.BlockHashes;
import com.caravel.adrollup.store.row.BodyHasher;
import java.util.Arrays;

/** The hashes by which a store is asked for the events of log batches. */
public final class ProbeHashes {
  private ProbeHashes() {}

  /**
   * Returns the probe hash that each row of batch has in any store: a hash of its body, plus twice
   * its time of saving. A lookup can thus recognize an earlier copy of the body.
   */
  public static long[] computeProbeHashes(EventBatch batch) {
    long[] hashes = BodyHasher.hashBatch(batch);
    Arrays.setAll(
        hashes, row -> BlockHashes.createProbeHash(hashes[row], batch.getSavedTimesMs()[row]));
    return hashes;
  }

  /** Returns what each row of batch adds to a {@link com.caravel.adrollup.store.FoldSum}. */
  public static long[] computeDigestTerms(EventBatch batch) {
    long[] hashes = BodyHasher.hashBatch(batch);
    long[] savedTimesMs = batch.getSavedTimesMs();
    Arrays.setAll(
        hashes, row -> BodyHasher.computeDigestTerm(hashes[row], savedTimesMs[row], false));
    return hashes;
  }
}
