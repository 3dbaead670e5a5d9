package com.caravel.adrollup.store.lifecycle;

import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.StoreSettings;
import com.caravel.adrollup.store.archive.ArchiveSettings;
import com.caravel.adrollup.store.compaction.CompactionJob;
import com.caravel.adrollup.store.compaction.CompactionPolicy;
import com.caravel.adrollup.store.compaction.CutoffGroups;
import com.caravel.adrollup.store.compaction.DayAge;
import com.caravel.adrollup.store.compaction.RetentionPolicy;
import com.caravel.adrollup.store.version.Partition;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Applies the compaction and retention policies to the current version. For the event loop only.
 */
final class CompactionJobSelector {
  /** The flush intervals in which the last late events reach the files. */
  private static final int CLOSING_INTERVAL_COUNT = 3;

  /** Cutoffs keep partitions apart from this share of the largest segment on, as a divisor. */
  private static final int DIVIDED_PARTITION_DIVISOR = 64;

  /**
   * The tables of an idle day have reached its last cutoff once it has been stable for this many
   * periods.
   */
  private static final int DIVIDED_PERIOD_COUNT = 2;

  /** A large cube has at least this share of the largest segment, as a divisor. */
  private static final int LARGE_CUBE_DIVISOR = 4;

  private final StoreState state;

  CompactionJobSelector(StoreState state) {
    this.state = state;
  }

  /** Returns the day's partitions without the archived ones, which are compacted only to expire. */
  List<Partition> listCompactable(long dayStartMs) {
    List<Partition> day = getDay(dayStartMs);
    List<Partition> local = day.stream().filter(partition -> !partition.hasArchivedRows()).toList();
    if (dayStartMs >= state.getView().getDurableRetention().rawFloorMs()) {
      return local;
    }
    return local.size() == day.size() || state.getDirectory().archive().isHealthy()
        ? day
        : List.of();
  }

  /**
   * Returns all partitions of the day, or none if it has archived rows or retention will change it.
   */
  List<Partition> listSealable(long dayStartMs) {
    Retention retention = state.getView().progress().retention();
    List<Partition> day = getDay(dayStartMs);
    boolean isSealable =
        dayStartMs >= retention.rawFloorMs()
            && day.stream()
                .noneMatch(
                    partition ->
                        partition.hasArchivedRows()
                            || partition.purgedCount() < retention.purgedAdvertisers().size());
    return isSealable ? day : List.of();
  }

  /**
   * Returns whether the day is large enough for serving tables. Shards differ a little, so half of
   * this one's share counts.
   */
  boolean expectsServingTables(long dayStartMs) {
    Topology topology = state.getDirectory().environment().topology();
    return 2 * Partition.countRows(getDay(dayStartMs)) * topology.getActiveShards().size()
        >= StoreSettings.getMinTableDayRows(topology);
  }

  /** Returns whether the day's rows are old enough for a configured archive. */
  boolean isArchiveDue(long dayStartMs) {
    NodeEnvironment environment = state.getDirectory().environment();
    return !environment.settings().get(ArchiveSettings.URL).isEmpty()
        && environment.clock().getWallTimeMs() - Grain.DAY.getCellEnd(dayStartMs)
            >= environment.settings().getMillis(ArchiveSettings.AFTER);
  }

  /** Returns whether the day has expired, or has a local partition that is yet to be purged. */
  boolean mayNeedRemoval(long dayStartMs) {
    Retention retention = state.getView().getDurableRetention();
    return dayStartMs < retention.rawFloorMs()
        || getDay(dayStartMs).stream()
            .anyMatch(
                partition ->
                    partition.purgedCount() < retention.purgedAdvertisers().size()
                        && !partition.hasArchivedRows());
  }

  /** Returns a job that removes what retention no longer keeps. */
  Optional<CompactionJob> selectRemoval(List<Partition> available, boolean needsSpace) {
    Retention retention = state.getView().getDurableRetention();
    return groupByDictionary(available).stream()
        .flatMap(
            partitions -> RetentionPolicy.selectJob(partitions, retention, needsSpace).stream())
        .findFirst();
  }

  /** Returns a merge of the available partitions of a day whose other partitions are in a job. */
  Optional<CompactionJob> selectPartialMerge(
      List<Partition> available, Predicate<Partition> isCubeDue) {
    return selectInGenerations(available, partitions -> selectBusyJob(partitions, isCubeDue));
  }

