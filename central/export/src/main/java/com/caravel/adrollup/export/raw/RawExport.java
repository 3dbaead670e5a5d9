package com.caravel.adrollup.export.raw;

import com.caravel.adrollup.query.result.Completeness;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/**
 * All matching events of one set of snapshots, in no particular order. It reads one chunk ahead of
 * its consumer, which is one thread. Closing it releases the snapshots.
 */
public final class RawExport implements AutoCloseable {
  private final LongFunction<CompletableFuture<List<ByteBuffer>>> chunkReader;
  private final Completeness completeness;
  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();
  private CompletableFuture<List<ByteBuffer>> nextChunk;
  private long chunkIndex;

  RawExport(
      List<ByteBuffer> firstChunk,
      LongFunction<CompletableFuture<List<ByteBuffer>>> chunkReader,
      Completeness completeness) {
    this.chunkReader = chunkReader;
    this.completeness = completeness;
    nextChunk = CompletableFuture.completedFuture(firstChunk);
  }

  public Completeness getCompleteness() {
    return completeness;
  }

  /**
   * Returns the next batches in the form of {@code BatchCodec}, or none after the last. It fails if
   * a replica that it reads is lost.
   */
  public CompletableFuture<List<ByteBuffer>> readChunk() {
    CompletableFuture<List<ByteBuffer>> chunk = nextChunk;
    long nextIndex = ++chunkIndex;
    nextChunk =
        chunk.thenCompose(batches -> batches.isEmpty() ? chunk : chunkReader.apply(nextIndex));
    return chunk;
  }

  @Override
  public void close() {
    closed.complete(true);
  }

  CompletableFuture<Boolean> awaitClose() {
    return closed;
  }
}
