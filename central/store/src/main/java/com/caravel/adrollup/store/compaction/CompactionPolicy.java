package com.caravel.adrollup.store.compaction;

import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.cube.CubeFactory;
import com.caravel.adrollup.store.cube.CubeFile;
import com.caravel.adrollup.store.cube.CubeInput;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.version.Partition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * Size-tiered compaction within one UTC day. Small segments are merged, mostly in one pass. Large
 * ones, such as those of a full memtable, are not rewritten; they only get a common cube. A cube
 * sums those of its inputs, until it is so much larger that it needs other tables.
 * journal/cube-compaction.md models the tiers, and journal/summed-cubes.md measures them.
 *
 * @param hasServingTables whether large open days have them, so that few reports read their cubes
 */
public record CompactionPolicy(int maxSegmentRows, int minRollupRows, boolean hasServingTables) {
  /**
   * Sums lack the finer rollups that more rows pay for, so a partition of this many times the rows
   * for which its inputs' tables were chosen gets its cube from raw rows.
   */
  private static final int MAX_SUMMED_GROWTH = 24;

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

  /** Segments get a provisional cube once they have this many times minRollupRows. */
  private static final int PROVISIONAL_ROW_FACTOR = 1024;

  private static final int MAX_MERGE_WIDTH = 64;

  private static final long MAX_GROUP_GAP_MS = Duration.ofMinutes(10).toMillis();
  private static final int MAX_GROUP_COUNT = 8;

  /** A batch of jobs has up to this share of maxSegmentRows, as a divisor. */
  private static final int BATCH_DIVISOR = 32;

  private static final int MAX_BATCH_JOB_COUNT = 64;

  /** A cube of more than maxSegmentRows must grow by this factor until its day is stable. */
  private static final double UNSTABLE_GROWTH_FACTOR = 2;

  /** A day is rewritten if more than one row in this many is a retraction. */
  private static final int ROWS_PER_RETRACTION = 20;

  /** A day is rewritten if on average more full segments than this cover each time. */
  private static final int MAX_OVERLAP = 12;

  /**
   * Replicas have the same rows of an idle day, so sealing waits this long for a day to be idle.
   */
  private static final int MAX_SEAL_DELAY_PERIOD_COUNT = 12;

  private static final int SEALED_SEGMENT_FACTOR = 8;

