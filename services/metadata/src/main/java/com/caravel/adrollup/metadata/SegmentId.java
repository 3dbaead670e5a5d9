package com.caravel.adrollup.metadata;

import java.util.Collection;
import java.util.regex.Pattern;

/**
 * Identifies a {@link Segment}.
 *
 * @param digest the SHA-256 of its header, which has the digests of its contents
 */
record SegmentId(String digest, long sizeBytes) {
  static final Pattern DIGEST_PATTERN = Pattern.compile("[0-9a-f]{64}");

  SegmentId {
    if (!DIGEST_PATTERN.matcher(digest).matches()) {
      throw new IllegalArgumentException("digest=%s is not a SHA-256".formatted(digest));
    }
  }

  static long sumSizes(Collection<SegmentId> ids) {
    return ids.stream().mapToLong(SegmentId::sizeBytes).sum();
  }
}
