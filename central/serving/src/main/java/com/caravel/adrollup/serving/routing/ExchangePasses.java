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
import java.util.stream.Stream;

/**
 * Runs an exchange in passes, each of one range of group hashes. In a pass the producers store
 * their groups as chunks, and then the consumers fetch and finish them. A range that is too large
 * for a producer is split. Confined to the event loop.
 */
final class ExchangePasses {
  private static final int TYPICAL_ROW_BYTES = 64;

  /** Starts the producers of {@code range}. */
  interface Producers {
    List<CompletableFuture<SourceOutput>> storeGroups(GroupSelection range);
  }

  /** Starts the consumers of {@code range}, whose groups are in {@code chunks}. */
  interface Consumers {
    List<CompletableFuture<SourceOutput>> finishGroups(GroupSelection range, List<Chunk> chunks);
  }

  private final ReportRoute route;
  private final Producers producers;
  private final Consumers consumers;
  private final Function<List<PartialResult>, PartialResult> combiner;
  private final Deque<GroupSelection> pendingRanges = new ArrayDeque<>();

  /** The chunks of the running pass. */
  private final List<Chunk> chunks = new ArrayList<>();

  private ScanStats producerStats = ScanStats.NONE;
  private long completedChunkBytes;

  /** The combined results of the completed passes, if any. */
  private List<PartialResult> results = List.of();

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
  CompletableFuture<PartialResult> runPasses(List<GroupSelection> ranges) {
    pendingRanges.addAll(ranges);
    return runRemainingPasses()
        .whenComplete((_, _) -> releaseChunks())
        .thenApply(rows -> rows.withStats(rows.getStats().plus(producerStats)));
  }

  private CompletableFuture<PartialResult> runRemainingPasses() {
    GroupSelection range = pendingRanges.poll();
    if (range == null) {
      return CompletableFuture.completedFuture(results.getFirst());
    }
    return Futures.invokeSafely(
            () -> {
              reportProgress(range);
              return Futures.collectAll(
                  producers.storeGroups(range).stream()
                      .map(output -> output.thenApply(this::recordOutput))
                      .toList());
            })
        .thenCompose(outputs -> finishRange(range, outputs))
        .thenCompose(
            _ -> {
              releaseChunks();
              return runRemainingPasses();
            });
  }

  private CompletableFuture<?> finishRange(GroupSelection range, List<PartialResult> outputs) {
    long omittedCount =
        outputs.stream().mapToLong(PartialResult::getOmittedGroupCount).max().orElse(0);
    if (omittedCount > 0) {
      range.splitRange(omittedCount).reversed().forEach(pendingRanges::addFirst);
      return CompletableFuture.completedFuture(true);
    }
    completedChunkBytes += chunks.stream().mapToLong(Chunk::byteCount).sum();
    return Futures.collectAll(consumers.finishGroups(range, List.copyOf(chunks)))
        .thenCompose(
            finished -> {
              List<PartialResult> parts =
                  Stream.concat(results.stream(), finished.stream().map(SourceOutput::groups))
                      .toList();
              return route.runTask(
                  parts.size() == 1
                      ? 0
                      : parts.stream().mapToLong(PartialResult::getRowCount).sum(),
                  () -> combiner.apply(parts));
            })
        .thenAccept(rows -> results = List.of(rows));
  }

  private PartialResult recordOutput(SourceOutput output) {
    chunks.addAll(output.chunks());
    producerStats = producerStats.plus(output.groups().getStats());
    if (route.session().getCloseCause() != null) {
      releaseChunks();
    }
    return output.groups();
  }

  private void reportProgress(GroupSelection range) {
    if (range.restrictsHashes()) {
      double share = (double) range.hashStart() / GroupHash.LIMIT;
      double remainingBytes = share == 0 ? 0 : (double) completedChunkBytes * (1 - share) / share;
      route
          .session()
          .reportProgress(new MergeProgress(share, (long) remainingBytes / TYPICAL_ROW_BYTES));
    }
  }

  private void releaseChunks() {
    route.context().chunks().releaseChunks(chunks);
    chunks.clear();
  }
}
