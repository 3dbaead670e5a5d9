package com.caravel.adrollup.store.compaction;

import com.caravel.adrollup.store.row.Grain;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.version.Partition;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * Size-tiered compaction within one UTC day. Small segments are merged, mostly in one pass. Large
 * ones, such as those of a full memtable, are not rewritten; only their rollups are merged.
 */
public record CompactionPolicy(int maxSegmentRows, int minRollupRows) {
  /** While a day receives rows, a merge must be this many times its largest input. */
  private static final double BUSY_GROWTH_FACTOR = 8;

  /** Dense segments do not overlap, so many can wait for one merge without slowing lookups. */
  private static final double DENSE_GROWTH_FACTOR = 32;

  private static final double IDLE_GROWTH_FACTOR = 1.2;

  /** Dense segments of at least this share of maxSegmentRows, as a divisor, are not rewritten. */
  private static final int LARGE_SEGMENT_DIVISOR = 12;

  /** An idle day always merges its partitions below this share of maxSegmentRows, as a divisor. */
  private static final int TINY_PARTITION_DIVISOR = 64;

  /** An idle day keeps up to this many other segments that are not large. */
  private static final int MAX_IDLE_SMALL_SEGMENTS = 12;

  /** Large segments get rollups once they have this share of maxSegmentRows, as a divisor. */
  private static final int FIRST_ROLLUP_DIVISOR = 4;

  /** Segments below this share of maxSegmentRows, as a divisor, all count as equally large. */
  private static final int SMALLEST_TIER_DIVISOR = 1024;

  private static final int MAX_MERGE_WIDTH = 64;

  /** A closed day's cube is built again once the rows outside it reach this share, as a divisor. */
  private static final int CLOSED_DELTA_DIVISOR = 512;

  /** A day is rewritten if more than one row in this many is a retraction. */
  private static final int ROWS_PER_RETRACTION = 20;

  /** A day is rewritten if on average more full segments than this cover each time. */
  private static final int MAX_OVERLAP = 12;

  /**
   * Returns a job for some of partitions, which share a dictionary and a day that receives rows.
   *
   * @param isOverdue whether a partition has waited so long for a merge that it gets rollups first
   */
  public Optional<CompactionJob> selectBusyJob(
      List<Partition> partitions, Predicate<Partition> isOverdue) {
    List<Partition> large = filterPartitions(partitions, this::isLarge);
    List<Partition> small = filterPartitions(partitions, Predicate.not(this::isLarge));
    List<Partition> dense = filterPartitions(small, this::isDense);
    List<Partition> sparse = filterPartitions(small, Predicate.not(this::isDense));
    boolean hasManyRawRows =
        Partition.countRows(listWithoutRollups(large)) >= maxSegmentRows / FIRST_ROLLUP_DIVISOR;
    return selectSegmentMerge(dense, DENSE_GROWTH_FACTOR, maxSegmentRows / 2)
        .or(() -> selectSegmentMerge(sparse, BUSY_GROWTH_FACTOR, maxSegmentRows))
        .or(() -> selectFirstRollups(large, isOverdue.or(_ -> hasManyRawRows)))
        .or(() -> selectFirstRollups(dense, isOverdue))
        .or(() -> selectFirstRollups(sparse, isOverdue))
        .or(
            () ->
                createRollupJob(
                    selectRollupTier(
                        filterPartitions(large, partition -> partition.hasCube()),
                        BUSY_GROWTH_FACTOR)));
  }

  /** Works like {@link #selectBusyJob} for a day that has stopped receiving rows. */
  public Optional<CompactionJob> selectIdleJob(List<Partition> partitions, boolean isClosed) {
    List<Partition> tiny =
        filterPartitions(
            partitions,
            partition -> partition.getRowCount() < maxSegmentRows / TINY_PARTITION_DIVISOR);
    return selectSegmentMerge(tiny, IDLE_GROWTH_FACTOR, maxSegmentRows)
        .or(() -> selectSurplusMerge(filterPartitions(partitions, Predicate.not(this::isLarge))))
        .or(() -> isClosed ? selectClosedJob(partitions) : Optional.empty())
        .or(() -> selectIdleRollups(partitions));
  }

  /**
   * Returns a job that gives a day which gets no more live events one cube. Rollups shrink with
   * density, so even a partition of a few late rows adds much to every query.
   */
  private Optional<CompactionJob> selectClosedJob(List<Partition> partitions) {
    long largestRowCount = partitions.stream().mapToLong(Partition::getRowCount).max().orElse(0);
    return (Partition.countRows(partitions) - largestRowCount) * CLOSED_DELTA_DIVISOR
            > largestRowCount
        ? createRollupJob(partitions)
        : Optional.empty();
  }

  /**
   * Returns a job that rewrites all partitions of a day, if that cancels or separates many rows.
   */
  public Optional<CompactionJob> selectRewrite(List<Partition> day) {
    long retractionCount = day.stream().mapToLong(Partition::getRetractionCount).sum();
    boolean worthwhile =
        retractionCount * ROWS_PER_RETRACTION > Partition.countRows(day) || hasDeepOverlap(day);
    return worthwhile
        ? Optional.of(new CompactionJob(day, CompactionJob.Kind.MERGE_SEGMENTS))
        : Optional.empty();
  }

  /** Returns the size from which a dense segment is not rewritten. */
  public int getLargeSegmentRows() {
    return Math.ceilDiv(maxSegmentRows, LARGE_SEGMENT_DIVISOR);
  }

  public boolean needsRollups(Partition partition) {
    return !partition.hasCube() && partition.getRowCount() >= minRollupRows;
  }

