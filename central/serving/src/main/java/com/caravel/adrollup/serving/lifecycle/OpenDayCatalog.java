package com.caravel.adrollup.serving.lifecycle;

import com.caravel.adrollup.serving.lifecycle.RangePlanner.PlannedRange;
import com.caravel.adrollup.serving.placement.ServingSettings;
import com.caravel.adrollup.serving.shard.CutoffGrid;
import com.caravel.adrollup.serving.shard.DigestMap;
import com.caravel.adrollup.serving.shard.OpenDays;
import com.caravel.adrollup.serving.shard.SealProtocol.Seal;
import com.caravel.adrollup.serving.shard.SealProtocol.SealSummary;
import com.caravel.adrollup.store.SavedRange;
import com.caravel.adrollup.store.StoreSettings;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The layouts of each open day's ranges of saving. A day keeps its layouts until the next ones are
 * loaded, and its cutoff never goes back. Confined to the event loop.
 */
final class OpenDayCatalog {
  private static final Logger LOGGER = LoggerFactory.getLogger(OpenDayCatalog.class);

  /**
   * An open day gets the slots of a day with this many times the fewest rows of a range. They then
   * depend only on the advertisers' shares, and stay the same while the day grows.
   */
  private static final int NOMINAL_RANGE_COUNT = 64;

  /** What a day's layouts follow from. The {@code inputs} are those of its first range. */
  private record Plan(long cutoffMs, List<PlannedRange> ranges, DayLayout.Inputs inputs) {
    boolean hasSameLayouts(Plan other) {
      return ranges.equals(other.ranges) && inputs.equals(other.inputs);
    }
  }

  /** The summaries and layouts are in the order of the plan's ranges. */
  private record Day(Plan plan, List<SealSummary> summaries, List<DayLayout> layouts) {}

  private final NodeEnvironment environment;
  private final Function<SortedMap<Integer, Seal>, CompletableFuture<List<SealSummary>>>
      summaryFetcher;
  private final NavigableMap<Long, Day> daysByStart = new TreeMap<>();
  private final NavigableMap<Long, Plan> unloadedPlansByDay = new TreeMap<>();
  private CutoffGrid grid = new CutoffGrid(0, 0);
  private long changeCount;

  OpenDayCatalog(
      NodeEnvironment environment,
      Function<SortedMap<Integer, Seal>, CompletableFuture<List<SealSummary>>> summaryFetcher) {
    this.environment = environment;
    this.summaryFetcher = summaryFetcher;
  }

  /** Returns a number that changes with the layouts. */
  long getChangeCount() {
    return changeCount;
  }

  Set<Long> listUnloadedDays() {
    return unloadedPlansByDay.keySet();
  }

  /** Returns the layouts of a day, in the order of their ranges. */
  List<DayLayout> listLayouts(long dayStartMs) {
    Day day = daysByStart.get(dayStartMs);
    return day == null ? List.of() : day.layouts;
  }

  /** Returns the starts of the days that have layouts. */
  NavigableSet<Long> listDays() {
    return Collections.unmodifiableNavigableSet(daysByStart.navigableKeySet());
  }

  boolean isRetired(long dayStartMs) {
    return CutoffGrid.fromSettings(environment.settings())
        .isRetired(dayStartMs, environment.clock().getWallTimeMs());
  }

  /** Forgets the days that {@code condition} accepts, and those that have been closed for long. */
  void removeDays(LongPredicate condition) {
    CutoffGrid newGrid = CutoffGrid.fromSettings(environment.settings());
    Predicate<Long> isRemoved =
        day -> !newGrid.equals(grid) || isRetired(day) || condition.test(day);
    changeCount += daysByStart.keySet().removeIf(isRemoved) ? 1 : 0;
    unloadedPlansByDay.keySet().removeIf(isRemoved);
    grid = newGrid;
  }

