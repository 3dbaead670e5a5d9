package com.caravel.adrollup.mirror;

import com.caravel.adrollup.transport.Message;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Collects one part of several chunks for a response. */
final class Delivery {
  private static final int MAX_PAYLOAD_BYTES = Message.MAX_PAYLOAD_BYTES / 4;
  private static final Comparator<Chunk> OFFSET_ORDER =
      Comparator.comparing((Chunk chunk) -> chunk.getRun().stream())
          .thenComparingLong(chunk -> chunk.getRun().range().start());

  private final int partIndex;
  private final int maxBytes;
  private final List<Chunk> chunks = new ArrayList<>();
  private int byteCount;

  Delivery(int partIndex, int maxBytes) {
    this.partIndex = partIndex;
    this.maxBytes = Math.min(maxBytes, MAX_PAYLOAD_BYTES);
  }

  /** Adds chunk and returns true, unless the response is full. */
  boolean offerChunk(Chunk chunk) {
    int length = chunk.getFrames(partIndex).length;
    if (byteCount >= maxBytes || (byteCount > 0 && length > MAX_PAYLOAD_BYTES)) {
      return false;
    }
    chunks.add(chunk);
    byteCount += length;
    return true;
  }

  int getPartIndex() {
    return partIndex;
  }

  boolean isEmpty() {
    return chunks.isEmpty();
  }

  /** Returns whether the payload is full or has at least minBytes. */
  boolean hasPayloadOf(int minBytes) {
    return byteCount >= Math.min(minBytes, maxBytes);
  }

  /** Joins adjacent chunks, because a replica needs at least one task for each run. */
  List<BatchRun> getRuns() {
    List<BatchRun> runs = new ArrayList<>();
    for (Chunk chunk : sortChunks()) {
      BatchRun run = chunk.getRun();
      boolean adjacent =
          !runs.isEmpty()
              && runs.getLast().stream().equals(run.stream())
              && runs.getLast().range().end() == run.range().start();
      runs.add(
          adjacent
              ? new BatchRun(run.stream(), runs.removeLast().range().start(), run.range().end())
              : run);
    }
    return runs;
  }

  List<ByteBuffer> createPayload() {
    return sortChunks().stream().map(chunk -> ByteBuffer.wrap(chunk.getFrames(partIndex))).toList();
  }

  private List<Chunk> sortChunks() {
    chunks.sort(OFFSET_ORDER);
    return chunks;
  }
}
