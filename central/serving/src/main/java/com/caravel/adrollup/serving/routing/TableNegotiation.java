package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.query.DimensionKey;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.query.session.ShardRequest;
import com.caravel.adrollup.serving.lifecycle.DayCoverage;
import com.caravel.adrollup.serving.placement.TableSlot;
import com.caravel.adrollup.serving.routing.TableLocator.Search;
import com.caravel.adrollup.serving.routing.TableProtocol.CoverageRequest;
import com.caravel.adrollup.serving.shard.TableSpan;
import com.caravel.adrollup.store.RowDigest;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a query's tables by the digests of the holders and of the session's snapshots, before any
 * scan. It costs two more round trips, and spares the restarts while days are sealed again or
 * shards cannot confirm a cutoff. Confined to the event loop.
 */
final class TableNegotiation {
  private static final long LOOKUP_TIMEOUT_MS = 1_000;

  /** Once each slot has an answer, the other copies have this long for theirs. */
  private static final long GRACE_MS = 10;

  private record Copy(String nodeName, TableSlot slot) {}

  private final ReportRoute route;
  private final ReportQuery query;
  private final List<List<Search>> searchesByLayer;
  private final Map<Copy, Set<DayCoverage>> coveragesByCopy = new HashMap<>();
  private final Set<TableSlot> unansweredSlots = new HashSet<>();

  /** The index of each span in the request to the shards. */
  private final Map<TableSpan, Long> indexesBySpan = new LinkedHashMap<>();

  private List<Confirmation.Digests> digestsByTarget = List.of();

  TableNegotiation(ReportRoute route, ReportQuery query, List<List<Search>> searchesByLayer) {
    this.route = route;
    this.query = query;
    this.searchesByLayer = searchesByLayer;
  }

  /** Returns the layers that the snapshots will confirm, no two with the same day. */
  CompletableFuture<List<TableLayer>> findLayers() {
    return fetchCoverages()
        .thenCompose(
            _ -> {
              List<Map<Long, List<DayCoverage>>> candidatesByLayer =
                  searchesByLayer.stream().map(this::listCandidates).toList();
              return fetchDigests()
                  .thenApply(
                      _ ->
                          TableLayer.selectLatestSpans(
                              IntStream.range(0, searchesByLayer.size())
                                  .mapToObj(
                                      index ->
                                          createLayer(
                                              searchesByLayer.get(index),
                                              candidatesByLayer.get(index)))
                                  .toList()));
            });
  }

  private CompletableFuture<Boolean> fetchCoverages() {
    Map<String, List<TableSlot>> slotsByNode = new TreeMap<>();
    for (Search search : searchesByLayer.stream().flatMap(List::stream).toList()) {
      unansweredSlots.add(search.slot());
      search.holders().stream()
          .filter(name -> !route.context().state().wasUnresponsive(name))
          .forEach(
              name -> slotsByNode.computeIfAbsent(name, _ -> new ArrayList<>()).add(search.slot()));
    }
    CompletableFuture<Boolean> answered = new CompletableFuture<>();
    List<CompletableFuture<Boolean>> lookups = new ArrayList<>();
    slotsByNode.forEach((name, slots) -> lookups.add(fetchNodeCoverages(name, slots, answered)));
    var _ = Futures.collectAll(lookups).whenComplete((_, _) -> answered.complete(true));
    return answered;
  }

  private CompletableFuture<Boolean> fetchNodeCoverages(
      String nodeName, List<TableSlot> slots, CompletableFuture<Boolean> answered) {
    NodeEnvironment environment = route.context().environment();
    CoverageRequest request =
        new CoverageRequest(
            TablePlan.getAdvertiser(query),
            TablePlan.getWholeCells(query),
            query.getRequiredDimensions().stream().map(Dimension::getFieldName).toList(),
            slots);
    return environment
        .rpc()
        .call(
            nodeName,
            Lane.QUERY,
            TableProtocol.LIST_COVERAGES,
            Message.of(request),
            LOOKUP_TIMEOUT_MS)
        .handle(
            (response, failure) -> {
              if (failure != null) {
                route.context().state().recordTimeout(nodeName);
              } else if (!answered.isDone()) {
                for (int index = 0; index < slots.size(); index++) {
                  coveragesByCopy.put(
                      new Copy(nodeName, slots.get(index)),
                      new LinkedHashSet<>(response.body().coveragesBySlot().get(index)));
                }
                if (unansweredSlots.removeAll(new HashSet<>(slots)) && unansweredSlots.isEmpty()) {
                  environment.loop().schedule(GRACE_MS, () -> answered.complete(true));
                }
              }
              return true;
            });
  }

