package com.caravel.adrollup.log;

import org.jspecify.annotations.Nullable;

/**
 * The number of batches that a site disk stored or knew to be released, at one instant of one
 * incarnation. It never decreases on an undamaged disk.
 *
 * @param disk a {@link DiskIdentity#id}
 * @param startTimeMs the {@link Inventory#startTimeMs} of incarnation
 */
public record DiskState(String disk, long incarnation, long startTimeMs, long batchCount) {
  /** Returns null unless the node of inventory has caught up and has a disk identity. */
  public static @Nullable DiskState fromInventory(Inventory inventory) {
    DiskIdentity identity = inventory.disk();
    return identity == null || !inventory.caughtUp()
        ? null
        : new DiskState(
            identity.id(),
            inventory.writerStream().incarnation(),
            inventory.startTimeMs(),
            inventory.getCoverage().getBatchCount());
  }

  /** Returns false if this state has no start time. */
  boolean hasStartedBefore(DiskState other) {
    return startTimeMs != 0 && startTimeMs < other.startTimeMs;
  }
}
