package com.caravel.adrollup.engine.aggregate;

import com.caravel.adrollup.engine.result.Fingerprints;
import com.caravel.adrollup.engine.result.GroupHash;
import com.caravel.adrollup.engine.scan.KeyEncoder;
import com.caravel.adrollup.engine.scan.KeyField;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;

/** Computes both hashes of {@link Fingerprints} from packed keys. Thread-safe. */
final class KeyFingerprinter {
  /** Limits the cache of a key to 16 MB. */
  private static final int MAX_CACHED_CODE_COUNT = 1 << 20;

  /** With more codes per group, clearing a cache takes longer than hashing each group's value. */
  private static final int MAX_CODES_PER_GROUP = 32;

  private final KeyEncoder encoder;

  /**
   * For each key and each of its lowest codes: the 64-bit hash, or 0 if unknown, and the term of
   * {@link GroupHash}.
   */
  private final List<AtomicLongArray> caches;

  KeyFingerprinter(KeyEncoder encoder, long groupCount) {
    this.encoder = encoder;
    int maxCodeCount = (int) Math.min(MAX_CACHED_CODE_COUNT, groupCount * MAX_CODES_PER_GROUP);
    caches =
        encoder.getFields().stream()
            .map(field -> new AtomicLongArray(2 * Math.min(field.getCodeCount(), maxCodeCount)))
            .toList();
  }

  /**
   * Writes the hashes of {@code groups} to both arrays, from {@code offset}, where they must be 0.
   */
  void hashGroups(GroupBuffer groups, int[] groupHashes, long[] hashes, int offset) {
    for (int keyIndex = 0; keyIndex < caches.size(); keyIndex++) {
      KeyField field = encoder.getFields().get(keyIndex);
      AtomicLongArray cache = caches.get(keyIndex);
      int cachedCodeCount = cache.length() / 2;
      int multiplier = GroupHash.getMultiplier(keyIndex);
      int[] codes = encoder.decodeFields(groups.keys, groups.size, keyIndex);
      for (int row = 0; row < codes.length; row++) {
        int code = codes[row];
        long valueHash = code < cachedCodeCount ? cache.getAcquire(2 * code) : 0;
        int term;
        if (valueHash != 0) {
          term = (int) cache.getOpaque(2 * code + 1);
        } else {
          valueHash = field.fingerprintValue(code);
          term = field.hashValue(code);
          if (code < cachedCodeCount) {
            cache.setOpaque(2 * code + 1, term);
            cache.setRelease(2 * code, valueHash);
          }
        }
        groupHashes[offset + row] += term * multiplier;
        hashes[offset + row] = Fingerprints.appendValue(hashes[offset + row], valueHash);
      }
    }
    for (int row = offset; row < offset + groups.size; row++) {
      groupHashes[row] = GroupHash.finishHash(groupHashes[row]);
    }
  }
}
