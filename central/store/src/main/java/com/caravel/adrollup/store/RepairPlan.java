package com.caravel.adrollup.store;

/** Knows which of a store's files an import must replace. See {@link ShardStore#planRepair}. */
@FunctionalInterface
public interface RepairPlan {
  /** Works like {@link ShardStore#beginImport}, but the import may require fewer files. */
  SnapshotImport beginImport(SnapshotDescriptor descriptor);
}
