package com.caravel.adrollup.transport;

import com.caravel.adrollup.model.Json;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The JSON forms of the recent values of one {@link RepeatedBody} type. Thread-safe. */
final class RepeatedBodyCache {
  private static final int MAX_ENTRY_COUNT = 256;
  private static final int MAX_BODY_BYTES = 1 << 10;

  private static final ClassValue<RepeatedBodyCache> CACHES =
      new ClassValue<>() {
        @Override
        protected RepeatedBodyCache computeValue(Class<?> type) {
          return new RepeatedBodyCache();
        }
      };

  private final Map<Object, byte[]> bytesByBody = new ConcurrentHashMap<>();
  private final Map<ByteBuffer, Object> bodiesByBytes = new ConcurrentHashMap<>();

  private RepeatedBodyCache() {}

  /** Works like {@link Json#toBytes}. The result must not be modified. */
  static byte[] encodeBody(RepeatedBody body) {
    Map<Object, byte[]> cache = CACHES.get(body.getClass()).bytesByBody;
    byte[] bytes = cache.get(body);
    if (bytes == null) {
      bytes = Json.toBytes(body);
      addEntry(cache, body, bytes);
    }
    return bytes;
  }

  /** Works like {@link Json#readMessage}. */
  static <T> T decodeBody(ByteBuffer bytes, Class<T> type) throws IOException {
    Map<ByteBuffer, Object> cache = CACHES.get(type).bodiesByBytes;
    Object body = cache.get(bytes);
    if (body == null) {
      body = Json.readMessage(bytes, type);
      if (bytes.remaining() <= MAX_BODY_BYTES) {
        // The key is a copy, because bytes shares the array of the message's payload.
        addEntry(cache, ByteBuffer.allocate(bytes.remaining()).put(bytes.duplicate()).flip(), body);
      }
    }
    return type.cast(body);
  }

  private static <K, V> void addEntry(Map<K, V> cache, K key, V value) {
    if (cache.size() >= MAX_ENTRY_COUNT) {
      cache.clear();
    }
    cache.put(key, value);
  }
}
