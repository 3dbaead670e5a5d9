package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.ResultFinisher;
import com.caravel.adrollup.engine.result.Subquery;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.serving.exchange.Chunk;
import com.caravel.adrollup.serving.exchange.Partitioner;
import com.caravel.adrollup.serving.exchange.SourceOutput;
import com.caravel.adrollup.serving.routing.TableProtocol.Action;
import com.caravel.adrollup.serving.routing.TableProtocol.ScanParameters;
import com.caravel.adrollup.serving.routing.TableProtocol.TableInput;
import com.caravel.adrollup.serving.scan.TableScanner;
import com.caravel.adrollup.serving.shard.DigestMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Ranks all groups of {@code query} on many nodes. Every source divides its groups by hash, and one
 * node merges each partition and returns its leading rows. Confined to the event loop.
 */
record AllNodeExchange(ReportRoute route, ReportQuery query) {
  /** One thread builds a source's rows of a pass, and one merges a partition. */
  private static final int CONCURRENT_PASS_COUNT = 3;

  /** In a pass, a source has up to this share of a round's rows. */
  private static final int SOURCE_DIVISOR = 6;

  /** One merge has up to this share of a round's rows. */
  private static final int MERGE_DIVISOR = 8;

  private static final int MERGES_PER_NODE = 2;

  /** Starts the sources of one pass. */
  interface Producers {
    List<CompletableFuture<SourceOutput>> storeGroups(
        ExchangePasses.Pass pass, Partitioner partitioner);
  }

  /**
   * Returns the rows of {@code report}, unless the merges would return too many.
   *
   * @param groupCounts the number of groups of each source
   */
  CompletableFuture<Optional<PartialResult>> exchangeGroups(
      Subquery report, int maxRowCount, List<Long> groupCounts, Producers producers) {
    List<String> nodeNames = listMergingNodes();
    if (nodeNames.isEmpty()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    int roundRowCount = route.context().getLimits().maxRoundRowCount();
    long totalCount = groupCounts.stream().mapToLong(count -> count).sum();
    int mergeRowCount = Math.max(1, roundRowCount / MERGE_DIVISOR);
    int sourceRowCount = Math.max(1, roundRowCount / SOURCE_DIVISOR);
    int maxMergeCount = MERGES_PER_NODE * nodeNames.size();
    // The largest source's groups, or as many as would fill its share as the total fills a pass.
    long boundingCount =
        Math.max(
            Collections.max(groupCounts),
            sourceRowCount * totalCount / maxMergeCount / mergeRowCount);
    GroupSelection all = report.selectAllGroups(sourceRowCount, List.of());
    List<GroupSelection> ranges =
        boundingCount <= sourceRowCount ? List.of(all) : all.splitRange(boundingCount);
    // Merges of a quarter of the maximum size end sooner, as long as there are nodes for them.
    int mergeCount =
        Math.clamp(Math.ceilDiv(4 * totalCount / ranges.size(), mergeRowCount), 1, maxMergeCount);
    if ((long) report.query().limit() * mergeCount > roundRowCount) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    Partitioner partitioner = new Partitioner(Partitioner.ALL_KEYS, mergeCount);
    return new ExchangePasses(
            route,
            pass -> producers.storeGroups(pass, partitioner),
            (passIndex, stored) -> {
              Collections.rotate(nodeNames, -mergeCount);
              return mergeChunks(
                  report.selectReport(maxRowCount),
                  report.query(),
                  new ExchangePasses.Pass(stored.getFirst().range(), passIndex),
                  stored.getFirst().chunks(),
                  nodeNames);
            },
            parts -> ResultFinisher.combineDisjointReports(report.query(), parts, maxRowCount))
        .runConcurrently(ranges, CONCURRENT_PASS_COUNT)
        .thenApply(Optional::of);
  }

  /** Merges each partition of {@code chunks} on the next of {@code nodeNames}. */
  private List<CompletableFuture<SourceOutput>> mergeChunks(
      GroupSelection selection,
      ReportQuery report,
      ExchangePasses.Pass pass,
      List<Chunk> chunks,
      List<String> nodeNames) {
    ScanRound round =
        new ScanRound(
            query,
            new ScanParameters(
                List.of(),
                DigestMap.EMPTY,
                Action.FINISH,
                selection,
                null,
                pass.estimatePriorCostMs(),
                TableScanner.NO_SEARCH,
                0),
            new ScanTiming(route.context().environment().clock()));
    List<CompletableFuture<SourceOutput>> outputs = new ArrayList<>();
    outputs.add(
        CompletableFuture.completedFuture(new SourceOutput(PartialResult.createEmpty(report))));
    chunks.stream()
        .collect(Collectors.groupingBy(Chunk::partitionIndex, TreeMap::new, Collectors.toList()))
        .forEach(
            (partition, parts) ->
                outputs.add(
                    HolderCall.runScan(
                        route,
                        round,
                        Stream.of(partition, partition + 1)
                            .map(index -> nodeNames.get(index % nodeNames.size()))
                            .distinct()
                            .toList(),
                        new TableInput(null, parts),
                        List.of())));
    return outputs;
  }

  /** Returns the faster three quarters of the nodes that are probably up, in a random order. */
  private List<String> listMergingNodes() {
    RoutingContext context = route.context();
    List<String> nodeNames =
        context.environment().topology().getActiveShards().stream()
            .flatMap(shard -> shard.replicas().stream())
            .filter(name -> !context.isSuspect(name) && !route.exclusions().nodes.contains(name))
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(nodeNames, context.environment().random());
    return new ArrayList<>(
        context
            .queries()
            .rankNodes(nodeNames, query)
            .subList(0, Math.ceilDiv(3 * nodeNames.size(), 4)));
  }
}
