package com.caravel.adrollup.store.lifecycle;

import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.CorruptBatchException;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.store.version.Recovery;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.WorkerPool;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Folds the conflict files of release 0.1.0, which makes their losers superseded rows, and then
 * deletes them. Each file is one batch. For the event loop only.
 */
final class ConflictFileMigration {
  static final String DIRECTORY = StoreDirectory.getPath(Recovery.CONFLICT_DIRECTORY_NAME);
  private static final Logger LOG = LoggerFactory.getLogger(ConflictFileMigration.class);
  private static final int FILES_PER_STEP = 32;

  private final ShardStore store;
  private final EventLoop loop;
  private final Disk disk;
  private boolean finished;

  ConflictFileMigration(ShardStore store, StoreState state) {
    this.store = store;
    loop = state.getLoop();
    disk = state.getDirectory().getDisk();
  }

  /** Migrates some files, and completes with whether there were any. */
  CompletableFuture<Boolean> runStep() {
    if (finished) {
      return CompletableFuture.completedFuture(false);
    }
    return loop.offload(WorkerPool.DISK, this::listPaths)
        .thenComposeAsync(this::migrateFiles, loop);
  }

  private List<String> listPaths() throws IOException {
    List<String> names = disk.list(DIRECTORY);
    if (names.isEmpty()) {
      disk.delete(DIRECTORY);
    }
    return names.stream().limit(FILES_PER_STEP).map(name -> DIRECTORY + '/' + name).toList();
  }

  private CompletableFuture<Boolean> migrateFiles(List<String> paths) {
    finished = paths.isEmpty();
    if (finished) {
      return CompletableFuture.completedFuture(false);
    }
    return loop.offload(WorkerPool.DISK, () -> readBatches(paths))
        .thenComposeAsync(batches -> store.fold(batches, Coverage.EMPTY, Map.of()), loop)
        .thenCompose(_ -> store.flush())
        .thenCompose(_ -> loop.offload(WorkerPool.DISK, () -> deleteFiles(paths)));
  }

  private List<EventBatch> readBatches(List<String> paths) throws IOException {
    List<EventBatch> batches = new ArrayList<>();
    for (String path : paths) {
      try {
        batches.add(BatchCodec.decode(ByteBuffer.wrap(disk.readAll(path))));
      } catch (CorruptBatchException e) {
        LOG.warn("Skipping the corrupt conflict file {}: {}", path, e.getMessage());
      }
    }
    return batches;
  }

  private boolean deleteFiles(List<String> paths) throws IOException {
    for (String path : paths) {
      disk.delete(path);
    }
    return true;
  }
}
