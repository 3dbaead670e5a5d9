package com.caravel.adrollup.mirror;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides which node loads each chunk of one mirror (journal/mirror-workers.md). The mirror's own
 * node does so within its {@link RateBudget}. Beyond that, as few other nodes as stay within theirs
 * take <em>turns</em> of many chunks each. A replica needs one message for a turn, so its messages
 * follow the rate of events and not the number of workers. Event loop only.
 */
final class WorkerSelector {
  /** A turn has the bytes of this much of its node's budget. */
  private static final long MIN_TURN_MS = 500;

  /** A turn may be this long to give each shard {@link #TURN_BYTES_PER_PART}. */
  private static final long MAX_TURN_MS = 1_000;

  private static final long TURN_BYTES_PER_PART = 128 << 10;
  private static final int MAX_WORKER_COUNT = 256;
  private static final int MIN_SPARE_COUNT = 4;

  /**
   * Spare workers are polled for this long after the mirror was near its budget, or filled a
   * window.
   */
  private static final long STANDBY_MS = 10_000;

  /**
   * The sizes of the mirror's caches. The spare workers count toward what is in flight, because a
   * window that the active ones allow may never reach the rate that makes another active.
   *
   * @param retainedBytes the part of freshBytes that chunks may take once they have been read
   */
  record Capacity(long freshBytes, long retainedBytes, long backlogBytes) {}

  private final NodeEnvironment environment;
  private final ChunkLoader loader;
  private final ChunkIndex index;
  private final String groupName;
  private final long sessionId;
  private final int partCount;

  /** In the order of preference. Empty until the mirror first needs help. */
  private Map<String, WorkerClient> workersByName = Map.of();

  private long topologyVersion;
  private long ownLimitBytes;
  private long standbyEndMs = Long.MIN_VALUE;
  private int activeCount;
  private @Nullable WorkerClient current;
  private long remainingTurnBytes;

  WorkerSelector(
      NodeEnvironment environment,
      ChunkLoader loader,
      ChunkIndex index,
      String groupName,
      long sessionId,
      int partCount) {
    this.environment = environment;
    this.loader = loader;
    this.index = index;
    this.groupName = groupName;
    this.sessionId = sessionId;
    this.partCount = partCount;
  }

  /** Returns the number of usable workers that have recently loaded a chunk. */
  int getActiveCount() {
    return activeCount;
  }

  @Nullable WorkerClient findWorker(String nodeName) {
    return workersByName.get(nodeName);
  }

  /** Keeps further workers ready for a while, which also enlarges the windows. */
  void requestSpares() {
    standbyEndMs = getNowMs() + STANDBY_MS;
  }

  /** Returns the worker that should load byteCount bytes, or null for the mirror's own node. */
  @Nullable WorkerClient selectWorker(long byteCount) {
    long ownDebtMs = loader.getDebtMs();
    if (ownDebtMs >= MIN_TURN_MS / 2) {
      requestSpares();
    }
    if (ownDebtMs < MIN_TURN_MS && index.getLocalBytes() <= ownLimitBytes) {
      return null;
    }
    if (current == null || remainingTurnBytes <= 0 || !hasRoom(current)) {
      current = selectNextWorker();
      remainingTurnBytes = current == null ? 0 : computeTurnBytes(current);
    }
    remainingTurnBytes -= byteCount;
    return current;
  }

  /** Polls the workers, once per poll interval. */
  Capacity runMaintenance(CacheShare ownShare, boolean hasBacklog) {
    ownLimitBytes = hasBacklog ? ownShare.getTotalBytes() : ownShare.freshBytes();
    boolean needsSpares =
        getNowMs() < standbyEndMs && MirrorSettings.allowsWorkers(environment.topology());
    if (needsSpares || !workersByName.isEmpty()) {
      updateWorkers();
    }
    int spareCount = needsSpares ? Math.max(MIN_SPARE_COUNT, activeCount) : 0;
    activeCount = 0;
    CacheShare active = ownShare;
    CacheShare spare = CacheShare.NONE;
    for (WorkerClient worker : workersByName.values()) {
      Coverage cached = index.getRemoteCoverage(worker.getNodeName());
      if (spareCount <= 0 && cached.isEmpty() && !worker.isActive()) {
        worker.stopPolling();
        continue;
      }
      worker.pollStatus(groupName, cached);
      if (worker.isActive() && worker.isUsable()) {
        activeCount++;
        active = active.plus(worker.getShare());
      } else if (!worker.isUnfit()) {
        spareCount--;
        spare = spare.plus(worker.getShare());
      }
    }
    // The chunks are not spread evenly, so they fill half of the shares.
    return new Capacity(
        Math.max(ownShare.freshBytes(), active.plus(spare).freshBytes() / 2),
        Math.max(ownShare.freshBytes(), active.freshBytes() / 2),
        Math.max(ownShare.backlogBytes(), active.backlogBytes() / 2 + spare.backlogBytes() / 4));
  }

  /** Returns the first worker that has nearly paid for its last turn, or else the least loaded. */
  private @Nullable WorkerClient selectNextWorker() {
    return workersByName.values().stream()
        .filter(this::hasRoom)
        .min(Comparator.comparingLong(worker -> Math.max(MIN_TURN_MS / 2, worker.getDebtMs())))
        .orElse(null);
  }

  private boolean hasRoom(WorkerClient worker) {
    // Splitting enlarges the outstanding batches.
    return worker.isUsable()
        && index.getRemoteBytes(worker.getNodeName()) + 2 * worker.getOutstandingBytes()
            < worker.getShare().getTotalBytes();
  }

  private long computeTurnBytes(WorkerClient worker) {
    long bytesPerMs = worker.getBytesPerSecond() / 1_000;
    return Math.clamp(
        TURN_BYTES_PER_PART * partCount, bytesPerMs * MIN_TURN_MS, bytesPerMs * MAX_TURN_MS);
  }

  private void updateWorkers() {
    Topology topology = environment.topology();
    if (topology.version() == topologyVersion) {
      return;
    }
    topologyVersion = topology.version();
    Map<String, WorkerClient> updated = new LinkedHashMap<>();
    if (MirrorSettings.allowsWorkers(topology)) {
      for (String name : MirrorAssignment.rankWorkers(topology, groupName, MAX_WORKER_COUNT)) {
        updated.put(
            name,
            Objects.requireNonNullElseGet(
                findWorker(name), () -> new WorkerClient(environment, name, sessionId)));
      }
    }
    updated.remove(environment.nodeName());
    workersByName = updated;
    current = null;
  }

  private long getNowMs() {
    return environment.clock().getMonotonicMs();
  }
}
