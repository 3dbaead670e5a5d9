package com.caravel.adrollup.store.read;

import com.caravel.adrollup.store.RowDigest;
import java.util.LinkedHashMap;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * The digests by advertiser that flushes and verifications have computed in passing, so that
 * serving tables need not hash those rows again. Thread-safe.
 */
public final class KnownDigests {
  /** Each is taken within a round, unless serving tables are off. */
  private static final int MAX_SEAL_COUNT = 8;

  private final PeriodDigests periods = new PeriodDigests();
  private final SequencedMap<RowDigest, NavigableMap<Long, RowDigest>> digestsBySeal =
      new LinkedHashMap<>();

  public PeriodDigests getPeriods() {
    return periods;
  }

  /** Keeps the digests of the live rows of the seal that has the digest {@code seal}. */
  public synchronized void addSeal(
      RowDigest seal, NavigableMap<Long, RowDigest> digestsByAdvertiser) {
    digestsBySeal.putLast(seal, digestsByAdvertiser);
    if (digestsBySeal.size() > MAX_SEAL_COUNT) {
      digestsBySeal.pollFirstEntry();
    }
  }

  synchronized Optional<NavigableMap<Long, RowDigest>> takeSeal(RowDigest seal) {
    return Optional.ofNullable(digestsBySeal.remove(seal));
  }
}
