package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.engine.gather.MergeProgress;
import com.caravel.adrollup.engine.result.GroupHash;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.ScanStats;
import com.caravel.adrollup.serving.exchange.Chunk;
import com.caravel.adrollup.serving.exchange.SourceOutput;
import com.caravel.adrollup.transport.Futures;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Runs an exchange in passes, each of one range of group hashes. In a pass the producers store
 * their groups as chunks, and then the consumers fetch and finish them. A range that is too large
 * for a producer is split. Confined to the event loop.
 */
final class ExchangePasses {
  private static final int TYPICAL_ROW_BYTES = 64;

  /** One range of hashes, after {@code index} other passes have started. */
  record Pass(GroupSelection range, int index) {
    /** About what a full pass takes on each of its nodes. */
    private static final long COST_MS = 250;

    long estimatePriorCostMs() {
      return COST_MS * index;
    }
  }

  /** Starts the producers of {@code pass}. */
  interface Producers {
    List<CompletableFuture<SourceOutput>> storeGroups(Pass pass);
  }

  /** Starts the consumers of {@code pass}, whose groups are in {@code chunks}. */
  interface Consumers {
    List<CompletableFuture<SourceOutput>> finishGroups(Pass pass, List<Chunk> chunks);
  }

  private final ReportRoute route;
  private final Producers producers;
  private final Consumers consumers;
  private final Function<List<PartialResult>, PartialResult> combiner;
  private final Deque<GroupSelection> pendingRanges = new ArrayDeque<>();

  private final CompletableFuture<Boolean> completion = new CompletableFuture<>();

  /** Of the completed passes, combined as far as their timing has allowed. */
  private final List<PartialResult> results = new ArrayList<>();

  private ScanStats producerStats = ScanStats.NONE;
  private double bytesPerHash;
  private int startedCount;
  private int runningCount;

  /** {@code combiner} joins results of consumers and its own, and adds up their statistics. */
  ExchangePasses(
      ReportRoute route,
      Producers producers,
      Consumers consumers,
      Function<List<PartialResult>, PartialResult> combiner) {
    this.route = route;
    this.producers = producers;
    this.consumers = consumers;
    this.combiner = combiner;
  }

  /** Returns the combined results of {@code ranges}, which are ascending and cover all hashes. */
  CompletableFuture<PartialResult> runPasses(List<GroupSelection> ranges, int maxConcurrency) {
    pendingRanges.addAll(ranges);
    startPasses(maxConcurrency);
    return completion
        .thenCompose(
            _ ->
                results.size() == 1
                    ? CompletableFuture.completedFuture(results.getFirst())
                    : combineResults(results))
        .thenApply(rows -> rows.withStats(rows.getStats().plus(producerStats)));
  }

  private void startPasses(int maxConcurrency) {
    if (runningCount == 0 && pendingRanges.isEmpty()) {
      completion.complete(true);
    }
    while (!completion.isDone() && runningCount < maxConcurrency && !pendingRanges.isEmpty()) {
      Pass pass = new Pass(pendingRanges.remove(), startedCount++);
      runningCount++;
      var _ =
          Futures.invokeSafely(() -> runPass(pass))
              .whenComplete(
                  (_, failure) -> {
                    runningCount--;
                    if (failure == null) {
                      startPasses(maxConcurrency);
                    } else {
                      completion.completeExceptionally(failure);
                    }
                  });
    }
  }

  /** Each output is released once its pass has ended, also if it arrives after a failure. */
  private CompletableFuture<?> runPass(Pass pass) {
    reportProgress(pass.range());
    List<CompletableFuture<SourceOutput>> outputs = producers.storeGroups(pass);
    return Futures.collectAll(outputs)
        .thenCompose(stored -> finishPass(pass, stored))
        .whenComplete(
            (_, _) -> {
              for (CompletableFuture<SourceOutput> output : outputs) {
                var _ =
                    output.thenAccept(
                        stored -> route.context().chunks().releaseChunks(stored.chunks()));
              }
            });
  }

  private CompletableFuture<?> finishPass(Pass pass, List<SourceOutput> outputs) {
    GroupSelection range = pass.range();
    List<PartialResult> summaries = outputs.stream().map(SourceOutput::groups).toList();
    producerStats = producerStats.plus(ScanStats.sumStats(summaries));
    long omittedCount =
        summaries.stream().mapToLong(PartialResult::getOmittedGroupCount).max().orElse(0);
    if (omittedCount > 0) {
      range.splitRange(omittedCount).reversed().forEach(pendingRanges::addFirst);
      return CompletableFuture.completedFuture(true);
    }
    List<Chunk> chunks = outputs.stream().flatMap(output -> output.chunks().stream()).toList();
    bytesPerHash =
        (double) chunks.stream().mapToLong(Chunk::byteCount).sum()
            / (range.hashEnd() - range.hashStart());
    return Futures.collectAll(consumers.finishGroups(pass, chunks))
        .thenCompose(
            finished -> {
              List<PartialResult> parts = new ArrayList<>(results);
              results.clear();
              finished.forEach(output -> parts.add(output.groups()));
              return combineResults(parts);
            })
        .thenAccept(results::add);
  }

  private CompletableFuture<PartialResult> combineResults(List<PartialResult> parts) {
    return route.runTask(
        parts.size() == 1 ? 0 : parts.stream().mapToLong(PartialResult::getRowCount).sum(),
        () -> combiner.apply(parts));
  }

  private void reportProgress(GroupSelection range) {
    if (range.restrictsHashes()) {
      double remainingBytes = bytesPerHash * (GroupHash.LIMIT - range.hashStart());
      route
          .session()
          .reportProgress(
              new MergeProgress(
                  (double) range.hashStart() / GroupHash.LIMIT,
                  (long) remainingBytes / TYPICAL_ROW_BYTES));
    }
  }
}
