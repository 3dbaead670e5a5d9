package com.caravel.adrollup.replica;

import com.caravel.adrollup.replica.ReplicaProtocol.ReadFileRequest;
import com.caravel.adrollup.replica.ReplicaProtocol.SessionRequest;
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
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/**
 * Replaces an empty, stale or corrupt store with a copy of a peer's files, without decoding them.
 */
final class FileRepair extends Repair {
  private static final int CONCURRENT_FILE_COUNT = 4;
  private static final int BLOCKS_IN_FLIGHT = 4;
  private static final long SYNC_INTERVAL_BYTES = 16 << 20;

  /** Whether the copy may lack batches of the local coverage. */
  private final boolean discardLocal;

  /** A replica of the parent shard supplies only its retention and long-term rollups. */
  private final boolean fromParent;

  private final Deque<FileEntry> remainingFiles = new ArrayDeque<>();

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
        : callSource(ReplicaProtocol.OPEN_FILES, new SessionRequest(sessionId));
  }

  private CompletableFuture<Boolean> importFiles(RepairPlan plan, SnapshotDescriptor descriptor) {
    ShardStore store = context.store();
    if (!discardLocal && !descriptor.coverage().containsAll(store.getCoverage())) {
      return CompletableFuture.completedFuture(false);
    }
    SnapshotImport target = plan.beginImport(descriptor);
    List<FileEntry> files = target.getRequiredFiles();
    recordSnapshot(descriptor.coverage(), files.stream().mapToLong(FileEntry::sizeBytes).sum());
    files.stream()
        .sorted(Comparator.comparingLong(FileEntry::sizeBytes))
        .forEach(remainingFiles::addFirst);
    List<CompletableFuture<Void>> workers =
        IntStream.range(0, CONCURRENT_FILE_COUNT)
            .mapToObj(_ -> Futures.repeatWhile(context.getLoop(), () -> copyNextFile(target)))
            .toList();
    return Futures.collectAll(workers)
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                target.close();
              }
            })
        .thenCompose(_ -> store.installImport(target, discardLocal));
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
        .thenApply(_ -> true);
  }

  /** Reads the blocks of one file ahead, and writes them in order. */
  private final class FileCopy {
    private final FileEntry file;
    private final SnapshotImport target;
    private final Deque<CompletableFuture<Message<Empty>>> reads = new ArrayDeque<>();
    private long readOffset;
    private long writeOffset;
    private long syncedOffset;
    private CompletableFuture<?> lastSync = CompletableFuture.allOf();

    FileCopy(FileEntry file, SnapshotImport target) {
      this.file = file;
      this.target = target;
    }

    /** Completes with whether another block follows. An empty file has one empty block. */
    CompletableFuture<Boolean> copyBlock() {
      while (reads.size() < BLOCKS_IN_FLIGHT && readOffset < Math.max(1, file.sizeBytes())) {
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
