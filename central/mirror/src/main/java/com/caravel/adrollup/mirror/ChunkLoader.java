package com.caravel.adrollup.mirror;

import com.caravel.adrollup.log.LogClient;
import com.caravel.adrollup.log.LogProtocol;
import com.caravel.adrollup.log.LogRecord;
import com.caravel.adrollup.model.coverage.OffsetRange;
import com.caravel.adrollup.model.error.UnsupportedFormatException;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Fetches batches from a site node and splits them, for any mirror. Event loop only. */
final class ChunkLoader {
  private static final Logger LOGGER = LoggerFactory.getLogger(ChunkLoader.class);

  /** Asks sourceName for the batches of run, or the first of them that fit in maxBytes. */
  record Load(
      String sourceName,
      Lane lane,
      BatchRun run,
      long estimatedBytes,
      int maxBytes,
      long timeoutMs) {}

  enum Outcome {
    LOADED,
    FAILED,
    TIMED_OUT,
    /** A batch has the format of a later release. */
    UNSUPPORTED
  }

  /**
   * Describes a finished load. Only outcome and fetchMs have a meaning unless it has a chunk.
   *
   * @param fetchMs its duration without the split
   * @param recentOffset as {@link RecentBatches#findRecentOffset}
   */
  record Summary(
      Outcome outcome,
      long fetchMs,
      BatchRun run,
      long fetchedBytes,
      long chunkBytes,
      long recentOffset) {}

  /** A finished load, with its chunk if the outcome is {@link Outcome#LOADED}. */
  record Result(Summary summary, @Nullable Chunk chunk) {
    static Result createFailure(Load load, Outcome outcome, long fetchMs) {
      return new Result(new Summary(outcome, fetchMs, load.run(), 0, 0, 0), null);
    }
  }

  private final NodeEnvironment environment;
  private final LogClient client;
  private final RateBudget budget = new RateBudget();

  ChunkLoader(NodeEnvironment environment, LogClient client) {
    this.environment = environment;
    this.client = client;
  }

  /** Returns the {@link RateBudget#getDebtMs} of all loads on this node. */
  long getDebtMs() {
    return budget.getDebtMs(getNowMs());
  }

  /** Returns the rate of loads that this node takes before others help. */
  long getBytesPerSecond() {
    double bytesPerSecond =
        (double) environment.settings().get(MirrorSettings.RATE_PER_CORE)
            * environment.loop().getParallelism(WorkerPool.FOLD);
    return Math.max(1, (long) bytesPerSecond);
  }

  /** Runs receiptListener between the fetch and the split. The result fails only after a bug. */
  CompletableFuture<Result> loadChunk(Load load, Routing routing, Runnable receiptListener) {
    long startMs = getNowMs();
    budget.addWork(startMs, load.estimatedBytes(), getBytesPerSecond());
    OffsetRange range = load.run().range();
    // A site node serves requests that may wait before those that may not.
    var request =
        new LogProtocol.FetchRequest(
            load.run().stream(),
            range.start(),
            range.end(),
            load.maxBytes(),
            load.lane() == Lane.SITE_FRESH ? 1 : 0);
    CompletableFuture<List<LogRecord>> fetched =
        client.fetchRecords(load.sourceName(), load.lane(), request, load.timeoutMs());
    return fetched
        .handle((records, failure) -> classifyFetch(load, records, failure))
        .thenCompose(
            outcome -> {
              receiptListener.run();
              long fetchMs = getNowMs() - startMs;
              return outcome == Outcome.LOADED
                  ? splitRecords(load, fetched.join(), routing, fetchMs)
                  : CompletableFuture.completedFuture(Result.createFailure(load, outcome, fetchMs));
            });
  }

  private static Outcome classifyFetch(
      Load load, List<LogRecord> records, @Nullable Throwable failure) {
    if (failure == null) {
      return records.isEmpty() ? Outcome.FAILED : Outcome.LOADED;
    }
    Throwable cause = Futures.unwrap(failure);
    LOGGER
        .atLevel(cause instanceof UnsupportedFormatException ? Level.ERROR : Level.DEBUG)
        .log(
            "Fetching {} from node={} failed: {}", load.run(), load.sourceName(), cause.toString());
    return cause instanceof TimeoutException ? Outcome.TIMED_OUT : Outcome.FAILED;
  }

  private CompletableFuture<Result> splitRecords(
      Load load, List<LogRecord> records, Routing routing, long fetchMs) {
    long byteCount = records.stream().mapToLong(LogRecord::getSizeBytes).sum();
    long recentOffset =
        RecentBatches.findRecentOffset(records, environment.clock().getWallTimeMs());
    Supplier<Chunk> splitter = () -> Chunk.create(load.run().stream(), records, routing);
    CompletableFuture<Chunk> split =
        routing.getPartCount() == 1
            ? CompletableFuture.completedFuture(splitter.get())
            : environment
                .loop()
                .offloadMeasured(WorkerPool.FOLD, byteCount, _ -> {}, splitter::get);
    return split
        .thenApply(
            chunk ->
                new Result(
                    new Summary(
                        Outcome.LOADED,
                        fetchMs,
                        chunk.run(),
                        byteCount,
                        chunk.sizeBytes(),
                        recentOffset),
                    chunk))
        .exceptionallyCompose(
            failure -> {
              if (!(Futures.unwrap(failure) instanceof UnsupportedFormatException unsupported)) {
                return CompletableFuture.failedFuture(failure);
              }
              LOGGER.error("Cannot split {}: {}", load.run(), unsupported.getMessage());
              return CompletableFuture.completedFuture(
                  Result.createFailure(load, Outcome.UNSUPPORTED, fetchMs));
            });
  }

  private long getNowMs() {
    return environment.clock().getMonotonicMs();
  }
}
