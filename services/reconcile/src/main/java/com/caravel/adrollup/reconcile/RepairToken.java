package com.caravel.adrollup.reconcile;

/**
 * A value that differs between two reads if a repair may have changed the replica's rows between
 * them. Snapshots show a fold before its result is known. Thread-safe.
 */
final class RepairToken {
  private long value;
  private int runningFoldCount;

  RepairToken(long initialValue) {
    value = initialValue;
  }

  synchronized void startFold() {
    runningFoldCount++;
  }

  synchronized void finishFold(boolean hasChangedRows) {
    runningFoldCount--;
    if (hasChangedRows) {
      recordChange();
    }
  }

  synchronized void recordChange() {
    value++;
  }

  synchronized long readValue() {
    return runningFoldCount > 0 ? ++value : value;
  }
}
