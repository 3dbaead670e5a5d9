package com.caravel.adrollup.store;

import java.util.List;
import java.util.concurrent.Callable;

/** Receives the files of a {@link SnapshotDescriptor}, for {@link ShardStore#installImport}. */
public interface SnapshotImport extends FileReceiver, AutoCloseable {
  /** Returns the files of the descriptor that are not complete yet, in the best order to copy. */
  List<SnapshotDescriptor.FileEntry> getRequiredFiles();

  /**
   * Changes to a later snapshot from the same running store, and keeps the received files that it
   * shares. No write may be running.
   */
  void advanceSnapshot(SnapshotDescriptor later);

  /**
   * Returns optional tasks that do in advance the computation that installing needs for name, a
   * complete file. They may run concurrently with each other, writes and {@link #advanceSnapshot}.
   */
  List<Callable<Boolean>> createPreloadTasks(String name);

  /** Deletes the received files in the background, unless they were installed. Idempotent. */
  @Override
  void close();
}
