package com.caravel.adrollup.serving.lifecycle;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.serving.placement.ServingSettings;
import com.caravel.adrollup.serving.placement.TableKey;
import com.caravel.adrollup.serving.placement.TablePlacement;
import com.caravel.adrollup.serving.shard.SealProtocol;
import com.caravel.adrollup.serving.shard.SealProtocol.Seal;
import com.caravel.adrollup.serving.shard.SealProtocol.SealSummary;
import com.caravel.adrollup.store.AdvertiserZones;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.StoreSettings;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's view of which tables should exist, and on which nodes. Nodes may disagree for a poll
 * interval, which costs only time. Confined to the event loop.
 */
public final class LayoutCatalog {
  private static final Logger LOGGER = LoggerFactory.getLogger(LayoutCatalog.class);
  private static final long SUMMARY_TIMEOUT_MS = 5_000;

  // After a shard has sealed a day again, the rebuild waits for the next one about as long as
  // sealing takes.
  private static final long SEALED_ROWS_PER_POLL = 10_000_000;
  private static final long MIN_RESEAL_POLL_COUNT = 6;

  /** A day's present inputs, whose layout is due at {@code endPoll} unless they change first. */
  private record ResealWait(DayLayout.Inputs inputs, long endPoll) {}

  private final NodeEnvironment environment;
  private final SealMonitor monitor;
  private final OpenDayCatalog openDays;
  private final NavigableMap<Long, DayLayout> layoutsByDay = new TreeMap<>();

  /** The inputs of the days whose layout is missing or outdated. */
  private final NavigableMap<Long, DayLayout.Inputs> unloadedInputsByDay = new TreeMap<>();

  /** Null until a replica of every shard has answered one poll. */
  private SealMonitor.@Nullable ClusterDays days;

  private Map<Long, ResealWait> waitsByDay = new HashMap<>();
  private AdvertiserZones zones = AdvertiserZones.UTC;
  private long pollCount;
  private TablePlacement placement;
  private long monitorChangeCount = -1;
  private long topologyVersion = -1;
  private long changeCount;

  public LayoutCatalog(NodeEnvironment environment) {
    this.environment = environment;
    monitor = new SealMonitor(environment);
    openDays = new OpenDayCatalog(environment, this::fetchSummaries);
    placement = new TablePlacement(environment.topology(), Set.of());
  }

  /** Polls the replicas, and updates the placement and the layouts. Calls must not overlap. */
  public CompletableFuture<?> updateCatalog() {
    return monitor
        .pollReplicas()
        .thenCompose(
            _ -> {
              TablePlacement newPlacement =
                  new TablePlacement(environment.topology(), monitor.listAbsentNodes());
              if (!newPlacement.hasSameNodes(placement)) {
                placement = newPlacement;
                changeCount++;
              }
              pollCount++;
              if (waitsByDay.values().stream().anyMatch(wait -> wait.endPoll() == pollCount)
                  || monitorChangeCount != monitor.getChangeCount()
                  || topologyVersion != environment.topology().version()) {
                monitorChangeCount = monitor.getChangeCount();
                topologyVersion = environment.topology().version();
                monitor.describeDays().ifPresent(this::compareDays);
              }
              openDays.removeDays(this::isWithoutTables);
              Iterator<Long> unloadedDays =
                  List.copyOf(unloadedInputsByDay.descendingKeySet()).iterator();
              return Futures.repeatWhile(
                  environment.loop(),
                  () ->
                      unloadedDays.hasNext()
                          ? loadLayout(unloadedDays.next())
                          : CompletableFuture.completedFuture(false));
            })
        .thenCompose(_ -> openDays.loadLayouts());
  }

  public void setZones(AdvertiserZones newZones) {
    zones = newZones;
  }

  AdvertiserZones getZones() {
    return zones;
  }

  public TablePlacement getPlacement() {
    return placement;
  }

  /** Returns the layouts of the days that overlap [fromMs, toMs), by their start. */
  public SortedMap<Long, DayLayout> getLayouts(long fromMs, long toMs) {
    return Collections.unmodifiableSortedMap(
        layoutsByDay.subMap(Grain.DAY.getCellStart(fromMs), toMs));
  }

  /** Works like {@link #getLayouts} for the tables of open days. A day can have both kinds. */
  public SortedMap<Long, DayLayout> getOpenLayouts(long fromMs, long toMs) {
    SortedMap<Long, DayLayout> layouts = new TreeMap<>();
    openDays
        .listDays()
        .subSet(Grain.DAY.getCellStart(fromMs), toMs)
        .forEach(day -> layouts.put(day, openDays.listLayouts(day).getLast()));
    return layouts;
  }

