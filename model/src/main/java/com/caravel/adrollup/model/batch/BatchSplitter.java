package com.caravel.adrollup.model.batch;

import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.model.topology.HomePlacement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;

/** Routes the rows of a batch to shards. Rows keep their order. Thread-safe. */
public final class BatchSplitter {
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
    return splitByPosition(
        batch, Arrays.stream(getRoutingHashes(batch)).map(hash -> hash >>> 32).toArray(), ranges);
  }

  /** Like {@link #split} by {@link HomePlacement#hashAdvertiser}, without omittedAdvertisers. */
  public static List<EventBatch> splitByAdvertiser(
      EventBatch batch, List<HashRange> ranges, Collection<Long> omittedAdvertisers) {
    long[] omitted = omittedAdvertisers.stream().mapToLong(Long::longValue).sorted().toArray();
    long[] advertisers = batch.getAdvertisers();
    long[] positions = new long[advertisers.length];
    for (int row = 0; row < positions.length; row++) {
      positions[row] =
          Arrays.binarySearch(omitted, advertisers[row]) >= 0
              ? HashRange.SPACE_SIZE
              : HomePlacement.hashAdvertiser(advertisers[row]) >>> 32;
    }
    return splitByPosition(batch, positions, ranges);
  }

  private static List<EventBatch> splitByPosition(
      EventBatch batch, long[] positions, List<HashRange> ranges) {
    RowSelector selector = new RowSelector(batch);
    int[] rowIndexes = new int[batch.getRowCount()];
    List<EventBatch> parts = new ArrayList<>(ranges.size());
    for (HashRange range : ranges) {
      int rowCount = findRows(positions, range, rowIndexes);
      parts.add(
          rowCount == batch.getRowCount() ? batch : selector.selectRows(rowIndexes, rowCount));
    }
    return parts;
  }

  /**
   * Stores the indexes of the positions that range contains in rowIndexes, and returns their count.
   */
  private static int findRows(long[] positions, HashRange range, int[] rowIndexes) {
    int rowCount = 0;
    for (int row = 0; row < positions.length; row++) {
      // HashRange.contains without its branches, which random hashes make unpredictable.
      long position = positions[row];
      rowIndexes[rowCount] = row;
      rowCount += (int) ((~(position - range.start()) & (position - range.end())) >>> 63);
    }
    return rowCount;
  }
}
