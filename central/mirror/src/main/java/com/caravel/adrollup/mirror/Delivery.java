package com.caravel.adrollup.mirror;

import com.caravel.adrollup.transport.Message;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Collects one shard's part of several chunks for a response. */
final class Delivery {
  static final int MAX_PAYLOAD_BYTES = Message.MAX_PAYLOAD_BYTES / 4;

  private static final Comparator<Chunk> OFFSET_ORDER =
      Comparator.comparing((Chunk chunk) -> chunk.run().stream())
          .thenComparingLong(chunk -> chunk.run().range().start());

  private final int shardId;
  private final int maxBytes;
  private final List<Chunk.Local> localChunks = new ArrayList<>();
  private final Map<String, RemoteParts> partsByWorker = new TreeMap<>();
  private long byteCount;

  Delivery(int shardId, int maxBytes) {
    this.shardId = shardId;
    this.maxBytes = Math.min(maxBytes, MAX_PAYLOAD_BYTES);
  }

  /** Adds chunk and returns true, unless the response is full. */
  boolean offerChunk(Chunk chunk) {
    if (chunk instanceof Chunk.Local local && !local.routing().hasShard(shardId)) {
      // The shard has stopped folding since its request.
      return false;
    }
    long length =
        switch (chunk) {
          case Chunk.Local local -> local.getFrames(shardId).length;
          case Chunk.Remote remote -> Math.ceilDiv(remote.sizeBytes(), remote.partCount());
        };
    if (byteCount >= maxBytes || (byteCount > 0 && length > MAX_PAYLOAD_BYTES)) {
      return false;
    }
    switch (chunk) {
      case Chunk.Local local -> localChunks.add(local);
      case Chunk.Remote remote ->
          partsByWorker.merge(
              remote.workerName(),
              new RemoteParts(
                  remote.workerName(), remote.sessionId(), remote.run().toCoverage(), length),
              (earlier, added) ->
                  new RemoteParts(
                      added.workerName(),
                      added.sessionId(),
                      earlier.batches().union(added.batches()),
                      earlier.byteCount() + added.byteCount()));
    }
    byteCount += length;
    return true;
  }

  int getShardId() {
    return shardId;
  }

  boolean isEmpty() {
    return byteCount == 0;
  }

  /** Returns whether the response is full, or has at least minBytes here and at workers. */
  boolean hasPayloadOf(int minBytes) {
    return byteCount >= Math.min(minBytes, maxBytes);
  }

  /** Describes the payload. It joins adjacent chunks, since a replica needs a task for each run. */
  List<BatchRun> getRuns() {
    List<BatchRun> runs = new ArrayList<>();
    for (Chunk chunk : sortLocalChunks()) {
      BatchRun run = chunk.run();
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

  List<RemoteParts> getRemoteParts() {
    return List.copyOf(partsByWorker.values());
  }

  List<ByteBuffer> createPayload() {
    return sortLocalChunks().stream()
        .map(chunk -> ByteBuffer.wrap(chunk.getFrames(shardId)))
        .toList();
  }

  private List<Chunk.Local> sortLocalChunks() {
    localChunks.sort(OFFSET_ORDER);
    return localChunks;
  }
}
