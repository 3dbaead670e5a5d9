package com.caravel.adrollup.query.session;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.transport.BinaryCodec;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.WorkerPool;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Converts values to and from the heap buffers that travel between nodes. Thread-safe. */
public record Codec<T>(Function<T, ByteBuffer> encoder, Function<ByteBuffer, T> decoder) {
  /** Returns the codec of a JSON-mapped type. */
  public static <T> Codec<T> ofJson(Class<T> type) {
    return new Codec<>(
        value -> ByteBuffer.wrap(Json.toBytes(value)),
        bytes -> {
          try {
            return Json.fromBytes(bytes, type);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  /** Returns the {@link BinaryCodec} of a record. */
  public static <T> Codec<T> ofBinary(Class<T> type) {
    BinaryCodec<T> codec = BinaryCodec.of(type);
    return new Codec<>(
        codec::encodeValue,
        bytes -> {
          try {
            return codec.decodeValue(bytes);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  /** Decodes a small buffer at once, and a large one on {@code pool}. */
  public CompletableFuture<T> decodeValue(EventLoop loop, WorkerPool pool, ByteBuffer bytes) {
    return bytes.remaining() <= ShardProtocol.MAX_INLINE_BYTES
        ? Futures.invokeSafely(() -> CompletableFuture.completedFuture(decoder.apply(bytes)))
        : loop.offload(pool, () -> decoder.apply(bytes));
  }

  /** Encodes a value of small {@code estimatedBytes} at once, and a large one on {@code pool}. */
  public CompletableFuture<ByteBuffer> encodeValue(
      EventLoop loop, WorkerPool pool, T value, long estimatedBytes) {
    return estimatedBytes <= ShardProtocol.MAX_INLINE_BYTES
        ? Futures.invokeSafely(() -> CompletableFuture.completedFuture(encoder.apply(value)))
        : loop.offload(pool, () -> encoder.apply(value));
  }
}
