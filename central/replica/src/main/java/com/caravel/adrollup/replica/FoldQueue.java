package com.caravel.adrollup.replica;

import com.caravel.adrollup.mirror.BatchFrame;
import com.caravel.adrollup.mirror.BatchRun;
import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.CorruptBatchException;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.OffsetRange;
import com.caravel.adrollup.model.error.UnsupportedFormatException;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.store.DamagedDay;
import com.caravel.adrollup.store.archive.Archive;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.WorkerPool;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Decodes received batches in parallel and folds them. Each lane has its own queue and its own
 * budget of bytes, so a backlog neither delays fresh batches nor starves. Event loop only.
 */
final class FoldQueue {
  private static final Logger LOGGER = LoggerFactory.getLogger(FoldQueue.class);
  private static final int MIN_REQUESTS_PER_QUEUE = 4;

  /** Enough for two of the store's largest fold steps. */
  private static final long MAX_ACTIVE_BYTES = 96 << 20;

  private static final int TASK_ROWS = 8_192;
  private static final int TASKS_PER_LANE = 4;
  private static final long BATCH_OVERHEAD_BYTES = 1_024;
  private static final double MIN_BACKLOG_SHARE = 0.25;
  private static final long RETRY_DELAY_MS = 2_000;

  /** Consecutive batches that one worker decodes and one fold adds. */
  private record Task(FrameRun content, long activeBytes) {
    BatchRun run() {
      return content.run();
    }

    boolean hasSeveralBatches() {
      return run().range().size() > 1;
    }
  }

  /** What has become of a task, unless it has failed. */
  private enum Disposition {
    FOLDED,
    NEEDS_ARCHIVE,
    NEEDS_REPAIR
  }

  private static final class LaneQueue {
    final long maxActiveBytes;
    final Deque<Task> tasks = new ArrayDeque<>();
    final Deque<Runnable> waiters = new ArrayDeque<>();
    long queuedBytes;
    long activeBytes;

    LaneQueue(long maxActiveBytes) {
      this.maxActiveBytes = maxActiveBytes;
    }
  }

  private final ReplicaContext context;
  private final WatermarkTracker watermarks;
  private final HandoffLog handoffLog;
  private final int maxQueuedBytes;
  private final LaneQueue freshQueue;
  private final LaneQueue backlogQueue;
  private final Map<String, Long> backlogSizesByGroup = new HashMap<>();
  private final DecodingSpeed decodingSpeed = new DecodingSpeed();
  private final BacklogLimiter backlogLimiter;
  private Coverage queued = Coverage.EMPTY;
  private Coverage deferred = Coverage.EMPTY;
  private Set<Long> damagedDays = Set.of();
  private Coverage undecodable = Coverage.EMPTY;
  private Coverage unsupported = Coverage.EMPTY;

  /**
   * Creates queues within budgetBytes. Each lane gets an eighth for its queue, and as much for its
   * outstanding requests. The other half is for running tasks.
   */
  FoldQueue(
      ReplicaContext context,
      WatermarkTracker watermarks,
      HandoffLog handoffLog,
      long budgetBytes) {
    this.handoffLog = handoffLog;
    this.context = context;
    this.watermarks = watermarks;
    maxQueuedBytes = Math.clamp(budgetBytes / 8, 1, 64 << 20);
    freshQueue = new LaneQueue(Math.min(budgetBytes / 3, MAX_ACTIVE_BYTES));
    backlogQueue = new LaneQueue(freshQueue.maxActiveBytes / 2);
    backlogLimiter = new BacklogLimiter(context, () -> startTasks(backlogQueue));
  }

  /** Returns the payload size that one request on lane may ask for; 0 if its queue is full. */
  int getRequestBytes(Lane lane) {
    int groupCount = context.environment().topology().groups().size();
    return getQueue(lane).queuedBytes < maxQueuedBytes
        ? maxQueuedBytes / Math.max(MIN_REQUESTS_PER_QUEUE, groupCount)
        : 0;
  }