  /** Returns whether a node answered the last poll. */
  public boolean isReachable(String nodeName) {
    return monitor.isReachable(nodeName);
  }

  /**
   * Returns the number of days whose tables are not known yet, which is at least 1 before the first
   * complete poll.
   *
   * @param localSeals the present seals of this node's replica
   */
  public int countUnplannedDays(List<Seal> localSeals) {
    Set<Long> unplannedDays = new HashSet<>(unloadedInputsByDay.keySet());
    unplannedDays.addAll(openDays.listUnloadedDays());
    waitsByDay.forEach(
        (day, wait) -> {
          if (pollCount < wait.endPoll()) {
            unplannedDays.add(day);
          }
        });
    for (Seal seal : localSeals) {
      if (monitor.hasMissedSeal(environment.nodeName(), seal)) {
        unplannedDays.add(seal.dayStartMs());
      }
    }
    return Math.max(unplannedDays.size(), days == null ? 1 : 0);
  }

  /** Returns the layouts whose tables should be built. */
  List<TableLayout> listLayouts() {
    List<TableLayout> layouts = new ArrayList<>(layoutsByDay.values());
    layouts.addAll(
        MultiDayLayout.listLayouts(
            layoutsByDay, environment.settings().get(ServingSettings.SPAN_DAYS)));
    openDays.listDays().forEach(day -> layouts.addAll(listRangeLayouts(day)));
    return layouts;
  }

  /**
   * Returns the one of {@link #listLayouts} for the first day and range of {@code key}, or null.
   */
  @Nullable DayLayout findLayout(TableKey key) {
    return key.saved().isSealed()
        ? layoutsByDay.get(key.dayStartMs())
        : listRangeLayouts(key.dayStartMs()).stream()
            .filter(layout -> layout.getSavedRange().equals(key.saved()))
            .findFirst()
            .orElse(null);
  }

  /**
   * Returns whether {@link #listLayouts} has all tables that the rows of {@code key} should have.
   */
  boolean isPlanned(TableKey key) {
    return key.saved().isSealed()
        ? key.streamDays().allMatch(layoutsByDay::containsKey)
        : listRangeLayouts(key.dayStartMs()).stream()
            .anyMatch(layout -> layout.getSavedRange().toMs() >= key.saved().toMs());
  }

  /**
   * Returns whether the day of a sealed table's {@code key} keeps an earlier layout, because a
   * shard has no seal of it now. An archived day stays so after a split.
   */
  boolean lacksSeals(TableKey key) {
    return key.saved().isSealed()
        && days != null
        && !days.sealsByDay().containsKey(key.dayStartMs());
  }

  /** Returns whether the rows of {@code key} are known to need no table. */
  boolean isWithoutTables(TableKey key) {
    return key.streamDays().anyMatch(this::isWithoutTables)
        || (!key.saved().isSealed() && openDays.isRetired(key.dayStartMs()));
  }

  /** Returns a number that changes with the layouts, the placement or {@link #isWithoutTables}. */
  long getChangeCount() {
    return changeCount + openDays.getChangeCount();
  }

  /**
   * A sealed day gets no further tables of ranges. Those that it has answer until they are retired.
   */
  private List<DayLayout> listRangeLayouts(long dayStartMs) {
    return layoutsByDay.containsKey(dayStartMs) ? List.of() : openDays.listLayouts(dayStartMs);
  }

  /** Returns whether a day is known to be expired, archived or empty. */
  private boolean isWithoutTables(long dayStartMs) {
    return dayStartMs < environment.settings().get(RetentionSettings.RAW_FLOOR)
        || (days != null
            && !days.sealsByDay().containsKey(dayStartMs)
            && !days.pendingDays().contains(dayStartMs));
  }

  /**
   * Returns the replica at {@code rotation} among those that have {@code seal} and are not {@code
   * avoidedNodes}, or throws.
   */
  String selectReplica(int shardId, Seal seal, long rotation, List<String> avoidedNodes) {
    List<String> replicas = new ArrayList<>(monitor.listReplicas(shardId, seal));
    replicas.removeAll(avoidedNodes);
    if (replicas.isEmpty()) {
      throw ServiceException.unavailable(
          "seal_unavailable",
          "No replica of shard=%d outside avoidedNodes=%s has %s"
              .formatted(shardId, avoidedNodes, seal),
          SUMMARY_TIMEOUT_MS);
    }
    return replicas.get(Math.floorMod(rotation, replicas.size()));
  }

