package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.query.Filter;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.serving.lifecycle.DayLayout;
import com.caravel.adrollup.serving.placement.TableSlot;
import com.caravel.adrollup.serving.routing.TableProtocol.DigestRequest;
import com.caravel.adrollup.serving.shard.DigestMap;
import com.caravel.adrollup.store.RowDigest;
import com.caravel.adrollup.store.StoreSettings;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Finds the sealed days on which every bucket and summary that a report of several advertisers
 * needs has the table that the day's layout names. Confined to the event loop.
 */
final class MultiAdvertiserLocator {
  /**
   * A table's section costs about five of a shard's scans, so few shards are faster on a day with
   * less than this many times {@code serving_min_day_rows}.
   */
  private static final int MIN_ROW_FACTOR = 8;

  private static final long LOOKUP_TIMEOUT_MS = 500;

  /** A slot's holders, best first, and the digests of its tables on the days that were found. */
  record SlotTables(TableLayer.Holding holding, DigestMap digestsByDay) {}

  /**
   * {@code sealDigestsByDay} has the days that were found, ascending, and the sums of their shards'
   * seals.
   */
  record Tables(Map<Long, RowDigest> sealDigestsByDay, List<SlotTables> slots) {}

  private record Copy(String nodeName, TableSlot slot) {}

  private final ReportRoute route;
  private final ReportQuery query;
  private final Map<Long, RowDigest> sealDigestsByDay = new TreeMap<>();
  private final Map<TableSlot, SortedMap<Long, RowDigest>> expectedBySlot = new LinkedHashMap<>();
  private final Map<Copy, DigestMap> digestsByCopy = new HashMap<>();

  MultiAdvertiserLocator(ReportRoute route, ReportQuery query) {
    this.route = route;
    this.query = query;
    TimeRange range = TablePlan.getWholeCells(query);
    route.context().catalog().getLayouts(range.fromMs(), range.toMs()).forEach(this::addDay);
    for (Filter conjunct : query.filter().getConjuncts()) {
      if (conjunct instanceof Filter.IdIn ids && ids.dimension().equals(Dimension.ADVERTISER)) {
        Set<Integer> buckets =
            ids.values().stream().map(TableSlot::findBucket).collect(Collectors.toSet());
        expectedBySlot.keySet().removeIf(slot -> !buckets.contains(slot.bucket()));
      }
    }
  }

  /** Asks each holder once. It never fails. */
  CompletableFuture<Tables> findTables() {
    HolderRanker ranker = new HolderRanker(route.context(), query, route.exclusions());
    Map<TableSlot, List<String>> holdersBySlot = new LinkedHashMap<>();
    Map<String, List<TableSlot>> slotsByNode = new TreeMap<>();
    for (TableSlot slot : expectedBySlot.keySet()) {
      List<String> holders = ranker.rankHolders(slot);
      holders.removeIf(route.context()::isSuspect);
      holdersBySlot.put(slot, holders);
      holders.forEach(name -> slotsByNode.computeIfAbsent(name, _ -> new ArrayList<>()).add(slot));
    }
    return Futures.collectAll(
            slotsByNode.entrySet().stream()
                .map(entry -> fetchDigests(entry.getKey(), entry.getValue()))
                .toList())
        .thenApply(_ -> selectTables(holdersBySlot));
  }

  private void addDay(long dayStartMs, DayLayout layout) {
    RowDigest sealDigest = layout.sumSealDigests();
    if (route.exclusions().days.contains(dayStartMs)
        || route.context().state().wasUnconfirmed(dayStartMs)
        || sealDigest.rowCount() / MIN_ROW_FACTOR
            < StoreSettings.getMinTableDayRows(route.context().environment().topology())) {
      return;
    }
    layout
        .getDigestsBySummarySlot()
        .forEach(
            (slot, digest) -> {
              sealDigestsByDay.put(dayStartMs, sealDigest);
              expectedBySlot.computeIfAbsent(slot, _ -> new TreeMap<>()).put(dayStartMs, digest);
            });
  }

  private CompletableFuture<Boolean> fetchDigests(String nodeName, List<TableSlot> slots) {
    Message<DigestRequest> request =
        Message.of(new DigestRequest(TablePlan.getWholeCells(query), slots));
    return route
        .context()
        .environment()
        .rpc()
        .call(nodeName, Lane.QUERY, TableProtocol.SUM_DIGESTS, request, LOOKUP_TIMEOUT_MS)
        .handle(
            (response, failure) -> {
              for (int index = 0; failure == null && index < slots.size(); index++) {
                digestsByCopy.put(
                    new Copy(nodeName, slots.get(index)),
                    response.body().digestsBySlot().get(index));
              }
              return failure == null;
            });
  }

  /** Keeps the days that every slot has on its holder with the most of them. */
  private Tables selectTables(Map<TableSlot, List<String>> holdersBySlot) {
    holdersBySlot.forEach(
        (slot, holders) -> {
          holders.sort(Comparator.comparingInt(name -> listMissingDays(name, slot).size()));
          listMissingDays(holders.isEmpty() ? "" : holders.getFirst(), slot)
              .forEach(sealDigestsByDay::remove);
        });
    List<SlotTables> slots = new ArrayList<>();
    expectedBySlot.forEach(
        (slot, expected) -> {
          DigestMap digests = DigestMap.of(expected).filterKeys(sealDigestsByDay::containsKey);
          if (!digests.equals(DigestMap.EMPTY)) {
            List<String> holders = Objects.requireNonNull(holdersBySlot.get(slot));
            slots.add(new SlotTables(new TableLayer.Holding(slot, holders), digests));
          }
        });
    return new Tables(sealDigestsByDay, slots);
  }

  private List<Long> listMissingDays(String nodeName, TableSlot slot) {
    DigestMap actual = digestsByCopy.getOrDefault(new Copy(nodeName, slot), DigestMap.EMPTY);
    return Objects.requireNonNull(expectedBySlot.get(slot)).entrySet().stream()
        .filter(expected -> !actual.getDigest(expected.getKey()).equals(expected.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }
}