  /** Returns the size of the one request that reads the backlog of all groups from a peer. */
  int getHandoffRequestBytes() {
    return maxQueuedBytes / MIN_REQUESTS_PER_QUEUE;
  }

  /** Thread-safe. */
  BacklogLimiter getBacklogLimiter() {
    return backlogLimiter;
  }

  DecodingSpeed getDecodingSpeed() {
    return decodingSpeed;
  }

  /** Records that batchCount batches of groupName are still to be requested. */
  void setBacklogSize(String groupName, long batchCount) {
    backlogSizesByGroup.compute(groupName, (_, _) -> batchCount == 0 ? null : batchCount);
  }

  /**
   * Returns {@link #getRequestBytes} of the backlog lane, in proportion to the backlog of
   * groupName. With equal shares, the largest site's mirror would do all of the work at the end of
   * a replay, and each memtable would hold a different hour of each site.
   */
  int getBacklogRequestBytes(String groupName) {
    double share =
        (double) backlogSizesByGroup.getOrDefault(groupName, 0L)
            / backlogSizesByGroup.values().stream().reduce(1L, Math::max);
    return (int) (getRequestBytes(Lane.BACKLOG) * Math.max(MIN_BACKLOG_SHARE, share));
  }

  /** Runs callback once, when the full queue of lane has room again. */
  void awaitCapacity(Lane lane, Runnable callback) {
    getQueue(lane).waiters.add(callback);
  }

  /** Returns the batches that need not be requested: folded, queued, deferred or declared lost. */
  Coverage getReceived() {
    return context.getFoldedOrLostCoverage().union(queued).union(deferred);
  }

  /**
   * Returns the batches that have rows in a damaged day. They are requested again after a repair.
   */
  Coverage getDeferred() {
    return deferred;
  }

  /**
   * Lets the deferred batches be requested again, if a day has been repaired since the last call.
   */
  void resumeDeferred() {
    Set<Long> days =
        context.store().listDamagedDays().stream()
            .map(DamagedDay::dayStartMs)
            .collect(Collectors.toSet());
    if (days.isEmpty() || !days.containsAll(damagedDays)) {
      deferred = Coverage.EMPTY;
    }
    damagedDays = days;
  }

  /** Returns the batches that are still missing because they could not be decoded. */
  Coverage getUndecodable() {
    return undecodable.isEmpty()
        ? undecodable
        : undecodable.difference(context.getFoldedOrLostCoverage());
  }

  /** Returns the batches that are still missing because a later release wrote them. */
  Coverage getUnsupported() {
    return unsupported.isEmpty()
        ? unsupported
        : unsupported.difference(context.getFoldedOrLostCoverage());
  }

  /** Queues those batches of a mirror's or peer's response that are new. */
  void addBatches(Lane lane, List<BatchRun> runs, ByteBuffer payload) {
    for (BatchRun run : runs) {
      FrameRun received = new FrameRun(run, BatchFrame.readFrames(payload, run.range().size()));
      Coverage added = run.toCoverage().difference(getReceived());
      queued = queued.union(added);
      List<OffsetRange> ranges = added.getRanges(run.stream());
      FrameRun source = ranges.size() > 1 ? received.alignFrames(added) : received;
      for (OffsetRange range : ranges) {
        FrameRun selected = source.selectRange(range);
        handoffLog.addBatches(selected.run(), selected.frames());
        addTasks(getQueue(lane), selected, TASK_ROWS);
      }
    }
    startTasks(getQueue(lane));
  }

  private static void addSingleBatchTasks(LaneQueue queue, Task task) {
    addTasks(queue, task.content().splitFrames(), 1);
  }

