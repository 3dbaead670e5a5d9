package com.caravel.adrollup.model.event;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/**
 * The 64-bit hash of an event's identity. It assigns events to shards and is stored in indexes, so
 * it must never change.
 *
 * <p>The upper 32 bits select the shard and are therefore not uniform within a shard. Hash tables
 * and filters must index by the lower bits, or remix the hash.
 */
public final class IdentityHash {
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private IdentityHash() {}

  /** Hashes an identity whose id, in the form of {@link EventIds}, is idBytes[idStart, idEnd). */
  public static long compute(
      long advertiser, int typeCode, long eventTimeMs, byte[] idBytes, int idStart, int idEnd) {
    long idHash = HASHER.hashBytesToLong(idBytes, idStart, idEnd - idStart);
    // The upper bits of a declared type's code change bits that are equal in all valid times.
    long timeAndType = ((eventTimeMs << 2) | (typeCode & 3)) ^ ((long) (typeCode >> 2) << 60);
    return HASHER.hashLongLongLongToLong(idHash, advertiser, timeAndType);
  }

  public static long compute(Event event) {
    byte[] id = EventIds.encode(event.eventId());
    return compute(
        event.advertiser(), event.type().getCode(), event.eventTimeMs(), id, 0, id.length);
  }
}
