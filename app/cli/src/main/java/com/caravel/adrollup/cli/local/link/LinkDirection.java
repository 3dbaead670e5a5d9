package com.caravel.adrollup.cli.local.link;

import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** One direction of a site's link, whose connections share its bandwidth. Thread-safe. */
final class LinkDirection {
  private static final int LIMITED_CHUNK_BYTES = 16 << 10;
  private static final int MAX_CHUNK_BYTES = 128 << 10;
  private static final int WINDOW_BYTES = 16 << 20;
  // Unused bandwidth carries over for this long, which compensates for late wake-ups.
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Bytes in flight; an empty chunk ends the stream. */
  private record Chunk(ByteBuffer bytes, long arrivalNanos) {}

  private final AtomicLong byteCount = new AtomicLong();
  private LinkConditions conditions = LinkConditions.UNRESTRICTED;
  private long idleAtNanos = System.nanoTime();

  synchronized void setConditions(LinkConditions conditions) {
    this.conditions = conditions;
    notifyAll();
  }

  long getByteCount() {
    return byteCount.get();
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
        target.getOutputStream().write(chunk.bytes().array());
        byteCount.addAndGet(chunk.bytes().remaining());
        window.release(chunk.bytes().remaining());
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
    synchronized (this) {
      while (conditions.cut()) {
        wait();
      }
    }
    return chunk;
  }

  synchronized boolean isCut() {
    return conditions.cut();
  }

  private synchronized int getChunkBytes() {
    return conditions.bytesPerSecond() == 0 ? MAX_CHUNK_BYTES : LIMITED_CHUNK_BYTES;
  }

  private synchronized long getArrivalNanos() {
    return System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(conditions.roundTripMs()) / 2;
  }

  /** Returns the nanoseconds until length more bytes have been transmitted. */
  private synchronized long reserveBandwidth(int length) {
    if (conditions.bytesPerSecond() == 0) {
      return 0;
    }
    long nowNanos = System.nanoTime();
    idleAtNanos =
        Math.max(idleAtNanos, nowNanos - BURST_NANOS)
            + TimeUnit.SECONDS.toNanos(length) / conditions.bytesPerSecond();
    return idleAtNanos - nowNanos;
  }
}