  /** Plans each listed day, and notes those whose layouts change. */
  void planDays(
      SortedMap<Integer, List<OpenDays>> replicasByShard,
      Function<SortedMap<Integer, Seal>, DayLayout.Inputs> inputsFactory) {
    removeDays(_ -> false);
    unloadedPlansByDay.clear();
    long minRowCount = Math.max(1, environment.settings().get(ServingSettings.RANGE_ROWS));
    replicasByShard.values().stream()
        .flatMap(List::stream)
        .flatMap(replica -> replica.days().stream())
        .map(OpenDays.Day::dayStartMs)
        .distinct()
        .filter(dayStartMs -> !isRetired(dayStartMs))
        .forEach(
            dayStartMs ->
                planDay(
                    new RangePlanner(
                        grid,
                        dayStartMs,
                        replicasByShard,
                        minRowCount,
                        StoreSettings.getMinTableDayRows(environment.topology())),
                    inputsFactory));
  }

  /** Fetches the summaries that the planned days lack. It never fails. */
  CompletableFuture<?> loadLayouts() {
    return Futures.collectAll(
        List.copyOf(unloadedPlansByDay.keySet()).stream().map(this::loadDay).toList());
  }

  private void planDay(
      RangePlanner planner, Function<SortedMap<Integer, Seal>, DayLayout.Inputs> inputsFactory) {
    long dayStartMs = planner.dayStartMs();
    Day known = daysByStart.get(dayStartMs);
    long commonCutoffMs = planner.findCommonCutoffMs();
    long cutoffMs =
        Math.max(commonCutoffMs, known == null ? SavedRange.START_MS : known.plan.cutoffMs);
    List<PlannedRange> ranges = planner.planRanges(cutoffMs).orElse(null);
    if (ranges != null && ranges.isEmpty() && commonCutoffMs == cutoffMs) {
      // A purge may have left too few rows.
      changeCount += daysByStart.remove(dayStartMs) == null ? 0 : 1;
    } else if (ranges != null && !ranges.isEmpty()) {
      PlannedRange first = ranges.getFirst();
      double dayShare = (double) first.countRows() / planner.minRowCount() / NOMINAL_RANGE_COUNT;
      Plan plan =
          new Plan(
              cutoffMs, ranges, inputsFactory.apply(first.sealsByShard()).forPartOfDay(dayShare));
      if (known == null || !known.plan.hasSameLayouts(plan)) {
        unloadedPlansByDay.put(dayStartMs, plan);
      }
    }
  }

  private CompletableFuture<Boolean> loadDay(long dayStartMs) {
    Plan plan = Objects.requireNonNull(unloadedPlansByDay.get(dayStartMs));
    return Futures.collectAll(
            plan.ranges.stream().map(range -> fetchSummary(dayStartMs, range)).toList())
        .handle(
            (summaries, failure) -> {
              if (failure != null) {
                LOGGER.debug("Loading the ranges of dayStartMs={} failed", dayStartMs, failure);
              } else if (unloadedPlansByDay.remove(dayStartMs, plan)) {
                daysByStart.put(
                    dayStartMs,
                    new Day(plan, summaries, createLayouts(dayStartMs, plan, summaries)));
                changeCount++;
              }
              return true;
            });
  }

  private CompletableFuture<SealSummary> fetchSummary(long dayStartMs, PlannedRange range) {
    Day known = daysByStart.get(dayStartMs);
    int index =
        known == null
            ? -1
            : known.plan.ranges.stream()
                .map(PlannedRange::sealsByShard)
                .toList()
                .indexOf(range.sealsByShard());
    return known != null && index >= 0
        ? CompletableFuture.completedFuture(known.summaries.get(index))
        : summaryFetcher.apply(range.sealsByShard()).thenApply(SealSummary::sumSummaries);
  }

  /**
   * All ranges have the slots of the first, because a report needs each slot's tables of all of
   * them.
   */
  private static List<DayLayout> createLayouts(
      long dayStartMs, Plan plan, List<SealSummary> summaries) {
    DayLayout first = new DayLayout(dayStartMs, plan.inputs, summaries.subList(0, 1));
    DigestMap laterBuckets =
        DigestMap.sumMaps(summaries.stream().skip(1).map(SealSummary::buckets).toList());
    return IntStream.range(0, summaries.size())
        .mapToObj(
            index ->
                first.forRange(
                    new DayLayout.Range(
                        plan.ranges.get(index), summaries.get(index), laterBuckets)))
        .toList();
  }
}
