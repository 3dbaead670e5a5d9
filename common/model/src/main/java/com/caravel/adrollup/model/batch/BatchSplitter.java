package com.caravel.adrollup.model.batch;

import com.caravel.adrollup.model.topology.HashRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/** Routes the rows of a batch to shards. Rows keep their order. Thread-safe. */
public final class BatchSplitter {
  private static final int MIN_BLOCK_SIZE = 4;

  /**
   * The rows of several batches that belong to one range.
   *
   * @param rowCounts the number of rows that each of those batches has contributed, in order
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Part(EventBatch rows, int[] rowCounts) {}

  private BatchSplitter() {}

  /**
   * Returns, for each row, the hash that {@link HashRange#contains} tests. This is the only routing
   * function. It must depend on the identity alone, so that all copies of an event reach one shard.
   */
  public static long[] getRoutingHashes(EventBatch batch) {
    return batch.getIdentityHashes();
  }

  /** Returns the rows of batch that belong to range: batch itself if all of them do. */
  public static EventBatch selectRange(EventBatch batch, HashRange range) {
    return range.equals(HashRange.FULL) ? batch : split(batch, List.of(range)).getFirst();
  }

  /**
   * Returns one batch, possibly empty, for each of ranges. The ranges may overlap, as they do while
   * a shard is being split, and need not cover the hash space.
   */
  public static List<EventBatch> split(EventBatch batch, List<HashRange> ranges) {
    return joinAndSplit(List.of(batch), ranges).stream().map(Part::rows).toList();
  }

  /** Works like {@link #split} on the concatenation of batches, whose rows then share tuples. */
  public static List<Part> joinAndSplit(List<EventBatch> batches, List<HashRange> ranges) {
    EventBatch batch = BatchJoiner.joinBatches(batches);
    long[] positions = Arrays.stream(getRoutingHashes(batch)).map(hash -> hash >>> 32).toArray();
    int[][] selections = new int[ranges.size()][];
    List<Integer> rangeIndexes =
        IntStream.range(0, selections.length)
            .boxed()
            .sorted(Comparator.comparingLong(index -> ranges.get(index).start()))
            .toList();
    int[] allRows = IntStream.range(0, positions.length).toArray();
    int[] blockRows = new int[positions.length];
    int[] rows = new int[positions.length];
    // Selecting a block of ranges first takes about twice the square root of their number in
    // passes.
    int blockSize = Math.max(MIN_BLOCK_SIZE, (int) Math.sqrt(selections.length));
    for (int start = 0; start < selections.length; start += blockSize) {
      List<Integer> block =
          rangeIndexes.subList(start, Math.min(selections.length, start + blockSize));
      HashRange bounds =
          new HashRange(
              ranges.get(block.getFirst()).start(),
              block.stream().mapToLong(index -> ranges.get(index).end()).max().orElseThrow());
      int blockRowCount = findRows(positions, allRows, allRows.length, bounds, blockRows);
      for (int index : block) {
        selections[index] =
            Arrays.copyOf(
                rows, findRows(positions, blockRows, blockRowCount, ranges.get(index), rows));
      }
    }
    Iterator<EventBatch> subsets =
        RowSelector.selectRows(
                batch,
                Arrays.stream(selections)
                    .filter(selection -> selection.length < positions.length)
                    .toList())
            .iterator();
    List<Part> parts = new ArrayList<>();
    for (int[] selection : selections) {
      parts.add(
          new Part(
              selection.length < positions.length ? subsets.next() : batch,
              countRowsByBatch(batches, selection, selection.length)));
    }
    return parts;
  }

  /** Counts how many of the ascending rows[0, rowCount) of their concatenation batches have. */
  private static int[] countRowsByBatch(List<EventBatch> batches, int[] rows, int rowCount) {
    int[] rowCounts = new int[batches.size()];
    int startIndex = 0;
    int endRow = 0;
    for (int batchIndex = 0; batchIndex < rowCounts.length; batchIndex++) {
      endRow += batches.get(batchIndex).getRowCount();
      int result = Arrays.binarySearch(rows, startIndex, rowCount, endRow);
      rowCounts[batchIndex] = (result < 0 ? ~result : result) - startIndex;
      startIndex += rowCounts[batchIndex];
    }
    return rowCounts;
  }

  /** Copies to target those of rows[0, rowCount) whose position is in range, and counts them. */
  private static int findRows(
      long[] positions, int[] rows, int rowCount, HashRange range, int[] target) {
    int targetCount = 0;
    for (int index = 0; index < rowCount; index++) {
      // HashRange.contains without its branches, which random hashes make unpredictable.
      long position = positions[rows[index]];
      target[targetCount] = rows[index];
      targetCount += (int) ((~(position - range.start()) & (position - range.end())) >>> 63);
    }
    return targetCount;
  }
}
