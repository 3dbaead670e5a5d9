package com.caravel.adrollup.engine.result;

import com.caravel.adrollup.model.query.Metric;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Which of a query's groups a shard returns. It travels between nodes as JSON.
 *
 * @param maxRowCount the maximum size of the result; {@link Kind} says what happens beyond it
 * @param hashStart only groups whose {@link GroupHash} is in [hashStart, hashEnd) are selected
 * @param hashes if not empty, only groups with one of these hashes are selected
 * @param nonZeroSum if set, only the rows in which this sum is not 0 are read. The result then has
 *     the keys of at least all groups whose sum is not 0, and its other sums are incomplete.
 */
public record GroupSelection(
    Kind kind,
    int maxRowCount,
    int hashStart,
    int hashEnd,
    List<Integer> hashes,
    @Nullable Metric nonZeroSum) {
  /** What a shard does with the selected groups. */
  public enum Kind {
    /**
     * The shard holds all events, so it applies {@code having}, order and {@code limit}. It fails
     * with {@code result_too_large} beyond {@code maxRowCount}.
     */
    REPORT,
    /** The first {@code maxRowCount} groups in the query's order, ignoring {@code having}. */
    LEADING,
    /**
     * All groups, unordered. Beyond {@code maxRowCount} it returns none, and counts them as
     * omitted.
     */
    UNORDERED
  }

  public GroupSelection {
    hashes = List.copyOf(hashes);
  }

  public static GroupSelection ofReport(int maxRowCount) {
    return new GroupSelection(Kind.REPORT, maxRowCount, 0, GroupHash.LIMIT, List.of(), null);
  }

  public static GroupSelection ofLeadingGroups(int groupCount) {
    return new GroupSelection(Kind.LEADING, groupCount, 0, GroupHash.LIMIT, List.of(), null);
  }

  public static GroupSelection ofHashRange(int hashStart, int hashEnd, int maxRowCount) {
    return new GroupSelection(Kind.UNORDERED, maxRowCount, hashStart, hashEnd, List.of(), null);
  }

  public static GroupSelection ofHashes(List<Integer> hashes, int maxRowCount) {
    return new GroupSelection(Kind.UNORDERED, maxRowCount, 0, GroupHash.LIMIT, hashes, null);
  }

  /** Selects the complete groups that have one of {@code newHashes}, which are in this range. */
  public GroupSelection selectHashes(List<Integer> newHashes, int newMaxRowCount) {
    return new GroupSelection(kind, newMaxRowCount, hashStart, hashEnd, newHashes, null);
  }

  public GroupSelection withNonZeroSum(Metric sum) {
    return new GroupSelection(kind, maxRowCount, hashStart, hashEnd, hashes, sum);
  }

  public boolean restrictsHashes() {
    return hashStart > 0 || hashEnd < GroupHash.LIMIT || !hashes.isEmpty();
  }

  /**
   * Divides this hash range, which has {@code groupCount} groups, into ascending parts that fit.
   */
  public List<GroupSelection> splitRange(long groupCount) {
    long width = (long) hashEnd - hashStart;
    if (width == 1) {
      throw ResultFinisher.createTooLargeError(maxRowCount);
    }
    // Parts are filled to three quarters, so that random variation rarely causes a second split.
    long partCount = Math.min(width, Math.ceilDiv(groupCount * 4, maxRowCount * 3L));
    return LongStream.range(0, partCount)
        .mapToObj(
            part ->
                new GroupSelection(
                    kind,
                    maxRowCount,
                    hashStart + (int) (width * part / partCount),
                    hashStart + (int) (width * (part + 1) / partCount),
                    hashes,
                    nonZeroSum))
        .toList();
  }
}
