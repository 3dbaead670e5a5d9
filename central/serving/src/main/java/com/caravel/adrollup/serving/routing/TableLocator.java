package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.engine.result.GroupHash;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.query.Filter;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.serving.lifecycle.DayLayout;
import com.caravel.adrollup.serving.placement.TableSlot;
import com.caravel.adrollup.serving.routing.TableLayer.Holding;
import com.caravel.adrollup.serving.shard.TableSpan;
import com.caravel.adrollup.serving.table.TablePartition;
import com.caravel.adrollup.store.StoreSettings;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/**
 * Finds the tables for one query in the {@link TableDirectory}. It waits for a lookup only if no
 * holder of a slot is known to have all of the query's days. Confined to the event loop.
 */
final class TableLocator {
  // An entry is fetched again for the next reports after a share of the time between cutoffs.
  private static final int REFRESHES_PER_CUTOFF = 24;
  private static final long MIN_REFRESH_AGE_MS = 1_000;
  private static final long MAX_REFRESH_AGE_MS = 5_000;

  /** An older entry that lacks a day is fetched again before it is used. */
  private static final long INCOMPLETE_REFRESH_AGE_MS = 250;

  /** The holders of {@code slot}, best first, and the days that its layer should have. */
  record Search(TableSlot slot, List<String> holders, SortedSet<Long> days) {}

  private final RoutingContext context;
  private final ReportQuery query;
  private final long advertiser;
  private final List<List<Search>> searchesByLayer = new ArrayList<>();

  /** Creates a locator for the whole quarter hours of one advertiser's {@code query}. */
  TableLocator(RoutingContext context, ReportQuery query, Exclusions exclusions) {
    this.context = context;
    this.query = query;
    advertiser = Objects.requireNonNull(query.advertiser());
    HolderRanker ranker = new HolderRanker(context, query, exclusions);

    TimeRange range = TablePlan.getWholeCells(query);
    Map<List<TableSlot>, SortedSet<Long>> daysBySlots = new LinkedHashMap<>();
    BiConsumer<Long, DayLayout> dayCollector =
        (day, layout) -> {
          List<TableSlot> slots = layout.listSlots(advertiser, query);
          if (!exclusions.days.contains(day) && !slots.isEmpty()) {
            daysBySlots.computeIfAbsent(slots, _ -> new TreeSet<>()).add(day);
          }
        };
    context.catalog().getLayouts(range.fromMs(), range.toMs()).forEach(dayCollector);
    context.catalog().getOpenLayouts(range.fromMs(), range.toMs()).forEach(dayCollector);
    daysBySlots.forEach(
        (slots, days) ->
            searchesByLayer.add(
                selectSlots(slots).stream()
                    .map(slot -> new Search(slot, ranker.rankHolders(slot), days))
                    .toList()));
  }

  /** Returns each layer's slots, with their holders and days. */
  List<List<Search>> listSearches() {
    return searchesByLayer;
  }

  /** Returns the layers that have days, no two the same one. It never fails. */
  CompletableFuture<List<TableLayer>> findLayers() {
    List<Search> incomplete = new ArrayList<>();
    Map<String, List<TableSlot>> requiredSlotsByNode = new TreeMap<>();
    Map<String, List<TableSlot>> usedSlotsByNode = new TreeMap<>();
    for (Search search : searchesByLayer.stream().flatMap(List::stream).toList()) {
      String preferred = search.holders().isEmpty() ? null : search.holders().getFirst();
      if (preferred != null && hasCompleteHolder(search)) {
        usedSlotsByNode.computeIfAbsent(preferred, _ -> new ArrayList<>()).add(search.slot());
        continue;
      }
      incomplete.add(search);
      // A report does not wait for a node that is probably down, if the shards can answer.
      search.holders().stream()
          .filter(name -> !context.state().wasUnresponsive(name))
          .forEach(
              name ->
                  requiredSlotsByNode
                      .computeIfAbsent(name, _ -> new ArrayList<>())
                      .add(search.slot()));
    }
    CompletableFuture<Boolean> located = new CompletableFuture<>();
    List<CompletableFuture<?>> lookups = new ArrayList<>();
    requiredSlotsByNode.forEach(
        (name, slots) ->
            lookups.add(
                context
                    .directory()
                    .refreshEntries(name, slots, advertiser, INCOMPLETE_REFRESH_AGE_MS)
                    .thenRun(
                        () -> {
                          incomplete.removeIf(
                              search ->
                                  search.holders().contains(name) && hasCompleteHolder(search));
                          if (incomplete.isEmpty()) {
                            located.complete(true);
                          }
                        })));
    long refreshAgeMs =
        Math.clamp(
            context.environment().settings().getMillis(StoreSettings.CUTOFF_PERIOD)
                / REFRESHES_PER_CUTOFF,
            MIN_REFRESH_AGE_MS,
            MAX_REFRESH_AGE_MS);
    usedSlotsByNode.forEach(
        (name, slots) -> {
          var _ = context.directory().refreshEntries(name, slots, advertiser, refreshAgeMs);
        });
    var _ =
        CompletableFuture.allOf(lookups.toArray(CompletableFuture<?>[]::new))
            .whenComplete((_, _) -> located.complete(true));
    return located.thenApply(
        _ ->
            TableLayer.selectLatestSpans(searchesByLayer.stream().map(this::createLayer).toList()));
  }

