package com.caravel.adrollup.store;

/**
 * What became of folded rows.
 *
 * @param addedCount rows with a new identity
 * @param duplicateCount rows that equal the stored body or lose against it
 * @param replacedCount rows that displaced the stored body
 * @param conflictCount duplicate or replacing rows that are a new body of the winner's revision
 * @param historyCount duplicate rows that added a superseded body or lowered a time of saving
 */
public record FoldResult(
    long addedCount,
    long duplicateCount,
    long replacedCount,
    long conflictCount,
    long historyCount) {
  public static final FoldResult EMPTY = new FoldResult(0, 0, 0, 0, 0);

  public FoldResult plus(FoldResult other) {
    return new FoldResult(
        addedCount + other.addedCount,
        duplicateCount + other.duplicateCount,
        replacedCount + other.replacedCount,
        conflictCount + other.conflictCount,
        historyCount + other.historyCount);
  }
}