  private Optional<CompactionJob> selectSurplusMerge(List<Partition> small) {
    if (Partition.listSegments(small).size() <= MAX_IDLE_SMALL_SEGMENTS) {
      return Optional.empty();
    }
    Predicate<Partition> staysApart =
        Partition.countRows(small) <= maxSegmentRows ? _ -> false : this::isDense;
    return selectSegmentMerge(
            filterPartitions(small, staysApart), IDLE_GROWTH_FACTOR, maxSegmentRows / 2)
        .or(
            () ->
                selectSegmentMerge(
                    filterPartitions(small, staysApart.negate()),
                    IDLE_GROWTH_FACTOR,
                    maxSegmentRows));
  }

  /** Joins the partitions without rollups, those that are no larger, and any complete tier. */
  private Optional<CompactionJob> selectIdleRollups(List<Partition> partitions) {
    long maxRowCount =
        selectRollupTier(partitions, IDLE_GROWTH_FACTOR).stream()
            .mapToLong(Partition::getRowCount)
            .reduce(Partition.countRows(listWithoutRollups(partitions)), Math::max);
    return createRollupJob(
        filterPartitions(partitions, partition -> partition.getRowCount() <= maxRowCount));
  }

  private Optional<CompactionJob> selectFirstRollups(
      List<Partition> candidates, Predicate<Partition> isDue) {
    List<Partition> inputs = listWithoutRollups(candidates);
    return inputs.stream().anyMatch(isDue) ? createRollupJob(inputs) : Optional.empty();
  }

  private Optional<CompactionJob> createRollupJob(List<Partition> inputs) {
    return inputs.isEmpty() || Partition.countRows(inputs) < minRollupRows
        ? Optional.empty()
        : Optional.of(new CompactionJob(inputs, CompactionJob.Kind.MERGE_ROLLUPS));
  }

  private static List<Partition> listWithoutRollups(List<Partition> partitions) {
    return filterPartitions(partitions, partition -> !partition.hasCube());
  }

  private static List<Partition> filterPartitions(
      List<Partition> partitions, Predicate<Partition> predicate) {
    return partitions.stream().filter(predicate).toList();
  }

  private boolean isLarge(Partition partition) {
    return 2 * partition.getRowCount() >= maxSegmentRows
        || (isDense(partition) && getMeanSegmentRows(partition) >= getLargeSegmentRows());
  }

  private static long getMeanSegmentRows(Partition partition) {
    return partition.getRowCount() / partition.segments().size();
  }

  /**
   * Returns whether a full segment of this density spans under a quarter of a day. Merging such a
   * segment with a sparse one, of late rows, would make all lookups in the day probe its filter.
   */
  private boolean isDense(Partition partition) {
    long spanMs =
        Math.max(
            Duration.ofMinutes(1).toMillis(), partition.getMaxTimeMs() - partition.getMinTimeMs());
    return partition.getRowCount() * Grain.DAY.getWidthMs() >= 4 * spanMs * maxSegmentRows;
  }

  private boolean hasDeepOverlap(List<Partition> day) {
    long spanSumMs =
        Partition.listSegments(day).stream()
            .map(Segment::getMetadata)
            .filter(metadata -> metadata.rows().rowCount() >= getLargeSegmentRows())
            .mapToLong(metadata -> metadata.maxTimeMs() - metadata.minTimeMs())
            .sum();
    return spanSumMs > MAX_OVERLAP * (Partition.findMaxTimeMs(day) - Partition.findMinTimeMs(day));
  }

  /**
   * Selects as many of the smallest segments as possible whose merge grows the largest enough. The
   * result gets rollups at once only if most of its rows had them.
   *
   * @param triggerRowCount the total of candidates from which any growth is enough
   */
  private Optional<CompactionJob> selectSegmentMerge(
      List<Partition> candidates, double growthFactor, long triggerRowCount) {
    boolean triggered = Partition.countRows(candidates) >= triggerRowCount;
    List<Partition> sorted = listSmallest(candidates, CompactionPolicy::getMeanSegmentRows);
    long totalRowCount = 0;
    long totalWeight = 0;
    int selectedCount = 0;
    for (int index = 0; index < sorted.size(); index++) {
      Partition candidate = sorted.get(index);
      long weight = Math.max(getMeanSegmentRows(candidate), maxSegmentRows / SMALLEST_TIER_DIVISOR);
      totalRowCount += candidate.getRowCount();
      totalWeight += weight * candidate.segments().size();
      if (totalRowCount <= maxSegmentRows && (totalWeight >= growthFactor * weight || triggered)) {
        selectedCount = index + 1;
      }
    }
    if (selectedCount < 2) {
      return Optional.empty();
    }
    List<Partition> inputs = sorted.subList(0, selectedCount);
    boolean hadRollups =
        2 * Partition.countRows(listWithoutRollups(inputs)) < Partition.countRows(inputs);
    return Optional.of(
        new CompactionJob(
            inputs,
            hadRollups
                ? CompactionJob.Kind.MERGE_SEGMENTS
                : CompactionJob.Kind.MERGE_SEGMENTS_ONLY));
  }

  /**
   * Returns as many of the smallest candidates as possible whose union grows the largest enough.
   */
  private static List<Partition> selectRollupTier(List<Partition> candidates, double growthFactor) {
    List<Partition> tier = listSmallest(candidates, Partition::getRowCount);
    long totalRowCount = Partition.countRows(tier);
    while (!tier.isEmpty() && totalRowCount < growthFactor * tier.getLast().getRowCount()) {
      totalRowCount -= tier.getLast().getRowCount();
      tier = tier.subList(0, tier.size() - 1);
    }
    return tier;
  }

  private static List<Partition> listSmallest(
      List<Partition> candidates, ToLongFunction<Partition> size) {
    return candidates.stream()
        .sorted(Comparator.comparingLong(size))
        .limit(MAX_MERGE_WIDTH)
        .toList();
  }
}
