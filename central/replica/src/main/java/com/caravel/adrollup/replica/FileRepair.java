package com.caravel.adrollup.replica;

import com.caravel.adrollup.replica.ReplicaProtocol.ReadFileRequest;
import com.caravel.adrollup.store.RepairPlan;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.store.SnapshotDescriptor;
import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.SnapshotImport;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.WorkerPool;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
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

  /** After a shorter round, the mirrors still have what the peer has folded meanwhile. */
  private static final long LONG_ROUND_MS = 15_000;

  /** Whether the copy may lack batches of the local coverage. */
  private final boolean discardLocal;

  /** A replica of the parent shard supplies only its retention and long-term rollups. */
  private final boolean fromParent;

  private List<FileEntry> remainingFiles = List.of();
  private CompletableFuture<?> preloads = CompletableFuture.allOf();
  private int round;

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
    remainingFiles = target.getRequiredFiles();
    recordSnapshot(
        descriptor.coverage(),
        remainingFiles.stream()
            .mapToLong(file -> file.sizeBytes() - target.getReceivedBytes(file.name()))
            .sum());
  }

  /** Copies the queued files. Completes with whether it has queued those of another round. */
  private CompletableFuture<Boolean> copyRound(SnapshotImport target) {
    long startMs = context.getNowMs();
    return new FileCopier(
            context.getLoop(),
            this::readBlock,
            target,
            file -> {
              startPreload(target, file);
              return CompletableFuture.allOf();
            })
        .copyFiles(remainingFiles)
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

  private CompletableFuture<ByteBuffer> readBlock(String name, long offset) {
    return callSource(ReplicaProtocol.READ_FILE, new ReadFileRequest(sessionId, name, offset))
        .thenApply(
            block -> {
              recordProgress(block.payload().remaining());
              return block.payload();
            });
  }
}