  /** Returns a merge of some partitions of day, none of which is in a job. */
  Optional<CompactionJob> selectMerge(
      List<Partition> day, boolean idle, DayAge age, Predicate<Partition> isCubeDue) {
    CompactionPolicy policy = state.getLimits().compactionPolicy();
    return selectInGenerations(
        day,
        partitions -> {
          if (!idle) {
            return selectBusyJob(partitions, isCubeDue)
                .or(() -> policy.selectDayBuild(partitions, age));
          }
          CutoffGroups groups = createGroups(partitions.getFirst().getDayStartMs());
          if (age.stablePeriodCount() < DIVIDED_PERIOD_COUNT
              && groups.dividesLargePartitions(partitions)) {
            return groups.dividePartitions(partitions).stream()
                .flatMap(group -> policy.selectIdleJob(omitLargeCubes(group), age).stream())
                .findFirst();
          }
          Optional<CompactionJob> rewrite =
              isWholeDay(partitions) ? policy.selectRewrite(day, age) : Optional.empty();
          return rewrite.or(() -> policy.selectIdleJob(partitions, age));
        });
  }

  /**
   * Serving tables soon answer for the rows of one day's {@code group}, so joining its large cubes
   * would only delay those.
   */
  private List<Partition> omitLargeCubes(List<Partition> group) {
    long minRowCount = state.getLimits().compactionPolicy().maxSegmentRows() / LARGE_CUBE_DIVISOR;
    return expectsServingTables(group.getFirst().getDayStartMs())
        ? group.stream()
            .filter(partition -> !partition.hasCube() || partition.getRowCount() < minRowCount)
            .toList()
        : group;
  }

  /** A wrong clock costs only speed. */
  DayAge getDayAge(long dayStartMs, double stablePeriodCount) {
    NodeEnvironment environment = state.getDirectory().environment();
    long ageMs = environment.clock().getWallTimeMs() - Grain.DAY.getCellEnd(dayStartMs);
    return new DayAge(
        ageMs >= 0,
        ageMs
            >= environment.settings().getMillis(CommonSettings.MAX_LATENESS)
                + CLOSING_INTERVAL_COUNT * state.getLimits().flushIntervalMs(),
        stablePeriodCount);
  }

  private Optional<CompactionJob> selectBusyJob(
      List<Partition> partitions, Predicate<Partition> isCubeDue) {
    CompactionPolicy policy = state.getLimits().compactionPolicy();
    return createGroups(partitions.getFirst().getDayStartMs()).dividePartitions(partitions).stream()
        .flatMap(group -> policy.selectBusyJob(group, isCubeDue).stream())
        .findFirst();
  }

  /** Returns the cutoffs of the day of {@code timeMs}. A closed one gets no further ones. */
  CutoffGroups createGroups(long timeMs) {
    NodeEnvironment environment = state.getDirectory().environment();
    long nowMs = environment.clock().getWallTimeMs();
    return new CutoffGroups(
        getDayAge(Grain.DAY.getCellStart(timeMs), 0).isClosed()
            ? 0
            : environment.settings().getMillis(StoreSettings.CUTOFF_PERIOD),
        nowMs,
        state.getView().progress().watermarksMs().values().stream().reduce(nowMs, Math::min),
        state.getLimits().compactionPolicy().maxSegmentRows() / DIVIDED_PARTITION_DIVISOR);
  }

  private static Optional<CompactionJob> selectInGenerations(
      List<Partition> partitions, Function<List<Partition>, Optional<CompactionJob>> selection) {
    return partitions.stream().anyMatch(Partition::hasExpired)
        ? Optional.empty()
        : groupByDictionary(partitions).stream()
            .map(selection)
            .flatMap(Optional::stream)
            .findFirst();
  }

  private static Collection<List<Partition>> groupByDictionary(List<Partition> partitions) {
    return partitions.stream()
        .collect(
            Collectors.groupingBy(
                Partition::getDictionary, LinkedHashMap::new, Collectors.toList()))
        .values();
  }

  /** A rewrite of part of a day may leave its retractions, so it would repeat forever. */
  private boolean isWholeDay(List<Partition> partitions) {
    return partitions.size() == getDay(partitions.getFirst().getDayStartMs()).size();
  }

  /** A damaged day keeps its files until it is repaired. */
  private List<Partition> getDay(long dayStartMs) {
    return state.getQuarantine().isDamaged(dayStartMs)
        ? List.of()
        : state.getView().version().getDay(dayStartMs);
  }
}