  /** Returns by day the coverages that every slot has on some holder, newest first. */
  private Map<Long, List<DayCoverage>> listCandidates(List<Search> searches) {
    Search first = searches.getFirst();
    List<DayCoverage> common =
        first.holders().reversed().stream()
            .flatMap(name -> getCoverages(name, first).stream())
            .filter(coverage -> first.days().contains(coverage.dayStartMs()))
            .distinct()
            .filter(coverage -> searches.stream().allMatch(search -> hasCoverage(search, coverage)))
            .sorted(Comparator.comparingLong(DayCoverage::cutoffMs))
            .toList();
    Map<Long, List<DayCoverage>> candidatesByDay = new TreeMap<>();
    for (DayCoverage coverage : common.reversed()) {
      candidatesByDay.computeIfAbsent(coverage.dayStartMs(), _ -> new ArrayList<>()).add(coverage);
      TableSpan span = toSpan(coverage);
      indexesBySpan.putIfAbsent(span, (long) indexesBySpan.size());
      indexesBySpan.putIfAbsent(revertSpan(span), (long) indexesBySpan.size());
    }
    return candidatesByDay;
  }

  private CompletableFuture<?> fetchDigests() {
    if (indexesBySpan.isEmpty()) {
      return CompletableFuture.completedFuture(true);
    }
    // The filters can be large, and the operation only asks whether the report reads inventory.
    ReportQuery emptyQuery =
        ReportQuery.builder(query.fromMs(), query.toMs())
            .advertiser(query.advertiser())
            .groupBy(
                TableSlot.fitsSummary(query)
                    ? List.of()
                    : List.of(new DimensionKey(Dimension.PLACEMENT)))
            .build();
    return route
        .session()
        .callAllTargets(
            route.context().digestOperation(),
            new ShardRequest<>(
                emptyQuery, new DigestOperation.Parameters(List.copyOf(indexesBySpan.keySet()))))
        .thenAccept(digests -> digestsByTarget = digests);
  }

  /** Keeps each day's newest confirmed candidate, if every slot's best holder has it. */
  private TableLayer createLayer(
      List<Search> searches, Map<Long, List<DayCoverage>> candidatesByDay) {
    Map<DayCoverage, BitSet> revertedByCoverage = new LinkedHashMap<>();
    for (List<DayCoverage> candidates : candidatesByDay.values()) {
      Optional<BitSet> reverted = Optional.empty();
      for (int index = 0; index < candidates.size() && reverted.isEmpty(); index++) {
        DayCoverage candidate = candidates.get(index);
        reverted = confirmCoverage(candidate);
        reverted.ifPresent(targets -> revertedByCoverage.put(candidate, targets));
        if (reverted.filter(BitSet::isEmpty).isEmpty()) {
          route.context().state().recordMismatch();
        }
      }
    }
    List<TableLayer.Holding> holdings = new ArrayList<>();
    for (Search search : searches) {
      List<String> holders = new ArrayList<>(search.holders());
      holders.sort(
          Comparator.comparingLong(
              name ->
                  -revertedByCoverage.keySet().stream()
                      .filter(getCoverages(name, search)::contains)
                      .count()));
      revertedByCoverage
          .keySet()
          .retainAll(holders.isEmpty() ? Set.of() : getCoverages(holders.getFirst(), search));
      holdings.add(new TableLayer.Holding(search.slot(), holders));
    }
    Map<Long, BitSet> revertedTargetsByDay = new HashMap<>();
    revertedByCoverage.forEach(
        (coverage, targets) -> {
          if (!targets.isEmpty()) {
            revertedTargetsByDay.put(coverage.dayStartMs(), targets);
          }
        });
    return new TableLayer(
        holdings,
        revertedByCoverage.keySet().stream().map(TableNegotiation::toSpan).toList(),
        revertedTargetsByDay);
  }

  /** Returns the targets that must count their previous seal, unless the digests cannot match. */
  private Optional<BitSet> confirmCoverage(DayCoverage coverage) {
    TableSpan span = toSpan(coverage);
    return SealChoice.findRevertedTargets(
        digestsByTarget.stream()
            .map(
                digests ->
                    new SealChoice.Seals(
                        findDigest(digests, span), findDigest(digests, revertSpan(span))))
            .toList(),
        coverage.digest());
  }

  private @Nullable RowDigest findDigest(Confirmation.Digests digests, TableSpan span) {
    long index = Objects.requireNonNull(indexesBySpan.get(span));
    return digests.unconfirmedDays().contains(index)
        ? null
        : digests.digestsByDay().getDigest(index);
  }

  private boolean hasCoverage(Search search, DayCoverage coverage) {
    return search.holders().stream()
        .anyMatch(name -> getCoverages(name, search).contains(coverage));
  }

  private Set<DayCoverage> getCoverages(String nodeName, Search search) {
    return coveragesByCopy.getOrDefault(new Copy(nodeName, search.slot()), Set.of());
  }

  private static TableSpan toSpan(DayCoverage coverage) {
    return new TableSpan(coverage.dayStartMs(), coverage.cutoffMs());
  }

  /** Returns the span of a sealed day's previous seal, and any other span itself. */
  private static TableSpan revertSpan(TableSpan span) {
    return span.hasCutoff()
        ? span
        : new TableSpan(span.dayStartMs(), TableSpan.PREVIOUS_SEAL_CUTOFF_MS);
  }
}
