package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.KeyRestriction;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.PartialResultCodec;
import com.caravel.adrollup.engine.result.PlanProfile;
import com.caravel.adrollup.engine.result.RowScope;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.serving.exchange.Chunk;
import com.caravel.adrollup.serving.exchange.Partitioner;
import com.caravel.adrollup.serving.exchange.SourceOutput;
import com.caravel.adrollup.serving.routing.TableProtocol.Action;
import com.caravel.adrollup.serving.routing.TableProtocol.ScanParameters;
import com.caravel.adrollup.serving.routing.TableProtocol.TableInput;
import com.caravel.adrollup.serving.scan.TableScanner;
import com.caravel.adrollup.serving.shard.DigestMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The slots of a confirmed {@link TableLayer}, each with the deltas of its own events, so that its
 * groups are again sums of real events. Create it on any thread, and use it on the event loop.
 */
final class LayerScanner {
  final TableLayer layer;

  /** Divides the query's groups among the slots, if no two of them share one. */
  final @Nullable Partitioner groupPartitioner;

  private final ReportRoute route;
  private final ReportQuery query;
  private final DigestMap digestsByDay;
  private final List<List<ByteBuffer>> encodedDeltasBySlot = new ArrayList<>();

  /** The round of the latest {@link #fetchGroups}, and the partitions that its scope allows. */
  private @Nullable ScanRound latestRound;

  private IntPredicate allowedPartitions = _ -> true;
  private long searchId = TableScanner.NO_SEARCH;

  /**
   * Divides {@code deltas} among the slots.
   *
   * @param deltaQuery has the keys of {@code deltas}, which start with those of {@code query}
   */
  LayerScanner(
      ReportRoute route,
      TableLayer layer,
      DigestMap digestsByDay,
      ReportQuery query,
      ReportQuery deltaQuery,
      List<PartialResult> deltas) {
    this.route = route;
    this.layer = layer;
    this.digestsByDay = digestsByDay;
    this.query = query;
    groupPartitioner = layer.hasDisjointGroups(query) ? layer.createPartitioner(query) : null;
    layer.holdings().forEach(_ -> encodedDeltasBySlot.add(new ArrayList<>()));
    deltas.forEach(delta -> addDelta(delta, layer.createPartitioner(deltaQuery)));
  }

  /** Copies {@code source}, whose groups {@code partitioner} divides, and adds {@code groups}. */
  LayerScanner(LayerScanner source, Partitioner partitioner, PartialResult groups) {
    route = source.route;
    layer = source.layer;
    digestsByDay = source.digestsByDay;
    query = source.query;
    groupPartitioner = partitioner;
    source.encodedDeltasBySlot.forEach(deltas -> encodedDeltasBySlot.add(new ArrayList<>(deltas)));
    addDelta(groups, partitioner);
  }

  int getSlotCount() {
    return layer.holdings().size();
  }

  /** Returns the advertiser's events on the layer's whole days. */
  long countEvents() {
    return digestsByDay.countRows();
  }

  /** Returns {@code selection} of the groups of the slot at {@code index}. */
  CompletableFuture<PartialResult> fetchGroups(int index, GroupSelection selection) {
    return fetchShare(index, selection, 0);
  }

  /** Works like {@link #fetchGroups}, but a large slot may return up to {@code maxLimit} rows. */
  @SuppressWarnings("ReferenceEquality") // Comparing by value would cost as much as encoding.
  CompletableFuture<PartialResult> fetchShare(int index, GroupSelection selection, int maxLimit) {
    if (latestRound == null || latestRound.request().parameters().selection() != selection) {
      latestRound = createRound(selection, maxLimit, startTiming());
      allowedPartitions = findAllowedPartitions(selection.scope());
    }
    return allowedPartitions.test(layer.getPartitionIndex(index))
        ? scanSlot(latestRound, index, 0, List.of()).thenApply(SourceOutput::groups)
        : CompletableFuture.completedFuture(
            PartialResult.createEmpty(selection.adaptQuery(query))
                .withProfile(new PlanProfile(0, 0, true)));
  }

