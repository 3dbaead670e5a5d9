package com.caravel.adrollup.replica;

import com.caravel.adrollup.replica.ReplicaProtocol.ReadFileRequest;
import com.caravel.adrollup.store.RepairPlan;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.store.SnapshotDescriptor;
import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.SnapshotImport;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.WorkerPool;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces an empty, stale or corrupt store with a copy of a peer's files, without decoding them.
 *
 * <p>It copies in rounds. The first takes the peer's files while the peer flushes, and each further
 * one takes what the peer has written since, so that little is left to fold from the sites.
 */
final class FileRepair extends Repair {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileRepair.class);
  private static final int CONCURRENT_FILE_COUNT = 8;
  private static final int BLOCKS_IN_FLIGHT = 4;

  /** The first file is a dictionary, whose loading should overlap the rest of the copy. */
  private static final int FIRST_FILE_BLOCKS_IN_FLIGHT = 48;

  private static final long SYNC_INTERVAL_BYTES = 16 << 20;

  /** After a shorter round, the mirrors still have what the peer has folded meanwhile. */
  private static final long LONG_ROUND_MS = 15_000;

  /** Whether the copy may lack batches of the local coverage. */
  private final boolean discardLocal;

  /** A replica of the parent shard supplies only its retention and long-term rollups. */
  private final boolean fromParent;

  private final Deque<FileEntry> remainingFiles = new ArrayDeque<>();
  private CompletableFuture<?> preloads = CompletableFuture.allOf();
  private int round;
  private int startedFileCount;
  private long previousRoundMs = Long.MAX_VALUE;

  FileRepair(ReplicaContext context, PeerMonitor source, boolean discardLocal) {
    super(context, source, "bytes");
    this.discardLocal = discardLocal;
    fromParent = !source.isSameShard();
  }

  @Override
  CompletableFuture<Boolean> copySnapshot() {
    // Planning can outlast a session's timeout, so it comes first.
    return context
        .store()
        .planRepair()
        .thenCompose(
            plan -> openSnapshot().thenCompose(response -> importFiles(plan, response.body())));
  }

  private CompletableFuture<Message<SnapshotDescriptor>> openSnapshot() {
    return fromParent
        ? callSource(
            ReplicaProtocol.OPEN_INHERITANCE,
            new ReplicaProtocol.InheritanceRequest(sessionId, context.range()))
        : callSource(
            ReplicaProtocol.OPEN_FILES,
            new ReplicaProtocol.OpenFilesRequest(sessionId, context.store().getCoverage()));
  }

  private CompletableFuture<Boolean> importFiles(RepairPlan plan, SnapshotDescriptor descriptor) {
    ShardStore store = context.store();
    if (!discardLocal && !descriptor.coverage().containsAll(store.getCoverage())) {
      return CompletableFuture.completedFuture(false);
    }
    SnapshotImport target = plan.beginImport(descriptor);
    queueFiles(target, descriptor);
    return Futures.repeatWhile(context.getLoop(), () -> copyRound(target))
        .thenCompose(_ -> preloads)
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                target.close();
              }
            })
        .thenCompose(_ -> store.installImport(target, discardLocal));
  }

  private void queueFiles(SnapshotImport target, SnapshotDescriptor descriptor) {
    remainingFiles.addAll(target.getRequiredFiles());
    recordSnapshot(
        descriptor.coverage(),
        remainingFiles.stream()
            .mapToLong(file -> file.sizeBytes() - target.getReceivedBytes(file.name()))
            .sum());
  }

  /** Copies the queued files. Completes with whether it has queued those of another round. */
  private CompletableFuture<Boolean> copyRound(SnapshotImport target) {
    long startMs = context.getNowMs();
    List<CompletableFuture<Void>> workers =
        IntStream.range(0, CONCURRENT_FILE_COUNT)
            .mapToObj(_ -> Futures.repeatWhile(context.getLoop(), () -> copyNextFile(target)))
            .toList();
    return Futures.collectAll(workers)
        .thenCompose(_ -> finishRound(target, context.getNowMs() - startMs));
  }

  private CompletableFuture<Boolean> finishRound(SnapshotImport target, long durationMs) {
    LOGGER.info("Copied round={} in {} ms: {}", round, durationMs, createStatus());
    boolean repeats =
        round == 0 || (durationMs > LONG_ROUND_MS && durationMs < previousRoundMs / 2);
    previousRoundMs = durationMs;
    if (fromParent || !repeats) {
      return CompletableFuture.completedFuture(false);
    }
    return callSource(
            ReplicaProtocol.ADVANCE_FILES,
            new ReplicaProtocol.AdvanceFilesRequest(sessionId, ++round))
        .thenApply(
            response -> {
              target.advanceSnapshot(response.body());
              queueFiles(target, response.body());
              return true;
            });
  }

  private void startPreload(SnapshotImport target, FileEntry file) {
    for (Callable<Boolean> task : target.createPreloadTasks(file.name())) {
      preloads =
          CompletableFuture.allOf(preloads, context.getLoop().offload(WorkerPool.FOLD, task));
    }
  }

  private CompletableFuture<Boolean> copyNextFile(SnapshotImport target) {
    FileEntry file = remainingFiles.poll();
    if (file == null) {
      return CompletableFuture.completedFuture(false);
    }
    return Futures.repeatWhile(context.getLoop(), new FileCopy(file, target)::copyBlock)
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                remainingFiles.clear();
              }
            })
        .thenApply(
            _ -> {
              startPreload(target, file);
              return true;
            });
  }

  /** Reads the blocks of one file ahead, and writes them in order. */
  private final class FileCopy {
    private final FileEntry file;
    private final SnapshotImport target;
    private final Deque<CompletableFuture<Message<Empty>>> reads = new ArrayDeque<>();
    private final int maxReadCount =
        startedFileCount++ == 0 ? FIRST_FILE_BLOCKS_IN_FLIGHT : BLOCKS_IN_FLIGHT;
    private long readOffset;
    private long writeOffset;
    private long syncedOffset;
    private CompletableFuture<?> lastSync = CompletableFuture.allOf();

    FileCopy(FileEntry file, SnapshotImport target) {
      this.file = file;
      this.target = target;
      readOffset = target.getReceivedBytes(file.name());
      writeOffset = readOffset;
      syncedOffset = readOffset;
    }

    /** Completes with whether another block follows. An empty file has one empty block. */
    CompletableFuture<Boolean> copyBlock() {
      while (reads.size() < maxReadCount && readOffset < Math.max(1, file.sizeBytes())) {
        reads.add(
            callSource(
                ReplicaProtocol.READ_FILE,
                new ReadFileRequest(sessionId, file.name(), readOffset)));
        readOffset += ReplicaProtocol.FILE_BLOCK_BYTES;
      }
      long offset = writeOffset;
      writeOffset += ReplicaProtocol.FILE_BLOCK_BYTES;
      boolean hasNext = writeOffset < file.sizeBytes();
      // A failed sync may be reported only once, so the last block waits for its outcome.
      return reads
          .remove()
          .thenCombine(
              hasNext ? CompletableFuture.allOf() : lastSync, (block, _) -> block.payload())
          .thenCompose(payload -> writeBlock(offset, payload))
          .thenApply(
              _ -> {
                if (hasNext) {
                  startSyncIfDue();
                }
                return hasNext;
              });
    }

    private CompletableFuture<Boolean> writeBlock(long offset, ByteBuffer payload) {
      recordProgress(payload.remaining());
      return context
          .getLoop()
          .offload(
              WorkerPool.DISK,
              () -> {
                target.writeFile(file.name(), offset, payload);
                return true;
              });
    }

    /** Keeps the disk busy while further blocks arrive. */
    private void startSyncIfDue() {
      if (writeOffset - syncedOffset >= SYNC_INTERVAL_BYTES
          && lastSync.state() == Future.State.SUCCESS) {
        syncedOffset = writeOffset;
        lastSync =
            context
                .getLoop()
                .offload(
                    WorkerPool.DISK,
                    () -> {
                      target.syncFile(file.name());
                      return true;
                    });
      }
    }
  }
}