  /** The heap that a segment's filter and block index take while it is written. */
  private static final int WRITER_BYTES_PER_ROW = 5;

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
        Partition.countRows(listWithoutCube(large)) >= maxSegmentRows / FIRST_ROLLUP_DIVISOR;
    List<List<Partition>> denseGroups = groupByTime(dense);
    // The groups together wait for no more rows than one would.
    int triggerRowCount =
        Math.max(2 * getLargeSegmentRows(), maxSegmentRows / 2 / Math.max(1, denseGroups.size()));
    return selectFirst(
            denseGroups,
            group ->
                selectSegmentMerge(group, DENSE_GROWTH_FACTOR, triggerRowCount)
                    .map(CompactionPolicy::omitInputsWithoutCube))
        .or(() -> selectSegmentMerge(sparse, BUSY_GROWTH_FACTOR, maxSegmentRows))
        .map(this::replaceProvisionalCubes)
        .or(
            () ->
                selectFirst(
                    groupByTime(listWithoutCube(large)),
                    group -> selectFirstCube(group, isOverdue.or(_ -> hasManyRawRows))))
        .or(
            () ->
                selectFirst(
                    denseGroups,
                    group -> selectFirstCube(group, isOverdue).map(this::mergeIfLarge)))
        .or(
            () ->
                selectFirst(
                    groupByTime(
                        filterPartitions(
                            partitions, input -> input.rollups() == null && isDense(input))),
                    this::selectProvisionalCube))
        .or(() -> selectFirstCube(sparse, isOverdue))
        .or(() -> selectProvisionalCube(filterPartitions(sparse, input -> input.rollups() == null)))
        .or(
            () ->
                createCubeJob(
                    selectCubeTier(
                        filterPartitions(large, partition -> partition.hasCube()),
                        BUSY_GROWTH_FACTOR)));
  }

  /**
   * Reports read the newest rows from the shards, and would spend most of their time on those of
   * the largest advertisers that wait for a first cube.
   */
  private Optional<CompactionJob> selectProvisionalCube(List<Partition> inputs) {
    long rowCount = Partition.countRows(inputs);
    return rowCount >= (long) PROVISIONAL_ROW_FACTOR * minRollupRows && rowCount <= maxSegmentRows
        ? Optional.of(new CompactionJob(inputs, CompactionJob.Kind.BUILD_PROVISIONAL_CUBE))
        : Optional.empty();
  }

  /**
   * A large merge would get its first cube next. It builds that itself if its inputs have
   * provisional ones, so that reports never go back to their raw rows.
   */
  private CompactionJob replaceProvisionalCubes(CompactionJob merge) {
    long rowCount = Partition.countRows(merge.inputs());
    return rowCount >= maxSegmentRows / FIRST_ROLLUP_DIVISOR
            && 2
                    * Partition.countRows(
                        filterPartitions(merge.inputs(), input -> input.rollups() == null))
                < rowCount
        ? new CompactionJob(merge.inputs(), CompactionJob.Kind.MERGE_SEGMENTS)
        : merge;
  }

  /**
   * Segments that would soon be merged anyway are merged before their first cube, which saves a
   * sum.
   */
  private CompactionJob mergeIfLarge(CompactionJob job) {
    long rowCount = Partition.countRows(job.inputs());
    return rowCount >= maxSegmentRows / FIRST_ROLLUP_DIVISOR
            && rowCount <= maxSegmentRows
            && job.inputs().size() > 1
        ? new CompactionJob(job.inputs(), CompactionJob.Kind.MERGE_SEGMENTS)
        : job;
  }

  /** Leaves the newest inputs for a later merge if the cube of the others is then only a sum. */
  private static CompactionJob omitInputsWithoutCube(CompactionJob job) {
    List<Partition> inputs = filterPartitions(job.inputs(), Partition::hasCube);
    return job.kind() == CompactionJob.Kind.MERGE_SEGMENTS && inputs.size() > 1
        ? new CompactionJob(inputs, job.kind())
        : job;
  }

  /**
   * Divides partitions at the gaps between their times, unless there are many. Senders that replay
   * different hours then get their own segments, whose filters only their own rows must probe.
   */
  private static List<List<Partition>> groupByTime(List<Partition> partitions) {
    List<List<Partition>> groups = new ArrayList<>();
    long endMs = Long.MIN_VALUE;
    for (Partition partition : sortBySize(partitions, Partition::getMinTimeMs)) {
      if (partition.getMinTimeMs() > endMs) {
        groups.add(new ArrayList<>());
      }
      groups.getLast().add(partition);
      endMs = Math.max(endMs, partition.getMaxTimeMs() + MAX_GROUP_GAP_MS);
    }
    return groups.size() > MAX_GROUP_COUNT ? List.of(partitions) : groups;
  }

  private static Optional<CompactionJob> selectFirst(
      List<List<Partition>> groups, Function<List<Partition>, Optional<CompactionJob>> selection) {
    return groups.stream().map(selection).flatMap(Optional::stream).findFirst();
  }

  /** Works like {@link #selectBusyJob} for a day that has stopped receiving rows. */
  public Optional<CompactionJob> selectIdleJob(List<Partition> partitions, DayAge age) {
    List<Partition> tiny =
        filterPartitions(
            partitions,
            partition -> partition.getRowCount() < maxSegmentRows / TINY_PARTITION_DIVISOR);
    return selectSegmentMerge(tiny, IDLE_GROWTH_FACTOR, maxSegmentRows)
        .or(() -> selectSurplusMerge(filterPartitions(partitions, Predicate.not(this::isLarge))))
        .or(() -> selectDayBuild(partitions, age))
        .or(() -> selectIdleCube(partitions));
  }

  /**
   * Returns a job that gives all partitions of an ended day one cube, even if it still receives a
   * few rows. Rollups shrink with density, so every further partition adds much to each query. The
   * fewer rows are outside the largest partition, the longer the day must have been stable.
   */
  public Optional<CompactionJob> selectDayBuild(List<Partition> partitions, DayAge age) {
    long largestRowCount = partitions.stream().mapToLong(Partition::getRowCount).max().orElse(0);
    return isRebuildDue(largestRowCount, Partition.countRows(partitions) - largestRowCount, age)
        ? createCubeJob(partitions)
        : Optional.empty();
  }

  private static boolean isRebuildDue(long largestRowCount, long otherRowCount, DayAge age) {
    boolean hasGrown =
        age.isClosed()
            ? DayAge.isSignificantGrowth(otherRowCount, largestRowCount)
            : largestRowCount + otherRowCount >= IDLE_GROWTH_FACTOR * largestRowCount;
    return hasGrown
        && age.hasEnded()
        && age.isStable()
        && otherRowCount * age.stablePeriodCount() >= largestRowCount;
  }

  /**
   * Returns the inputs of a cube of partitions that sums theirs, or none if it should read all
   * rows.
   */
  public List<CubeInput> selectSummedInputs(List<Partition> partitions) {
    List<CubeInput> inputs =
        partitions.stream()
            .map(
                input ->
                    new CubeInput(
                        input.segments(), input.hasCube() ? (CubeFile) input.rollups() : null))
            .toList();
    long rowCount = Partition.countRows(partitions);
    long plannedRowCount = CubeInput.getMeanPlannedRowCount(inputs);
    boolean isSummed =
        (hasServingTables && rowCount > maxSegmentRows)
            ? plannedRowCount > 0
            : rowCount <= MAX_SUMMED_GROWTH * plannedRowCount
                && Partition.findMaxTimeMs(partitions) - Partition.findMinTimeMs(partitions)
                    < CubeFactory.MIN_DAY_SPAN_MS;
    return isSummed ? inputs : List.of();
  }

  /** Returns whether all partitions of a day should be sealed, for the first time or again. */
  public boolean isSealDue(List<Partition> day, DayAge age, boolean isIdle) {
    long sealedRowCount = Partition.countRows(filterPartitions(day, Partition::isSealed));
    return age.isClosed()
        && (isIdle || age.stablePeriodCount() >= MAX_SEAL_DELAY_PERIOD_COUNT)
        && isRebuildDue(sealedRowCount, Partition.countRows(day) - sealedRowCount, age);
  }

  /** Returns the size up to which a sealed day's segments grow, given the heap of one task. */
  public int getSealedSegmentRows(long taskMemoryBytes) {
    return Math.clamp(
        taskMemoryBytes / WRITER_BYTES_PER_ROW, 2, SEALED_SEGMENT_FACTOR * maxSegmentRows);
  }

  /**
   * Returns whether jobs are so small that one worker should run them all and commit them once. A
   * commit writes the manifest, which takes longer than merging a few thousand rows.
   */
  public boolean isSmallBatch(List<CompactionJob> jobs) {
    return jobs.size() <= MAX_BATCH_JOB_COUNT
        && jobs.stream().noneMatch(this::isLongJob)
        && Partition.countRows(CompactionJob.listInputs(jobs)) <= maxSegmentRows / BATCH_DIVISOR;
  }

  /** Returns whether job may run for minutes, or be one of very many, without serving new rows. */
  public boolean isLongJob(CompactionJob job) {
    return switch (job.kind()) {
      case PURGE, EXPIRE_SEGMENTS -> true;
      case DELETE, DELETE_CUBES, BUILD_PROVISIONAL_CUBE -> false;
      case MERGE_SEGMENTS, MERGE_SEGMENTS_ONLY ->
          Partition.countRows(job.inputs()) > maxSegmentRows;
      case BUILD_CUBE ->
          Partition.countRows(filterPartitions(job.inputs(), input -> input.rollups() != null))
              > maxSegmentRows;
    };
  }

  /**
   * Returns the number of job's inputs that count as a backlog of flushes while it cannot start.
   */
  public int countBacklog(CompactionJob job) {
    return isLongJob(job)
        ? 0
        : switch (job.kind()) {
          case MERGE_SEGMENTS, MERGE_SEGMENTS_ONLY -> job.inputs().size();
          case BUILD_PROVISIONAL_CUBE -> 0;
          default -> filterPartitions(job.inputs(), input -> input.rollups() == null).size();
        };
  }

  /**
   * Returns a job that rewrites all partitions of a day, if that cancels or separates many rows.
   */
  public Optional<CompactionJob> selectRewrite(List<Partition> day, DayAge age) {
    if (!age.isStable() && Partition.countRows(day) > maxSegmentRows) {
      return Optional.empty();
    }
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
  private Optional<CompactionJob> selectIdleCube(List<Partition> partitions) {
    long totalRowCount = Partition.countRows(partitions);
    List<Partition> candidates =
        filterPartitions(
            partitions,
            partition ->
                partition.getRowCount()
                    <= Math.max(maxSegmentRows, totalRowCount / UNSTABLE_GROWTH_FACTOR));
    long maxRowCount =
        selectCubeTier(candidates, IDLE_GROWTH_FACTOR).stream()
            .mapToLong(Partition::getRowCount)
            .reduce(Partition.countRows(listWithoutCube(partitions)), Math::max);
    return createCubeJob(
        filterPartitions(partitions, partition -> partition.getRowCount() <= maxRowCount));
  }

  private Optional<CompactionJob> selectFirstCube(
      List<Partition> candidates, Predicate<Partition> isDue) {
    List<Partition> inputs = listWithoutCube(candidates);
    return inputs.stream().anyMatch(isDue) ? createCubeJob(inputs) : Optional.empty();
  }

  private Optional<CompactionJob> createCubeJob(List<Partition> inputs) {
    return inputs.isEmpty() || Partition.countRows(inputs) < minRollupRows
        ? Optional.empty()
        : Optional.of(new CompactionJob(inputs, CompactionJob.Kind.BUILD_CUBE));
  }

  private static List<Partition> listWithoutCube(List<Partition> partitions) {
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
    List<Partition> sorted = sortBySize(candidates, CompactionPolicy::getMeanSegmentRows);
    long totalRowCount = 0;
    long totalWeight = 0;
    int selectedCount = 0;
    for (int index = 0; index < Math.min(sorted.size(), MAX_MERGE_WIDTH); index++) {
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
        2 * Partition.countRows(listWithoutCube(inputs)) < Partition.countRows(inputs);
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
  private static List<Partition> selectCubeTier(List<Partition> candidates, double growthFactor) {
    List<Partition> tier = sortBySize(candidates, Partition::getRowCount);
    long totalRowCount = Partition.countRows(tier);
    while (!tier.isEmpty() && totalRowCount < growthFactor * tier.getLast().getRowCount()) {
      totalRowCount -= tier.getLast().getRowCount();
      tier = tier.subList(0, tier.size() - 1);
    }
    return tier;
  }

  private static List<Partition> sortBySize(
      List<Partition> candidates, ToLongFunction<Partition> size) {
    return candidates.stream().sorted(Comparator.comparingLong(size)).toList();
  }
}
