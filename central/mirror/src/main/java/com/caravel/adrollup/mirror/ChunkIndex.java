package com.caravel.adrollup.mirror;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.OffsetRange;
import com.caravel.adrollup.model.coverage.StreamId;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** Finds the cached chunks of both lanes by offset. Chunks never overlap. Event loop only. */
final class ChunkIndex {
  private final Map<StreamId, NavigableMap<Long, Chunk>> chunksByStream = new TreeMap<>();
  private Coverage coverage = Coverage.EMPTY;
  private Coverage unsupported = Coverage.EMPTY;

  Coverage getCoverage() {
    return coverage;
  }

  /** Adds chunk and returns true, unless it overlaps a cached chunk. */
  boolean addChunk(Chunk chunk) {
    BatchRun run = chunk.getRun();
    if (!run.toCoverage().intersection(coverage).isEmpty()) {
      return false;
    }
    chunksByStream
        .computeIfAbsent(run.stream(), _ -> new TreeMap<>())
        .put(run.range().start(), chunk);
    coverage = coverage.union(run.toCoverage());
    return true;
  }

  void removeChunk(Chunk chunk) {
    BatchRun run = chunk.getRun();
    chunksByStream.computeIfPresent(
        run.stream(),
        (_, chunks) -> {
          chunks.remove(run.range().start());
          return chunks.isEmpty() ? null : chunks;
        });
    coverage = coverage.difference(run.toCoverage());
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
          offset = chunk.getRun().range().end();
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
