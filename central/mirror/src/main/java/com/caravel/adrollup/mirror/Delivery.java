package com.caravel.adrollup.mirror;

import com.caravel.adrollup.transport.Message;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Collects one part of several chunks for a response. */
final class Delivery {
  private static final int MAX_PAYLOAD_BYTES = Message.MAX_PAYLOAD_BYTES / 4;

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

  List<BatchRun> getRuns() {
    return chunks.stream().map(Chunk::getRun).toList();
  }

  List<ByteBuffer> createPayload() {
    return chunks.stream().map(chunk -> ByteBuffer.wrap(chunk.getFrames(partIndex))).toList();
  }
}