  /** Works like {@link #fetchGroups(int, GroupSelection)} in a round of different selections. */
  CompletableFuture<PartialResult> fetchGroups(
      int index, GroupSelection selection, ScanTiming timing) {
    return scanSlot(createRound(selection, 0, timing), index, 0, List.of())
        .thenApply(SourceOutput::groups);
  }

  /**
   * Runs {@code action} on the range of {@code pass}, on the copies that keep the report's groups.
   */
  List<CompletableFuture<SourceOutput>> scanSlots(
      Action action, Partitioner partitioner, ExchangePasses.Pass pass) {
    ScanRound round = createRound(action, partitioner, pass, startTiming());
    return IntStream.range(0, getSlotCount())
        .mapToObj(index -> scanSlot(round, index, 0, List.of()))
        .toList();
  }

  ScanRound createRound(
      Action action,
      @Nullable Partitioner partitioner,
      ExchangePasses.Pass pass,
      ScanTiming timing) {
    return createRound(action, partitioner, pass, 0, timing);
  }

  private ScanRound createRound(
      Action action,
      @Nullable Partitioner partitioner,
      ExchangePasses.Pass pass,
      int maxLimit,
      ScanTiming timing) {
    if (searchId == TableScanner.NO_SEARCH) {
      searchId = route.context().environment().random().nextLong();
    }
    return new ScanRound(
        query,
        new ScanParameters(
            layer.spans(),
            digestsByDay,
            action,
            pass.range(),
            partitioner,
            pass.estimatePriorCostMs(),
            searchId,
            maxLimit),
        timing);
  }

  ScanTiming startTiming() {
    return new ScanTiming(route.context().environment().clock());
  }

  private ScanRound createRound(GroupSelection selection, int maxLimit, ScanTiming timing) {
    return createRound(
        Action.SELECT, null, new ExchangePasses.Pass(selection, 0), maxLimit, timing);
  }

  private void addDelta(PartialResult delta, Partitioner partitioner) {
    if (delta.getRowCount() == 0) {
      return;
    }
    int[][] rowsByPartition = partitioner.divideRows(delta);
    for (int index = 0; index < getSlotCount(); index++) {
      int[] rows = rowsByPartition[layer.getPartitionIndex(index)];
      if (rows.length > 0) {
        encodedDeltasBySlot.get(index).add(PartialResultCodec.encodeResult(delta.selectRows(rows)));
      }
    }
  }

  /**
   * Scans the slot at {@code index}, which adds {@code chunks}. Consecutive values of {@code
   * rotation} use different copies, if those are equally fast.
   */
  CompletableFuture<SourceOutput> scanSlot(
      ScanRound round, int index, int rotation, List<Chunk> chunks) {
    TableLayer.Holding holding = layer.holdings().get(index);
    List<String> nodeNames = new ArrayList<>(holding.nodeNames());
    if (rotation > 0) {
      Collections.rotate(nodeNames, -rotation);
      nodeNames = new ArrayList<>(route.context().queries().rankNodes(nodeNames, query));
      nodeNames.sort(Comparator.comparing(route.context()::isSuspect));
    }
    nodeNames.sort(Comparator.comparing(route.exclusions().nodes::contains));
    return HolderCall.runScan(
        route,
        round,
        nodeNames,
        new TableInput(holding.slot(), chunks),
        encodedDeltasBySlot.get(index));
  }

  /** A lookup lists the values of the partition key, unless they are too many. */
  private IntPredicate findAllowedPartitions(RowScope scope) {
    for (KeyRestriction restriction : scope.restrictions()) {
      if (layer.isPartitioned()
          && restriction.relation() == KeyRestriction.Relation.IN
          && restriction.resolveKeys(query).getFirst().field().equals(layer.getPartitionKey())) {
        int[][] rowsByPartition =
            new Partitioner(0, layer.createPartitioner(query).count())
                .divideRows(restriction.decodeKeys());
        return partition -> rowsByPartition[partition].length > 0;
      }
    }
    return _ -> true;
  }
}