  /** Returns the partitions that the filter's list of their dimension's values allows. */
  private List<TableSlot> selectSlots(List<TableSlot> slots) {
    Dimension dimension = slots.getFirst().toPartition().dimension();
    for (Filter conjunct : slots.size() == 1 ? List.<Filter>of() : query.filter().getConjuncts()) {
      List<Integer> hashes =
          switch (conjunct) {
            case Filter.IdIn ids when ids.dimension().equals(dimension) ->
                ids.values().stream().map(GroupHash::hashLong).toList();
            case Filter.TextIn texts when texts.dimension().equals(dimension) ->
                texts.values().stream()
                    .map(text -> GroupHash.hashText(text.getBytes(StandardCharsets.UTF_8)))
                    .toList();
            default -> List.of();
          };
      if (!hashes.isEmpty()) {
        return hashes.stream()
            .map(hash -> TablePartition.findIndex(hash, slots.size()))
            .distinct()
            .sorted()
            .map(slots::get)
            .toList();
      }
    }
    return slots;
  }

  private boolean hasCompleteHolder(Search search) {
    return search.holders().stream()
        .anyMatch(
            name ->
                !context.state().wasUnresponsive(name)
                    && countDays(search, name) == search.days().size());
  }

  private int countDays(Search search, String nodeName) {
    TableDirectory.Entry entry = context.directory().findEntry(nodeName, search.slot());
    int count = 0;
    for (Long day : entry == null ? Set.<Long>of() : search.days()) {
      count += Objects.requireNonNull(entry).spansByDay().containsKey(day) ? 1 : 0;
    }
    return count;
  }

  /** Takes each day's latest span that every slot has on its holder with the most days. */
  private TableLayer createLayer(List<Search> searches) {
    List<Holding> holdings = new ArrayList<>();
    List<TableDirectory.Entry> entries = new ArrayList<>();
    for (Search search : searches) {
      List<String> holders = new ArrayList<>(search.holders());
      holders.sort(Comparator.comparingInt(name -> -countUsableDays(search, name)));
      TableDirectory.Entry entry =
          holders.isEmpty()
              ? null
              : context.directory().findEntry(holders.getFirst(), search.slot());
      if (entry == null || context.state().wasUnresponsive(holders.getFirst())) {
        return new TableLayer(List.of(), List.of());
      }
      holdings.add(new Holding(search.slot(), holders));
      entries.add(entry);
    }
    List<TableSpan> spans = new ArrayList<>();
    Set<Dimension> dimensions = query.getRequiredDimensions();
    Set<Long> days = new TreeSet<>(searches.getFirst().days());
    entries.forEach(entry -> entry.streamUnusableDays(dimensions).forEach(days::remove));
    for (Long day : days) {
      List<TableSpan> common =
          new ArrayList<>(entries.getFirst().spansByDay().getOrDefault(day, List.of()));
      entries.forEach(entry -> common.retainAll(entry.spansByDay().getOrDefault(day, List.of())));
      if (!common.isEmpty()) {
        spans.add(common.getLast());
      }
    }
    return new TableLayer(holdings, spans);
  }

  private int countUsableDays(Search search, String nodeName) {
    return context.state().wasUnresponsive(nodeName) ? -1 : countDays(search, nodeName);
  }
}
