package com.caravel.adrollup.cli.local.link;

import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/**
 * One direction of a connection. It has the highest latency of its links, and the limits of all.
 *
 * @param countingLinks those of links whose counters include its bytes
 */
record LinkPath(List<LinkDirection> links, List<LinkDirection> countingLinks) {
  private static final int LIMITED_CHUNK_BYTES = 16 << 10;
  private static final int MAX_CHUNK_BYTES = 128 << 10;
  private static final int WINDOW_BYTES = 16 << 20;

  /** Bytes in flight; an empty chunk ends the stream. */
  private record Chunk(ByteBuffer bytes, long arrivalNanos) {}

  boolean isCut() {
    return links.stream().anyMatch(link -> link.getConditions().cut());
  }

  /** Copies source to target until either closes. A cut stalls the copy, as packet loss would. */
  void forwardBytes(Socket source, Socket target) {
    BlockingQueue<Chunk> chunks = new LinkedBlockingQueue<>();
    Semaphore window = new Semaphore(WINDOW_BYTES);
    Thread reader = Thread.startVirtualThread(() -> readChunks(source, chunks, window));
    try (source;
        target) {
      for (Chunk chunk = takeArrivedChunk(chunks);
          chunk.bytes().hasRemaining();
          chunk = takeArrivedChunk(chunks)) {
        int length = chunk.bytes().remaining();
        target.getOutputStream().write(chunk.bytes().array());
        countingLinks.forEach(link -> link.addBytes(length));
        window.release(length);
      }
    } catch (IOException | InterruptedException e) {
      reader.interrupt();
    }
  }

  private void readChunks(Socket source, BlockingQueue<Chunk> chunks, Semaphore window) {
    byte[] buffer = new byte[MAX_CHUNK_BYTES];
    try {
      int length;
      while ((length = source.getInputStream().read(buffer, 0, getChunkBytes())) > 0) {
        window.acquire(length);
        TimeUnit.NANOSECONDS.sleep(reserveBandwidth(length));
        chunks.add(new Chunk(ByteBuffer.wrap(Arrays.copyOf(buffer, length)), getArrivalNanos()));
      }
    } catch (IOException | InterruptedException e) {
      // A reset ends the stream as an orderly close does.
    } finally {
      chunks.add(new Chunk(ByteBuffer.allocate(0), getArrivalNanos()));
    }
  }

  private Chunk takeArrivedChunk(BlockingQueue<Chunk> chunks) throws InterruptedException {
    Chunk chunk = chunks.take();
    TimeUnit.NANOSECONDS.sleep(chunk.arrivalNanos() - System.nanoTime());
    while (isCut()) {
      for (LinkDirection link : links) {
        link.waitUntilHealed();
      }
    }
    return chunk;
  }

  private int getChunkBytes() {
    return findMaximum(link -> link.getConditions().bytesPerSecond()) == 0
        ? MAX_CHUNK_BYTES
        : LIMITED_CHUNK_BYTES;
  }

  private long getArrivalNanos() {
    return System.nanoTime()
        + TimeUnit.MILLISECONDS.toNanos(findMaximum(link -> link.getConditions().roundTripMs()))
            / 2;
  }

  private long reserveBandwidth(int length) {
    return findMaximum(link -> link.reserveBandwidth(length));
  }

  private long findMaximum(ToLongFunction<LinkDirection> value) {
    return links.stream().mapToLong(value).reduce(0, Math::max);
  }
}
