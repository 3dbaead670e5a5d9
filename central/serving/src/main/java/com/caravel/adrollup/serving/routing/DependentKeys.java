package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.engine.result.GroupHash;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.model.query.DimensionKey;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.serving.exchange.Partitioner;
import com.caravel.adrollup.serving.exchange.SourceOutput;
import com.caravel.adrollup.serving.exchange.ValueDirectory;
import com.caravel.adrollup.serving.routing.TableProtocol.Action;
import com.caravel.adrollup.transport.Futures;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Proves that no two slots of a layer share a value of a report's {@linkplain
 * TableLayer#findDependentKey dependent key}, and so no group. The holders list the values of their
 * dictionaries and deltas, without a scan.
 */
final class DependentKeys {
  /** The slots list at most this many values for each row of a round. */
  private static final int VALUES_PER_ROUND_ROW = 4;

  private DependentKeys() {}

  /** Returns the division of all groups of {@code query} among the slots, if there is one. */
  static CompletableFuture<Optional<Partitioner>> findPartitioner(
      ReportRoute route, LayerScanner scanner, ReportQuery query, DimensionKey key) {
    int maxValueCount =
        Math.ceilDiv(
            VALUES_PER_ROUND_ROW * route.context().getLimits().maxRoundRowCount(),
            scanner.getSlotCount());
    Partitioner byKey =
        new Partitioner(query.groupBy().indexOf(key), scanner.layer.getPartitionCount());
    GroupSelection all = GroupSelection.ofHashRange(0, GroupHash.LIMIT, maxValueCount);
    return Futures.collectAll(
            scanner.scanSlots(Action.HASH_VALUES, byKey, new ExchangePasses.Pass(all, 0)))
        .thenCompose(
            outputs -> {
              List<PartialResult> lists = outputs.stream().map(SourceOutput::groups).toList();
              return lists.stream().anyMatch(PartialResult::isTruncated)
                  ? CompletableFuture.completedFuture(Optional.empty())
                  : route.runTask(
                      lists.stream().mapToLong(PartialResult::getRowCount).sum(),
                      () -> createDirectory(scanner.layer, lists).map(byKey::withDirectory));
            });
  }

  private static Optional<ValueDirectory> createDirectory(
      TableLayer layer, List<PartialResult> lists) {
    return ValueDirectory.createDirectory(
        IntStream.range(0, lists.size()).mapToObj(layer::getPartitionIndex).toList(),
        lists.stream().map(hashes -> ValueDirectory.hashValues(hashes, 0)).toList());
  }
}
