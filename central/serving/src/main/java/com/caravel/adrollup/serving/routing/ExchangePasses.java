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
 * Runs an exchange in passes, each of some consecutive ranges of group hashes. In a pass the
 * producers store their groups as chunks, a range at a time, and then the consumers fetch and
 * finish them. A range that is too large for a producer is split. Confined to the event loop.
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

  /** A range whose groups are in {@code chunks}. */
  record StoredRange(GroupSelection range, List<Chunk> chunks) {}

  /** Starts the producers of {@code pass}. */
  interface Producers {
    List<CompletableFuture<SourceOutput>> storeGroups(Pass pass);
  }

  /** Starts the consumers of consecutive {@code ranges}, after {@code passIndex} other passes. */
  interface Consumers {
    List<CompletableFuture<SourceOutput>> finishGroups(int passIndex, List<StoredRange> ranges);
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
  private int maxConcurrency = 1;
  private int maxPassRangeCount = 1;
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

  /** Returns the combined results of {@code ranges}, each of which is a pass. */
  CompletableFuture<PartialResult> runConcurrently(List<GroupSelection> ranges, int passCount) {
    maxConcurrency = passCount;
    return runPasses(ranges);
  }

  /** Returns the result of {@code range}, in passes of up to {@code rangeCount} of its parts. */
  CompletableFuture<PartialResult> runInOrder(GroupSelection range, int rangeCount) {
    maxPassRangeCount = rangeCount;
    return runPasses(List.of(range));
  }

  private CompletableFuture<PartialResult> runPasses(List<GroupSelection> ranges) {
    pendingRanges.addAll(ranges);
    startPasses();
    return completion
        .thenCompose(
            _ ->
                results.size() == 1
                    ? CompletableFuture.completedFuture(results.getFirst())
                    : combineResults(results))
        .thenApply(rows -> rows.withStats(rows.getStats().plus(producerStats)));
  }

  private void startPasses() {
    if (runningCount == 0 && pendingRanges.isEmpty()) {
      completion.complete(true);
    }
    while (!completion.isDone() && runningCount < maxConcurrency && !pendingRanges.isEmpty()) {
      int passIndex = startedCount++;
      runningCount++;
      var _ =
          Futures.invokeSafely(() -> runPass(passIndex))
              .whenComplete(
                  (_, failure) -> {
                    runningCount--;
                    if (failure == null) {
                      startPasses();
                    } else {
                      completion.completeExceptionally(failure);
                    }
                  });
    }
  }

  /** Each output is released once its pass has ended, also if it arrives after a failure. */
  private CompletableFuture<?> runPass(int passIndex) {
    List<CompletableFuture<SourceOutput>> outputs = new ArrayList<>();
    List<StoredRange> ranges = new ArrayList<>();
    return storeRanges(passIndex, ranges, outputs)
        .thenCompose(_ -> finishRanges(passIndex, ranges))
        .whenComplete(
            (_, _) -> {
              for (CompletableFuture<SourceOutput> output : outputs) {
                var _ =
                    output.thenAccept(
                        stored -> route.context().chunks().releaseChunks(stored.chunks()));
              }
            });
  }

  /** Adds pending ranges to {@code ranges}, and their producers to {@code outputs}. */
  private CompletableFuture<Boolean> storeRanges(
      int passIndex, List<StoredRange> ranges, List<CompletableFuture<SourceOutput>> outputs) {
    GroupSelection range = pendingRanges.remove();
    reportProgress(range);
    List<CompletableFuture<SourceOutput>> started =
        producers.storeGroups(new Pass(range, passIndex));
    outputs.addAll(started);
    return Futures.collectAll(started)
        .thenCompose(
            stored -> {
              boolean fits = addRange(range, stored, ranges);
              // After a split of its first range, a pass leaves the parts to new passes.
              return (!fits && ranges.isEmpty())
                      || pendingRanges.isEmpty()
                      || ranges.size() == maxPassRangeCount
                  ? CompletableFuture.completedFuture(true)
                  : storeRanges(passIndex, ranges, outputs);
            });
  }

  /** Adds {@code range} to {@code ranges}, or splits it and returns false. */
  private boolean addRange(
      GroupSelection range, List<SourceOutput> outputs, List<StoredRange> ranges) {
    List<PartialResult> summaries = outputs.stream().map(SourceOutput::groups).toList();
    producerStats = producerStats.plus(ScanStats.sumStats(summaries));
    long omittedCount =
        summaries.stream().mapToLong(PartialResult::getOmittedGroupCount).max().orElse(0);
    if (omittedCount > 0) {
      range.splitRange(omittedCount).reversed().forEach(pendingRanges::addFirst);
      return false;
    }
    List<Chunk> chunks = outputs.stream().flatMap(output -> output.chunks().stream()).toList();
    bytesPerHash =
        (double) chunks.stream().mapToLong(Chunk::byteCount).sum()
            / (range.hashEnd() - range.hashStart());
    ranges.add(new StoredRange(range, chunks));
    return true;
  }

  private CompletableFuture<?> finishRanges(int passIndex, List<StoredRange> ranges) {
    if (ranges.isEmpty()) {
      return CompletableFuture.completedFuture(true);
    }
    return Futures.collectAll(consumers.finishGroups(passIndex, ranges))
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
