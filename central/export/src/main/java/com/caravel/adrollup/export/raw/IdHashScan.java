package com.caravel.adrollup.export.raw;

import com.caravel.adrollup.model.batch.EventBatch;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import java.util.List;

/**
 * The first round of the search for repeated ids: finds the {@code maxCount} smallest hashes of
 * (advertiser, type, event_id) from {@code startHash}. Events that differ only in time are on
 * different shards, so a repeat shows only after the merge.
 */
record IdHashScan(EventSelector selector, long startHash, int maxCount)
    implements EventScan<IdHashSet> {
  /** Hashes are in [0, HASH_LIMIT). */
  static final long HASH_LIMIT = 1L << 62;

  private static final Hasher64 HASHER = Hashing.komihash5_0();

  static long hashId(EventBatch batch, int row) {
    int[] offsets = batch.getIdOffsets();
    return hashId(
        batch.getAdvertisers()[row],
        batch.getTypeCodes()[row],
        Arrays.copyOfRange(batch.getIdBytes(), offsets[row], offsets[row + 1]));
  }

  static long hashId(long advertiser, int typeCode, byte[] id) {
    return HASHER.hashLongLongLongToLong(HASHER.hashBytesToLong(id), advertiser, typeCode) >>> 2;
  }

  @Override
  public Collector<IdHashSet> createCollector() {
    IdHashSet hashes = new IdHashSet(maxCount, HASH_LIMIT);
    return new Collector<>() {
      @Override
      public boolean needsId(long advertiser, int typeCode, byte[] id) {
        long hash = hashId(advertiser, typeCode, id);
        return hash >= startHash && hash < hashes.getEndHash();
      }

      @Override
      public boolean addRows(EventBatch batch, int[] rows) {
        for (int row : rows) {
          long hash = hashId(batch, row);
          if (hash >= startHash) {
            hashes.addHash(hash);
          }
        }
        return true;
      }

      @Override
      public IdHashSet buildResult() {
        hashes.compactHashes();
        return hashes;
      }
    };
  }

  @Override
  public IdHashSet mergeResults(List<IdHashSet> results) {
    IdHashSet merged =
        new IdHashSet(
            maxCount * results.size(),
            results.stream().mapToLong(IdHashSet::getEndHash).min().orElseThrow());
    results.forEach(result -> result.streamHashes().forEach(merged::addHash));
    merged.compactHashes();
    return merged;
  }
}
