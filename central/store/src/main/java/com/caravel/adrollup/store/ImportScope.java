package com.caravel.adrollup.store;

import com.caravel.adrollup.model.topology.HashRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The JSON-mappable description of what an import replaces.
 *
 * @param dayStartsMs the damaged UTC days to repair; empty for {@link Kind#STORE}
 * @param inheritance null unless the source is a replica of the parent shard
 */
public record ImportScope(Kind kind, List<Long> dayStartsMs, @Nullable Inheritance inheritance) {
  public static final ImportScope STORE = new ImportScope(Kind.STORE, List.of(), null);

  /** The kinds of imports. */
  public enum Kind {
    /** Takes the source's coverage, and its files of each day whose rows differ. */
    STORE,
    /** Takes the source's files of damaged days. The store keeps its coverage. */
    DAYS,
    /**
     * Works like {@link #DAYS}, but accepts a source that lacks batches of {@link
     * DamagedDay#coverage}. Those leave the store's coverage, so that they are folded again.
     */
    INCOMPLETE_DAYS,
    /** Takes the source's files that have the content hash of a corrupt one. */
    CORRUPT_FILES
  }

  /**
   * A child shard's part of its parent.
   *
   * @param takesRollups whether the child takes the long-term rollups. They name no identity and
   *     cannot be divided, so exactly one child of a split must take them
   * @param rawFloorMs the floor up to which the parent must have expired its rows, so that both
   *     children divide the same days; null if there are no long-term rollups
   */
  public record Inheritance(HashRange range, boolean takesRollups, @Nullable Long rawFloorMs) {}

  public static ImportScope ofDay(Kind kind, long dayStartMs) {
    return new ImportScope(kind, List.of(dayStartMs), null);
  }
}
