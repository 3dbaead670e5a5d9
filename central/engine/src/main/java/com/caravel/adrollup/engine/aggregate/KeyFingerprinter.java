package com.caravel.adrollup.engine.aggregate;

import com.caravel.adrollup.engine.result.Fingerprints;
import com.caravel.adrollup.engine.scan.KeyEncoder;
import com.caravel.adrollup.engine.scan.KeyField;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;

/** Computes the 64-bit hashes of {@link Fingerprints} from packed keys. Thread-safe. */
final class KeyFingerprinter {
  /** A cache of this many values is too small to count against the groups' memory. */
  private static final int ALWAYS_CACHED_CODE_COUNT = 1 << 20;

  private final KeyEncoder encoder;

  /** For each key, the hashes of its lowest codes, or 0 where one is unknown. */
  private final List<AtomicLongArray> caches;

  KeyFingerprinter(KeyEncoder encoder, long groupCount) {
    this.encoder = encoder;
    long maxCodeCount = Math.max(ALWAYS_CACHED_CODE_COUNT, groupCount / 2);
    caches =
        encoder.getFields().stream()
            .map(field -> new AtomicLongArray((int) Math.min(field.getCodeCount(), maxCodeCount)))
            .toList();
  }

  long[] hashKeys(long[] keys, int count) {
    long[] hashes = new long[count];
    for (int keyIndex = 0; keyIndex < caches.size(); keyIndex++) {
      KeyField field = encoder.getFields().get(keyIndex);
      AtomicLongArray cache = caches.get(keyIndex);
      int[] codes = encoder.decodeFields(keys, count, keyIndex);
      for (int row = 0; row < count; row++) {
        int code = codes[row];
        long valueHash = code < cache.length() ? cache.getOpaque(code) : 0;
        hashes[row] =
            Fingerprints.appendValue(
                hashes[row], valueHash != 0 ? valueHash : hashValue(field, code, cache));
      }
    }
    return hashes;
  }

  private static long hashValue(KeyField field, int code, AtomicLongArray cache) {
    long valueHash = field.fingerprintValue(code);
    if (code < cache.length()) {
      cache.setOpaque(code, valueHash);
    }
    return valueHash;
  }
}