  private static void addTasks(LaneQueue queue, FrameRun content, int taskRows) {
    List<BatchFrame> frames = content.frames();
    int startIndex = 0;
    long startOffset = content.run().range().start();
    long endOffset = startOffset;
    long rowCount = 0;
    long activeBytes = 0;
    for (int endIndex = 1; endIndex <= frames.size(); endIndex++) {
      BatchFrame frame = frames.get(endIndex - 1);
      endOffset += frame.getBatchCount();
      rowCount += countRows(frame);
      activeBytes += estimateActiveBytes(frame);
      if (rowCount >= taskRows
          || activeBytes >= queue.maxActiveBytes / TASKS_PER_LANE
          || endIndex == frames.size()) {
        BatchRun run = new BatchRun(content.run().stream(), startOffset, endOffset);
        Task task = new Task(new FrameRun(run, frames.subList(startIndex, endIndex)), activeBytes);
        queue.tasks.add(task);
        queue.queuedBytes += task.content().getSizeBytes();
        startIndex = endIndex;
        startOffset = endOffset;
        rowCount = 0;
        activeBytes = 0;
      }
    }
  }

  /** Returns the heap that a frame takes from its decoding until the end of its fold. */
  private static long estimateActiveBytes(BatchFrame frame) {
    long encodedBytes = BATCH_OVERHEAD_BYTES + frame.getSizeBytes();
    try {
      return encodedBytes
          + (frame.hasRows() ? BatchCodec.estimateDecodedBytes(frame.getRows()) : 0);
    } catch (CorruptBatchException e) {
      return encodedBytes;
    }
  }

  private static long countRows(Task task) {
    return task.content().frames().stream().mapToLong(FoldQueue::countRows).sum();
  }

  /** Returns at least 1, so that empty and undecodable batches can be tasks of their own. */
  private static int countRows(BatchFrame frame) {
    try {
      return frame.hasRows() ? Math.max(1, BatchCodec.readRowCount(frame.getRows())) : 1;
    } catch (CorruptBatchException e) {
      return 1;
    }
  }

  private void startTasks(LaneQueue queue) {
    while (!queue.tasks.isEmpty()
        && queue.activeBytes < queue.maxActiveBytes
        && (queue == freshQueue || backlogLimiter.admitRows(countRows(queue.tasks.element())))) {
      Task task = queue.tasks.remove();
      queue.queuedBytes -= task.content().getSizeBytes();
      queue.activeBytes += task.activeBytes();
      context
          .getLoop()
          .haltOnFailure(
              waitForStore(queue)
                  .thenCompose(_ -> decodeBatches(task))
                  .thenCompose(batches -> foldUnlessSlow(queue, task, batches))
                  .handle(
                      (disposition, failure) -> {
                        if (disposition == Disposition.NEEDS_ARCHIVE) {
                          moveToBacklog(task);
                        } else if (disposition == Disposition.NEEDS_REPAIR) {
                          deferTask(queue, task);
                        } else {
                          finishTask(queue, task, failure);
                        }
                        return true;
                      }));
    }
    if (queue.queuedBytes < maxQueuedBytes) {
      List<Runnable> waiters = List.copyOf(queue.waiters);
      queue.waiters.clear();
      waiters.forEach(Runnable::run);
    }
  }

  /** The backlog yields to compaction before fresh batches have to. */
  private CompletableFuture<Boolean> waitForStore(LaneQueue queue) {
    return queue == backlogQueue
        ? context.store().waitForCapacity()
        : CompletableFuture.completedFuture(true);
  }

  private CompletableFuture<List<EventBatch>> decodeBatches(Task task) {
    if (!task.content().hasRows()) {
      return CompletableFuture.completedFuture(List.of());
    }
    Topology topology = context.environment().topology();
    long byteCount = task.content().getSizeBytes();
    return context
        .getLoop()
        .offloadMeasured(
            WorkerPool.FOLD,
            byteCount,
            nanos -> decodingSpeed.recordTask(byteCount, nanos),
            () -> {
              List<EventBatch> batches = task.content().decodeRows(topology);
              if (hasPurgedAdvertiser(batches, topology.settings())) {
                context.getLoop().execute(() -> handoffLog.removeBatches(task.run().toCoverage()));
              }
              return batches;
            });
  }