  /** A day that is being sealed again keeps its layout, since most of its tables stay valid. */
  private void compareDays(SealMonitor.ClusterDays newDays) {
    days = newDays;
    changeCount++;
    layoutsByDay.keySet().removeIf(this::isWithoutTables);
    unloadedInputsByDay.clear();
    Map<Long, ResealWait> previousWaits = waitsByDay;
    waitsByDay = new HashMap<>();
    newDays
        .sealsByDay()
        .forEach(
            (day, seals) -> {
              DayLayout.Inputs inputs = createInputs(seals);
              DayLayout layout = layoutsByDay.get(day);
              if (layout != null
                  && awaitsReseals(day, layout.getInputs(), inputs)
                  && recordWait(day, inputs, previousWaits.get(day))) {
                return;
              }
              if (!isWithoutTables(day) && (layout == null || !layout.getInputs().equals(inputs))) {
                unloadedInputsByDay.put(day, inputs);
              }
            });
    openDays.planDays(newDays.openDaysByShard(), this::createInputs);
  }

  /**
   * Returns whether some shards have sealed a day again, and others are about to. One rebuild then
   * follows all.
   */
  private boolean awaitsReseals(long dayStartMs, DayLayout.Inputs known, DayLayout.Inputs current) {
    return !known.equals(current)
        && known.withSeals(current.sealsByShard()).equals(current)
        && known.sealsByShard().keySet().equals(current.sealsByShard().keySet())
        && known.sealsByShard().entrySet().stream()
            .anyMatch(
                seal ->
                    seal.getValue().equals(current.sealsByShard().get(seal.getKey()))
                        && monitor.hasGrownDay(seal.getKey(), dayStartMs));
  }

  /** Returns whether the day still waits. */
  private boolean recordWait(
      long dayStartMs, DayLayout.Inputs inputs, @Nullable ResealWait previous) {
    long rowCount =
        inputs.sealsByShard().values().stream()
            .mapToLong(seal -> seal.digest().rowCount())
            .max()
            .orElse(0);
    ResealWait wait =
        previous != null && previous.inputs().equals(inputs)
            ? previous
            : new ResealWait(
                inputs,
                pollCount + Math.max(MIN_RESEAL_POLL_COUNT, rowCount / SEALED_ROWS_PER_POLL));
    waitsByDay.put(dayStartMs, wait);
    return pollCount < wait.endPoll();
  }

  private DayLayout.Inputs createInputs(SortedMap<Integer, Seal> sealsByShard) {
    Settings settings = environment.settings();
    return new DayLayout.Inputs(
        sealsByShard,
        settings.get(RetentionSettings.PURGED_ADVERTISERS),
        environment.topology().schema().listRollupDimensions(),
        StoreSettings.getMinTableDayRows(environment.topology()),
        settings.get(ServingSettings.PARTITION_ROWS),
        Topology.REPLICATION_FACTOR * environment.topology().getActiveShards().size());
  }

  private CompletableFuture<List<SealSummary>> fetchSummaries(
      SortedMap<Integer, Seal> sealsByShard) {
    return Futures.collectAll(
        sealsByShard.entrySet().stream()
            .map(
                seal ->
                    Futures.invokeSafely(
                            () ->
                                environment
                                    .rpc()
                                    .call(
                                        selectReplica(
                                            seal.getKey(),
                                            seal.getValue(),
                                            environment.random().nextLong(),
                                            List.of()),
                                        Lane.BACKLOG,
                                        SealProtocol.SUMMARIZE,
                                        Message.of(seal.getValue()),
                                        SUMMARY_TIMEOUT_MS))
                        .thenApply(Message::body))
            .toList());
  }

  /** Returns false after a timeout, so that a silent replica does not delay the next poll. */
  private CompletableFuture<Boolean> loadLayout(long dayStartMs) {
    DayLayout.Inputs inputs = Objects.requireNonNull(unloadedInputsByDay.get(dayStartMs));
    return fetchSummaries(inputs.sealsByShard())
        .handle(
            (summaries, failure) -> {
              if (failure != null) {
                LOGGER.debug("Loading the layout of dayStartMs={} failed", dayStartMs, failure);
                return Futures.unwrap(failure) instanceof ServiceException;
              }
              layoutsByDay.put(dayStartMs, new DayLayout(dayStartMs, inputs, summaries));
              unloadedInputsByDay.remove(dayStartMs);
              changeCount++;
              return true;
            });
  }
}
