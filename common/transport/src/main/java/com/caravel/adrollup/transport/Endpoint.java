package com.caravel.adrollup.transport;

import com.caravel.adrollup.model.Json;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * A remote operation whose request and response bodies are JSON-mapped records.
 *
 * @param isBinary whether the bodies travel in the form of {@link BinaryCodec}, which only central
 *     nodes may use
 */
public record Endpoint<Q, R>(
    String name, Class<Q> requestType, Class<R> responseType, Access access, boolean isBinary) {
  public Endpoint(String name, Class<Q> requestType, Class<R> responseType, Access access) {
    this(name, requestType, responseType, access, false);
  }

  /** Returns an endpoint for frequent calls between central nodes. */
  public static <Q, R> Endpoint<Q, R> createBinary(
      String name, Class<Q> requestType, Class<R> responseType) {
    return new Endpoint<>(name, requestType, responseType, Access.CENTRAL, true);
  }

  /** Encodes {@code body}, which is of the request's or the response's {@code type}. */
  <T> ByteBuffer encodeBody(Class<T> type, Object body) {
    return isBinary
        ? BinaryCodec.of(type).encodeValue(type.cast(body))
        : ByteBuffer.wrap(
            body instanceof RepeatedBody repeated
                ? RepeatedBodyCache.encodeBody(repeated)
                : Json.toBytes(body));
  }

  <T> T decodeBody(Class<T> type, ByteBuffer bytes) throws IOException {
    if (isBinary) {
      return BinaryCodec.of(type).decodeValue(bytes);
    }
    return RepeatedBody.class.isAssignableFrom(type)
        ? RepeatedBodyCache.decodeBody(bytes, type)
        : Json.readMessage(bytes, type);
  }
}
