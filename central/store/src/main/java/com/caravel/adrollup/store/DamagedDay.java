package com.caravel.adrollup.store;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import java.util.List;

/**
 * A UTC day that a store cannot read until it is repaired.
 *
 * @param coverage the batches whose events a replacement of the day must hold
 * @param corruptFiles empty if only the day's rows are known to be wrong
 * @param hasCorruptCube whether one of them only sums raw rows that the store still has
 */
public record DamagedDay(
    long dayStartMs, Coverage coverage, List<FileEntry> corruptFiles, boolean hasCorruptCube) {}
