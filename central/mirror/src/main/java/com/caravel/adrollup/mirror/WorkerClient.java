package com.caravel.adrollup.mirror;

import com.caravel.adrollup.mirror.WorkerProtocol.LoadRequest;
import com.caravel.adrollup.mirror.WorkerProtocol.PartsResponse;
import com.caravel.adrollup.mirror.WorkerProtocol.PollRequest;
import com.caravel.adrollup.mirror.WorkerProtocol.ReadPartsRequest;
import com.caravel.adrollup.mirror.WorkerProtocol.WorkerStatus;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A mirror's calls to one worker, and what it knows of that node. Event loop only. */
final class WorkerClient {
  private static final long POLL_TIMEOUT_MS = 750;

  /** Added to the timeout of the worker's own fetch, for its split. */
  private static final long LOAD_TIMEOUT_MARGIN_MS = 5_000;

  /** A worker is active for this long after its last load began. */
  private static final long ACTIVITY_TIMEOUT_MS = 10_000;

  private static final long MIN_BACKOFF_MS = 2_000;
  private static final long MAX_BACKOFF_MS = 120_000;

  /** Keeps the readers of one slow worker from overloading the mirror. */
  private static final int MAX_FORWARDED_COUNT = 8;

  private final NodeEnvironment environment;
  private final String nodeName;
  private final long sessionId;
  private final RateBudget budget = new RateBudget();
  private final List<ChunkLoader.Load> loads = new ArrayList<>();

  /** The answer to the last poll, or null if that has failed or is outdated. */
  private @Nullable WorkerStatus status;

  private boolean polling;
  private boolean unreachable;
  private long loadCount;
  private long activityEndMs = Long.MIN_VALUE;
  private long backoffMs;
  private long backoffEndMs = Long.MIN_VALUE;
  private int forwardedCount;

  WorkerClient(NodeEnvironment environment, String nodeName, long sessionId) {
    this.environment = environment;
    this.nodeName = nodeName;
    this.sessionId = sessionId;
  }

  String getNodeName() {
    return nodeName;
  }

  /** Returns whether the last poll has failed. */
  boolean isUnreachable() {
    return unreachable;
  }

  /** Returns whether the node has failed or is slow, rather than usable or not polled yet. */
  boolean isUnfit() {
    return unreachable || getNowMs() < backoffEndMs || (status != null && status.degraded());
  }

  boolean isUsable() {
    return status != null && !isUnfit();
  }

  boolean isActive() {
    return getNowMs() < activityEndMs || !loads.isEmpty();
  }

  CacheShare getShare() {
    return status == null ? CacheShare.NONE : status.share();
  }

  long getBytesPerSecond() {
    return status == null ? 1 : status.bytesPerSecond();
  }

  long getDebtMs() {
    return budget.getDebtMs(getNowMs());
  }

  long getOutstandingBytes() {
    return loads.stream().mapToLong(ChunkLoader.Load::estimatedBytes).sum();
  }

  /** Renews the session, unless a poll is outstanding. The worker frees chunks outside cached. */
  void pollStatus(String group, Coverage cached) {
    if (polling) {
      return;
    }
    polling = true;
    Coverage retained = cached.union(BatchRun.unionAll(loads.stream().map(ChunkLoader.Load::run)));
    var _ =
        environment
            .rpc()
            .call(
                nodeName,
                Lane.CONTROL,
                WorkerProtocol.POLL,
                Message.of(new PollRequest(group, sessionId, loadCount, retained)),
                MirrorSettings.scaleTimeoutMs(environment.topology(), POLL_TIMEOUT_MS))
            .whenComplete(
                (response, failure) -> {
                  polling = false;
                  unreachable = failure != null;
                  status = unreachable ? null : response.body();
                  budget.raiseDebt(getNowMs(), status == null ? 0 : status.debtMs());
                });
  }

  /** Lets the session end. */
  void stopPolling() {
    status = null;
    unreachable = false;
  }

  /** Avoids the node, for twice as long as the last time unless a load has succeeded since. */
  void startBackoff() {
    if (getNowMs() >= backoffEndMs) {
      backoffMs = Math.clamp(2 * backoffMs, MIN_BACKOFF_MS, MAX_BACKOFF_MS);
      backoffEndMs = getNowMs() + backoffMs;
    }
  }

  /** Works like {@link ChunkLoader#loadChunk}, on the worker. */
  CompletableFuture<ChunkLoader.Result> loadChunk(ChunkLoader.Load load, int partCount) {
    budget.addWork(getNowMs(), load.estimatedBytes(), getBytesPerSecond());
    activityEndMs = getNowMs() + ACTIVITY_TIMEOUT_MS;
    loads.add(load);
    return environment
        .rpc()
        .call(
            nodeName,
            Lane.CONTROL,
            WorkerProtocol.LOAD_CHUNK,
            Message.of(new LoadRequest(sessionId, ++loadCount, load)),
            load.timeoutMs() + LOAD_TIMEOUT_MARGIN_MS)
        .handle(
            (response, failure) -> {
              loads.remove(load);
              return failure == null
                  ? acceptSummary(response.body(), partCount)
                  : acceptSummary(
                      ChunkLoader.Result.createFailure(load, ChunkLoader.Outcome.FAILED, 0)
                          .summary(),
                      partCount);
            });
  }

  /** Reads parts on behalf of a replica. All of them count as absent if the worker fails. */
  CompletableFuture<Message<PartsResponse>> forwardRead(ReadPartsRequest request) {
    var failed = Message.of(new PartsResponse(List.of(), request.parts().batches()));
    if (unreachable) {
      return CompletableFuture.completedFuture(failed);
    } else if (forwardedCount >= MAX_FORWARDED_COUNT) {
      startBackoff();
      return CompletableFuture.completedFuture(
          Message.of(new PartsResponse(List.of(), Coverage.EMPTY)));
    }
    forwardedCount++;
    return environment
        .rpc()
        .call(
            nodeName,
            request.lane(),
            WorkerProtocol.READ_PARTS,
            Message.of(request),
            request.computeTimeoutMs(environment.topology()))
        .handle(
            (response, failure) -> {
              forwardedCount--;
              // If the worker answers, the replica may be at fault, and would fail with any other.
              if (failure == null) {
                return response;
              }
              startBackoff();
              return failed;
            });
  }

  private ChunkLoader.Result acceptSummary(ChunkLoader.Summary summary, int partCount) {
    if (summary.outcome() != ChunkLoader.Outcome.LOADED) {
      startBackoff();
      return new ChunkLoader.Result(summary, null);
    }
    if (getNowMs() > backoffEndMs + backoffMs) {
      backoffMs = 0;
    }
    return new ChunkLoader.Result(
        summary,
        new Chunk.Remote(summary.run(), summary.chunkBytes(), nodeName, sessionId, partCount));
  }

  private long getNowMs() {
    return environment.clock().getMonotonicMs();
  }
}