  private static boolean hasPurgedAdvertiser(List<EventBatch> batches, Settings settings) {
    Set<Long> purged = settings.get(RetentionSettings.PURGED_ADVERTISERS);
    return !purged.isEmpty()
        && batches.stream()
            .anyMatch(batch -> Arrays.stream(batch.getAdvertisers()).anyMatch(purged::contains));
  }

  /**
   * Does not fold if a day must be repaired first, or the fresh lane would wait for the archive.
   */
  private CompletableFuture<Disposition> foldUnlessSlow(
      LaneQueue queue, Task task, List<EventBatch> batches) {
    if (context.store().needsRepair(batches)) {
      return CompletableFuture.completedFuture(Disposition.NEEDS_REPAIR);
    }
    return queue == freshQueue && context.store().needsArchive(batches)
        ? CompletableFuture.completedFuture(Disposition.NEEDS_ARCHIVE)
        : context
            .store()
            .fold(batches, task.run().toCoverage(), Map.of())
            .thenApply(_ -> Disposition.FOLDED);
  }

  /** Defers only single batches, so that their neighbors are folded. */
  private void deferTask(LaneQueue queue, Task task) {
    queue.activeBytes -= task.activeBytes();
    if (task.hasSeveralBatches()) {
      addSingleBatchTasks(queue, task);
    } else {
      queued = queued.difference(task.run().toCoverage());
      deferred = deferred.union(task.run().toCoverage());
    }
    startTasks(queue);
  }

  /** Moves only single batches, so that their neighbors stay in the fresh lane. */
  private void moveToBacklog(Task task) {
    freshQueue.activeBytes -= task.activeBytes();
    if (task.hasSeveralBatches()) {
      addSingleBatchTasks(freshQueue, task);
    } else if (backlogQueue.queuedBytes < maxQueuedBytes) {
      addSingleBatchTasks(backlogQueue, task);
    } else {
      // The backlog lane requests the batch again once it has room.
      queued = queued.difference(task.run().toCoverage());
    }
    startTasks(freshQueue);
    startTasks(backlogQueue);
  }

  private void finishTask(LaneQueue queue, Task task, @Nullable Throwable failure) {
    queue.activeBytes -= task.activeBytes();
    Coverage coverage = task.run().toCoverage();
    boolean corruptBatch =
        failure != null && Futures.unwrap(failure) instanceof CorruptBatchException;
    // A batch of a later release is intact, so it is never reported as undecodable.
    boolean unsupportedBatch =
        failure != null && Futures.unwrap(failure) instanceof UnsupportedFormatException;
    if (failure == null) {
      queued = queued.difference(coverage);
      watermarks.advanceWatermark(task.run().stream().group());
    } else if ((corruptBatch || unsupportedBatch) && task.hasSeveralBatches()) {
      addSingleBatchTasks(queue, task);
    } else {
      // The batches stay outside the coverage, so they hold the watermark and are requested again.
      // The archive logs its own failures, once for all batches.
      LOGGER
          .atLevel(Archive.isArchiveFailure(failure) ? Level.DEBUG : Level.WARN)
          .log("Folding {} failed: {}", coverage, Futures.unwrap(failure).toString());
      undecodable = corruptBatch ? undecodable.union(coverage) : undecodable;
      unsupported = unsupportedBatch ? unsupported.union(coverage) : unsupported;
      context.getLoop().schedule(RETRY_DELAY_MS, () -> queued = queued.difference(coverage));
    }
    startTasks(queue);
  }

  private LaneQueue getQueue(Lane lane) {
    return lane == Lane.FRESH ? freshQueue : backlogQueue;
  }
}
