package com.caravel.adrollup.engine.aggregate;

import com.caravel.adrollup.engine.result.GroupHash;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.HashPredicate;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.RowScope;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;

/**
 * All of a query's groups in one range of {@link GroupHash}, packed and indexed by hash.
 * Thread-safe.
 */
final class GroupWindow {
  /**
   * A block is sorted within the CPU caches, and still has many groups in each range of a merge.
   */
  private static final int CHUNKS_PER_BLOCK = 16;

  private static final int GROUPS_PER_BUCKET = 8;

  private final QueryContext context;
  private final Block[] blocks;

  /** For each key, the function from a code to the hash of its value. */
  private final List<IntUnaryOperator> hashers;

  /** Groups in the order of their buckets, which divide the window's hashes evenly. */
  private record Block(GroupBuffer groups, HashBuckets buckets) {}

  private GroupWindow(QueryContext context, List<GroupBuffer> chunks) {
    this.context = context;
    blocks = new Block[Math.ceilDiv(chunks.size(), CHUNKS_PER_BLOCK)];
    hashers =
        context.encoder.getFields().stream()
            .map(field -> field.createHasher(context.scans))
            .toList();
  }

  /** Indexes the groups that {@code context} has collected, unless they were too many. */
  static CompletableFuture<Optional<GroupWindow>> indexGroups(QueryContext context) {
    List<GroupBuffer> chunks = context.collector.takeChunks();
    if (context.collector.hasOverflowed()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    GroupWindow window = new GroupWindow(context, chunks);

    return context
        .job
        .runStage(
            window.blocks.length,
            context.workerCount,
            (_, index) ->
                window.blocks[index] =
                    window.sortChunks(
                        chunks.subList(
                            index * CHUNKS_PER_BLOCK,
                            Math.min(chunks.size(), (index + 1) * CHUNKS_PER_BLOCK))))
        .thenApply(_ -> Optional.of(window));
  }

  /** Evaluates an {@code UNORDERED} selection whose range is inside this window's. */
  PartialResult selectGroups(GroupSelection selection) {
    // The window's groups have already passed the scope's filter.
    HashPredicate predicate = new HashPredicate(selection.withScope(RowScope.ALL));
    GroupBuffer selected = new GroupBuffer(context.layout, context.encoder);
    int start = selection.hashStart();
    int end = selection.hashEnd();
    long groupCount = 0;
    for (Block block : blocks) {
      int endRow = block.buckets.findEndRow(end);
      for (int row = block.buckets.findStartRow(start); row < endRow; row++) {
        int hash = block.buckets.hashes[row];
        if (predicate.acceptsHash(hash) && ++groupCount <= selection.maxRowCount()) {
          selected.addGroup(block.groups.keys[row], block.groups.sums, row * context.layout.stride);
        }
      }
    }
    if (groupCount > selection.maxRowCount()) {
      return PartialResult.createEmpty(context.query).withOmittedGroupCount(groupCount);
    }
    return selected.materializeGroups();
  }

  /** Moves {@code chunks} to a block, and frees them. */
  private Block sortChunks(List<GroupBuffer> chunks) {
    int[] positions = new int[chunks.stream().mapToInt(chunk -> chunk.size).sum()];
    int index = 0;
    for (GroupBuffer chunk : chunks) {
      hashGroups(chunk, positions, index);
      index += chunk.size;
    }
    HashBuckets buckets = new HashBuckets(positions);
    GroupBuffer groups = new GroupBuffer(context.layout, context.encoder);
    groups.ensureCapacity(positions.length);
    int stride = context.layout.stride;
    for (GroupBuffer chunk : chunks) {
      for (int row = 0; row < chunk.size; row++) {
        int position = positions[groups.size++];
        groups.keys[position] = chunk.keys[row];
        System.arraycopy(chunk.sums, row * stride, groups.sums, position * stride, stride);
      }
    }
    Collections.fill(chunks, new GroupBuffer(context.layout, context.encoder));
    return new Block(groups, buckets);
  }

  /**
   * Writes the hashes of {@code groups} to {@code hashes} from {@code offset}, where it must be 0.
   */
  private void hashGroups(GroupBuffer groups, int[] hashes, int offset) {
    for (int keyIndex = 0; keyIndex < hashers.size(); keyIndex++) {
      int[] codes = context.encoder.decodeFields(groups.keys, groups.size, keyIndex);
      IntUnaryOperator hasher = hashers.get(keyIndex);
      for (int row = 0; row < groups.size; row++) {
        hashes[offset + row] += hasher.applyAsInt(codes[row]) * GroupHash.getMultiplier(keyIndex);
      }
    }
    for (int row = offset; row < offset + groups.size; row++) {
      hashes[row] = GroupHash.finishHash(hashes[row]);
    }
  }

  /** A counting sort of hashes into buckets of equal width. */
  private static final class HashBuckets {
    final int[] hashes;
    private final int minHash;
    private final int maxHash;

    /** A fixed-point number with 32 fractional bits. */
    private final long bucketsPerHash;

    private final int[] startRows;

    /** Sorts the hashes in {@code entries}, and replaces each with its row. */
    HashBuckets(int[] entries) {
      int low = entries.length == 0 ? 0 : entries[0];
      int high = low;
      for (int hash : entries) {
        low = Math.min(low, hash);
        high = Math.max(high, hash);
      }
      minHash = low;
      maxHash = high;
      int bucketCount = entries.length / GROUPS_PER_BUCKET + 1;
      bucketsPerHash = ((long) bucketCount << Integer.SIZE) / (maxHash - minHash + 1L);
      startRows = new int[bucketCount + 1];
      for (int hash : entries) {
        startRows[getBucket(hash)]++;
      }
      for (int bucket = 0; bucket < bucketCount; bucket++) {
        startRows[bucket + 1] += startRows[bucket];
      }
      hashes = new int[entries.length];
      for (int index = 0; index < entries.length; index++) {
        int hash = entries[index];
        entries[index] = --startRows[getBucket(hash)];
        hashes[entries[index]] = hash;
      }
    }

    /** Returns a row before which all hashes are below {@code hashStart}. */
    int findStartRow(int hashStart) {
      return startRows[getBucket(Math.clamp(hashStart, minHash, maxHash))];
    }

    /** Returns a row from which no hash is below {@code hashEnd}. */
    int findEndRow(int hashEnd) {
      return startRows[getBucket(Math.clamp(hashEnd, minHash, maxHash)) + 1];
    }

    private int getBucket(int hash) {
      return (int) (((hash - minHash) * bucketsPerHash) >>> Integer.SIZE);
    }
  }
}
