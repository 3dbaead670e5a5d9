package com.caravel.adrollup.store.lifecycle;

import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.compaction.CompactionJob;
import com.caravel.adrollup.store.compaction.CompactionPolicy;
import com.caravel.adrollup.store.compaction.RetentionPolicy;
import com.caravel.adrollup.store.row.Grain;
import com.caravel.adrollup.store.version.Partition;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Applies the compaction and retention policies to the current version. For the event loop only.
 */
final class CompactionJobSelector {
  private final StoreState state;

  CompactionJobSelector(StoreState state) {
    this.state = state;
  }

  /** Returns the day's partitions without the archived ones, which are compacted only to expire. */
  List<Partition> listCompactable(long dayStartMs) {
    List<Partition> day =
        state
            .getView()
            .version()
            .getDays(dayStartMs, dayStartMs + 1)
            .getOrDefault(dayStartMs, List.of());
    List<Partition> local = day.stream().filter(partition -> !partition.hasArchivedRows()).toList();
    if (dayStartMs >= state.getView().getDurableRetention().rawFloorMs()) {
      return local;
    }
    return local.size() == day.size() || state.getDirectory().archive().isHealthy()
        ? day
        : List.of();
  }

  /** Returns a job that removes what retention no longer keeps. */
  Optional<CompactionJob> selectRemoval(List<Partition> available) {
    Retention retention = state.getView().getDurableRetention();
    return groupByDictionary(available).stream()
        .flatMap(partitions -> RetentionPolicy.selectJob(partitions, retention).stream())
        .findFirst();
  }

  /** Returns a merge of available partitions of one day; settled means idle and without a job. */
  Optional<CompactionJob> selectMerge(
      List<Partition> available, boolean settled, Predicate<Partition> isRollupDue) {
    if (available.stream().anyMatch(Partition::hasExpired)) {
      return Optional.empty();
    }
    CompactionPolicy policy = state.getLimits().compactionPolicy();
    Collection<List<Partition>> generations = groupByDictionary(available);
    Optional<CompactionJob> rewrite =
        settled && generations.size() == 1 && !hasArchivedRows(available.getFirst().getDayStartMs())
            ? policy.selectRewrite(available)
            : Optional.empty();
    return rewrite.or(
        () ->
            generations.stream()
                .map(
                    partitions ->
                        settled
                            ? policy.selectIdleJob(
                                partitions, isClosed(partitions.getFirst().getDayStartMs()))
                            : policy.selectBusyJob(partitions, isRollupDue))
                .flatMap(Optional::stream)
                .findFirst());
  }

  /** The last late events arrive shortly before a day closes. A wrong clock costs only speed. */
  private boolean isClosed(long dayStartMs) {
    NodeEnvironment environment = state.getDirectory().environment();
    return environment.clock().getWallTimeMs() - Grain.DAY.getCellEnd(dayStartMs)
        >= environment.settings().getMillis(CommonSettings.MAX_LATENESS) * 63 / 64;
  }

  private static Collection<List<Partition>> groupByDictionary(List<Partition> partitions) {
    return partitions.stream()
        .collect(
            Collectors.groupingBy(
                Partition::getDictionary, LinkedHashMap::new, Collectors.toList()))
        .values();
  }

  /** A rewrite cannot cancel the retractions of archived rows, so it would repeat forever. */
  private boolean hasArchivedRows(long dayStartMs) {
    return state.getView().version().hasArchivedRows(dayStartMs, dayStartMs + 1);
  }
}
