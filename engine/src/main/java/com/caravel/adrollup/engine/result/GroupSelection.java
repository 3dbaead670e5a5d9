package com.caravel.adrollup.engine.result;

import java.util.List;

/**
 * Which of a query's groups a shard returns. It travels between nodes as JSON.
 *
 * @param maxRowCount the maximum size of the result; {@link Kind} says what happens beyond it
 * @param hashStart only groups whose {@link GroupHash} is in [hashStart, hashEnd) are selected
 * @param hashes if not empty, only groups with one of these hashes are selected
 */
public record GroupSelection(
    Kind kind, int maxRowCount, int hashStart, int hashEnd, List<Integer> hashes) {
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
    return new GroupSelection(Kind.REPORT, maxRowCount, 0, GroupHash.LIMIT, List.of());
  }

  public static GroupSelection ofLeadingGroups(int groupCount) {
    return new GroupSelection(Kind.LEADING, groupCount, 0, GroupHash.LIMIT, List.of());
  }

  public static GroupSelection ofHashRange(int hashStart, int hashEnd, int maxRowCount) {
    return new GroupSelection(Kind.UNORDERED, maxRowCount, hashStart, hashEnd, List.of());
  }

  public static GroupSelection ofHashes(List<Integer> hashes, int maxRowCount) {
    return new GroupSelection(Kind.UNORDERED, maxRowCount, 0, GroupHash.LIMIT, hashes);
  }

  public boolean restrictsHashes() {
    return hashStart > 0 || hashEnd < GroupHash.LIMIT || !hashes.isEmpty();
  }
}
