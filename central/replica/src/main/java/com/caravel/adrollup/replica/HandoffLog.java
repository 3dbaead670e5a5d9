package com.caravel.adrollup.replica;

import com.caravel.adrollup.mirror.BatchFrame;
import com.caravel.adrollup.mirror.BatchRun;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.replica.ReplicaProtocol.HandoffRequest;
import com.caravel.adrollup.replica.ReplicaProtocol.HandoffResponse;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the batches that this replica receives until its peers have them on disk, so that a lagging
 * peer can read exactly what it has missed, in order, without the mirrors and the sites. The log is
 * a cache: it starts empty, and a peer recovers what it lacks in other ways. Event loop only.
 */
final class HandoffLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(HandoffLog.class);
  private static final long MAX_BLOCK_BYTES = 2 << 20;
  private static final int MIN_BLOCKS_IN_MEMORY = 16;
  private static final int MAX_MEMORY_SHARE_DIVISOR = 32;
  private static final long MAX_BLOCK_DURATION_MS = 2_000;
  private static final long SPACE_CHECK_INTERVAL_MS = 1_000;

  private final ReplicaContext context;
  private final Collection<PeerMonitor> peers;
  private final long memoryBudgetBytes;

  /** Oldest first. The first fileCount blocks are on disk, and the others in memory. */
  private final List<HandoffBlock> blocks = new ArrayList<>();

  private int fileCount;
  private long fileBytes;
  private long memoryBytes;
  private long nextBlockNumber;
  private Coverage coverage = Coverage.EMPTY;
  private @Nullable HandoffBlock writtenBlock;
  private long usableBytes = Long.MAX_VALUE;
  private long nextSpaceCheckMs;
  private Set<Long> purgedAdvertisers;

  /** Creates an empty log, with a live view of peers. */
  HandoffLog(ReplicaContext context, Collection<PeerMonitor> peers, long memoryBudgetBytes) {
    this.context = context;
    this.peers = peers;
    this.memoryBudgetBytes = memoryBudgetBytes;
    purgedAdvertisers = context.environment().settings().get(RetentionSettings.PURGED_ADVERTISERS);
  }

  Coverage getCoverage() {
    return coverage;
  }

  /** Appends the frames of run, unless the log has one of them. */
  void addBatches(BatchRun run, List<BatchFrame> frames) {
    if (getMaxBytes() == 0 || coverage.intersects(run.toCoverage())) {
      return;
    }
    if (blocks.size() == fileCount || !acceptsEntries(blocks.getLast())) {
      blocks.add(
          new HandoffBlock(
              context.environment(),
              nextBlockNumber++,
              blocks.isEmpty() ? Coverage.EMPTY : blocks.getLast().getCumulativeCoverage()));
    }
    HandoffBlock block = blocks.getLast();
    memoryBytes -= block.getSizeBytes();
    block.addEntry(run, BatchFrame.encodeFrames(frames));
    memoryBytes += block.getSizeBytes();
    coverage = coverage.union(run.toCoverage());
    limitMemory();
  }

  /**
   * Answers with the oldest blocks that have a requested batch. They are read in parallel, because
   * the delays of a slow node would otherwise limit the rate of its peers.
   */
  CompletableFuture<Message<HandoffResponse>> readBatches(HandoffRequest request) {
    if (!request.range().equals(context.range())) {
      throw ServiceException.invalidRequest(
          "wrong_shard", "range=%s is not %s".formatted(request.range(), context.range()));
    }
    Coverage requested = request.missing().intersection(coverage);
    if (requested.isEmpty()) {
      return CompletableFuture.completedFuture(
          Message.of(new HandoffResponse(List.of(), coverage, false)));
    }
    int startIndex = blocks.indexOf(findFirstBlock(requested));
    int endIndex = startIndex + 1;
    for (long byteCount = blocks.get(startIndex).getContentBytes();
        endIndex < blocks.size();
        endIndex++) {
      byteCount += blocks.get(endIndex).getContentBytes();
      if (byteCount > request.maxBytes()) {
        break;
      }
    }
    boolean hasMore = endIndex < blocks.size();
    List<CompletableFuture<Message<List<BatchRun>>>> reads =
        List.copyOf(blocks.subList(startIndex, endIndex)).stream()
            .filter(block -> requested.intersects(block.getCoverage()))
            .map(block -> readBlock(block, requested))
            .toList();
    return Futures.collectAll(reads)
        .thenApply(
            parts ->
                new Message<>(
                    new HandoffResponse(
                        parts.stream().flatMap(part -> part.body().stream()).toList(),
                        coverage,
                        hasMore),
                    parts.stream().flatMap(part -> part.payloadParts().stream()).toList()));
  }

  private CompletableFuture<Message<List<BatchRun>>> readBlock(
      HandoffBlock block, Coverage requested) {
    return block
        .readEntries(requested)
        .whenComplete(
            (_, failure) -> {
              if (failure != null && blocks.contains(block)) {
                LOGGER.warn("Cannot read a handoff file: {}", Futures.unwrap(failure).toString());
                removeBlocks(blocks.indexOf(block) + 1);
              }
            });
  }

  /** Removes batches and all earlier ones. A peer that lacks batches needs a row repair anyway. */
  void removeBatches(Coverage batches) {
    while (coverage.intersects(batches)) {
      removeBlocks(blocks.indexOf(findFirstBlock(batches.intersection(coverage))) + 1);
    }
  }

  /** Removes what no peer needs, or the limits forbid. No replica can fold the batches unusable. */
  void runMaintenance(Coverage unusable) {
    Settings settings = context.environment().settings();
    if (!purgedAdvertisers.equals(settings.get(RetentionSettings.PURGED_ADVERTISERS))) {
      purgedAdvertisers = settings.get(RetentionSettings.PURGED_ADVERTISERS);
      removeBlocks(blocks.size());
    }
    long oldestMs = context.getNowMs() - settings.getMillis(ReplicaSettings.PEER_REPAIR_LAG);
    Coverage needed =
        selectLacked(coverage, PeerMonitor::getLastDurableCoverage).difference(unusable);
    removeBlocks(
        (int)
            blocks.stream()
                .takeWhile(
                    block ->
                        block.getStartMs() < oldestMs || !needed.intersects(block.getCoverage()))
                .count());
    limitSize();
    if (fileCount > 0 && context.getNowMs() >= nextSpaceCheckMs) {
      checkDiskSpace();
    }
  }

  private long getMaxBytes() {
    return context.environment().settings().get(ReplicaSettings.HANDOFF_SIZE);
  }

  private long getMaxMemoryBytes() {
    return Math.min(memoryBudgetBytes, getMaxBytes() / MAX_MEMORY_SHARE_DIVISOR);
  }

  private boolean acceptsEntries(HandoffBlock block) {
    return !block.equals(writtenBlock)
        && block.getSizeBytes()
            < Math.min(MAX_BLOCK_BYTES, getMaxMemoryBytes() / MIN_BLOCKS_IN_MEMORY)
        && context.getNowMs() - block.getStartMs() < MAX_BLOCK_DURATION_MS;
  }

  private HandoffBlock findFirstBlock(Coverage requested) {
    int lowIndex = 0;
    for (int highIndex = blocks.size() - 1; lowIndex < highIndex; ) {
      int middleIndex = (lowIndex + highIndex) / 2;
      if (requested.intersects(blocks.get(middleIndex).getCumulativeCoverage())) {
        highIndex = middleIndex;
      } else {
        lowIndex = middleIndex + 1;
      }
    }
    // A cumulative coverage also has the batches of removed blocks, which can be added again.
    return blocks.subList(lowIndex, blocks.size()).stream()
        .filter(block -> requested.intersects(block.getCoverage()))
        .findFirst()
        .orElseThrow();
  }

  /** Returns the part of batches that is missing from peerCoverage of any peer in this shard. */
  private Coverage selectLacked(Coverage batches, Function<PeerMonitor, Coverage> peerCoverage) {
    return peers.stream()
        .filter(PeerMonitor::isSameShard)
        .map(peer -> batches.difference(peerCoverage.apply(peer)))
        .reduce(Coverage.EMPTY, Coverage::union);
  }

  /** Writes only what a peer lacks, so that a shard whose replicas are current uses no disk. */
  private void limitMemory() {
    while (memoryBytes > getMaxMemoryBytes() * 3 / 4 && writtenBlock == null) {
      HandoffBlock block = blocks.get(fileCount);
      if (fileCount == 0
          && selectLacked(block.getCoverage(), HandoffLog::getHeldCoverage).isEmpty()) {
        removeBlocks(1);
      } else {
        writeBlock(block);
      }
    }
    if (memoryBytes > getMaxMemoryBytes()) {
      // The files stay, so that the gap is only as large as it must be.
      int endIndex = fileCount + (blocks.size() - fileCount + 1) / 2;
      LOGGER.warn(
          "The disk does not keep up with the handoff log; dropping {} blocks that a peer may lack",
          endIndex - fileCount);
      removeBlocks(fileCount, endIndex);
    }
  }

  /** An unreachable peer may have crashed, and lost what was not on its disk. */
  private static Coverage getHeldCoverage(PeerMonitor peer) {
    return peer.isReachable() ? peer.getLastCoverage() : peer.getLastDurableCoverage();
  }

  private void writeBlock(HandoffBlock block) {
    writtenBlock = block;
    long blockMemoryBytes = block.getSizeBytes();
    context
        .getLoop()
        .haltOnFailure(
            block
                .writeFile()
                .handle(
                    (_, failure) -> {
                      writtenBlock = null;
                      if (blocks.size() > fileCount && blocks.get(fileCount).equals(block)) {
                        finishWrite(block, blockMemoryBytes, failure);
                      }
                      limitMemory();
                      return true;
                    }));
  }

  private void finishWrite(HandoffBlock block, long blockMemoryBytes, @Nullable Throwable failure) {
    if (failure == null) {
      memoryBytes -= blockMemoryBytes;
      fileBytes += block.getSizeBytes();
      fileCount++;
    } else {
      LOGGER.debug("Cannot write a handoff file: {}", Futures.unwrap(failure).toString());
      removeBlocks(fileCount + 1);
    }
  }

  private void checkDiskSpace() {
    nextSpaceCheckMs = Long.MAX_VALUE;
    var _ =
        context
            .getLoop()
            .offload(WorkerPool.DISK, context.environment().disk()::getUsableBytes)
            .whenComplete(
                (byteCount, failure) -> {
                  usableBytes = failure == null ? byteCount : 0;
                  nextSpaceCheckMs = context.getNowMs() + SPACE_CHECK_INTERVAL_MS;
                });
  }

  /** Removes half of a log that is too large. Small steps would each leave a gap in a reader. */
  private void limitSize() {
    if (fileBytes > usableBytes / 2) {
      removeBlocks((fileCount + 1) / 2);
      usableBytes = Long.MAX_VALUE;
    }
    if (fileBytes + memoryBytes > getMaxBytes()) {
      removeBlocks((blocks.size() + 1) / 2);
    }
  }

  private void removeBlocks(int blockCount) {
    removeBlocks(0, blockCount);
  }

  private void removeBlocks(int startIndex, int endIndex) {
    for (int index = startIndex; index < endIndex; index++) {
      HandoffBlock block = blocks.get(index);
      if (index < fileCount) {
        fileBytes -= block.getSizeBytes();
      } else {
        memoryBytes -= block.getSizeBytes();
      }
      coverage = coverage.difference(block.getCoverage());
      block.deleteFile();
    }
    fileCount -= Math.min(endIndex, fileCount) - Math.min(startIndex, fileCount);
    blocks.subList(startIndex, endIndex).clear();
  }
}
