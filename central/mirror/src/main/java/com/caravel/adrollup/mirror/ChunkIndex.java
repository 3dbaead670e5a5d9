package com.caravel.adrollup.mirror;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.OffsetRange;
import com.caravel.adrollup.model.coverage.StreamId;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/** Finds the cached chunks of both lanes by offset. Chunks never overlap. Event loop only. */
final class ChunkIndex {
  /** The chunks at one worker. */
  private record Holding(Coverage batches, long byteCount) {
    static final Holding NONE = new Holding(Coverage.EMPTY, 0);
  }

  private final Map<StreamId, NavigableMap<Long, Chunk>> chunksByStream = new TreeMap<>();
  private final Map<String, Holding> holdingsByWorker = new HashMap<>();
  private long localBytes;
  private Coverage coverage = Coverage.EMPTY;
  private Coverage unsupported = Coverage.EMPTY;

  Coverage getCoverage() {
    return coverage;
  }

  long getLocalBytes() {
    return localBytes;
  }

  long getRemoteBytes(String workerName) {
    return holdingsByWorker.getOrDefault(workerName, Holding.NONE).byteCount();
  }

  Coverage getRemoteCoverage(String workerName) {
    return holdingsByWorker.getOrDefault(workerName, Holding.NONE).batches();
  }

  /** Adds chunk and returns true, unless it overlaps a cached chunk. */
  boolean addChunk(Chunk chunk) {
    BatchRun run = chunk.run();
    if (!run.toCoverage().intersection(coverage).isEmpty()) {
      return false;
    }
    chunksByStream
        .computeIfAbsent(run.stream(), _ -> new TreeMap<>())
        .put(run.range().start(), chunk);
    coverage = coverage.union(run.toCoverage());
    updateHolding(chunk, Coverage::union, chunk.sizeBytes());
    return true;
  }

  void removeChunk(Chunk chunk) {
    BatchRun run = chunk.run();
    chunksByStream.computeIfPresent(
        run.stream(),
        (_, chunks) -> {
          chunks.remove(run.range().start());
          return chunks.isEmpty() ? null : chunks;
        });
    coverage = coverage.difference(run.toCoverage());
    updateHolding(chunk, Coverage::difference, -chunk.sizeBytes());
  }

  private void updateHolding(Chunk chunk, BinaryOperator<Coverage> operation, long addedBytes) {
    if (chunk instanceof Chunk.Remote remote) {
      String name = remote.workerName();
      holdingsByWorker.put(
          name,
          new Holding(
              operation.apply(getRemoteCoverage(name), chunk.run().toCoverage()),
              getRemoteBytes(name) + addedBytes));
    } else {
      localBytes += addedBytes;
    }
  }

  /** Offers each chunk that overlaps requested to delivery, until that is full. */
  void fillDelivery(Coverage requested, Delivery delivery) {
    for (var entry : requested.intersection(coverage).asMap().entrySet()) {
      NavigableMap<Long, Chunk> chunks = Objects.requireNonNull(chunksByStream.get(entry.getKey()));
      long offset = 0;
      for (OffsetRange range : entry.getValue()) {
        offset = Math.max(offset, range.start());
        while (offset < range.end()) {
          Chunk chunk = Objects.requireNonNull(chunks.floorEntry(offset)).getValue();
          if (!delivery.offerChunk(chunk)) {
            return;
          }
          offset = chunk.run().range().end();
        }
      }
    }
  }

  /** Records that run yields no chunk, because it has a batch of a later release. */
  void markUnsupported(BatchRun run) {
    unsupported = unsupported.union(run.toCoverage());
  }

  Coverage getUnsupported() {
    return unsupported;
  }
}
