package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.store.BodyProbes;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * The payload of {@link ReconcileProtocol#FIND_ABSENT}. Format, in little-endian int64 values, for
 * each of the {@link BodyProbes}: the advertiser, a count, that many times, and that many hashes.
 */
final class ProbeCodec {
  private ProbeCodec() {}

  static ByteBuffer encodeProbes(List<BodyProbes> groups) {
    int wordCount = groups.stream().mapToInt(group -> 2 + 2 * group.timesMs().length).sum();
    ByteBuffer payload = ByteBuffer.allocate(wordCount * Long.BYTES);
    LongBuffer words = getWords(payload);
    groups.forEach(
        group ->
            words
                .put(group.advertiser())
                .put(group.timesMs().length)
                .put(group.timesMs())
                .put(group.bodyHashes()));
    return payload;
  }

  static List<BodyProbes> decodeProbes(ByteBuffer payload) {
    List<BodyProbes> groups = new ArrayList<>();
    for (LongBuffer words = getWords(payload); words.hasRemaining(); ) {
      long advertiser = words.get();
      long[] timesMs = new long[(int) Objects.checkIndex(words.get(), words.remaining())];
      long[] hashes = new long[timesMs.length];
      words.get(timesMs).get(hashes);
      groups.add(new BodyProbes(advertiser, timesMs, hashes));
    }
    return groups;
  }

  private static LongBuffer getWords(ByteBuffer payload) {
    return payload.slice().order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
  }
}
