package com.caravel.adrollup.store.compaction;

import com.caravel.adrollup.store.row.Grain;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.version.Partition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Size-tiered compaction within one UTC day. Small segments are merged until they are full, which
 * is half of maxSegmentRows. Full segments are not rewritten; only their rollups are merged
 * further.
 */
public record CompactionPolicy(int maxSegmentRows, int minRollupRows) {
  /** While a day receives rows, a merge must be this many times its largest input. */
  private static final double BUSY_GROWTH_FACTOR = 8;

  private static final double IDLE_GROWTH_FACTOR = 1.2;

  /** Segments below this share of maxSegmentRows, as a divisor, all count as equally large. */
  private static final int SMALLEST_TIER_DIVISOR = 1024;

  private static final int MAX_MERGE_WIDTH = 64;

  /** A day is rewritten if more than one row in this many is a retraction. */
  private static final int ROWS_PER_RETRACTION = 20;

  /** A day is rewritten if on average more full segments than this cover each time. */
  private static final int MAX_OVERLAP = 12;

  /**
   * Returns a job that merges some of partitions, which share a day and a dictionary.
   *
   * @param idle whether the day has stopped receiving rows, so that smaller gains are worth a merge
   */
  public Optional<CompactionJob> selectMerge(List<Partition> partitions, boolean idle) {
    double growthFactor = idle ? IDLE_GROWTH_FACTOR : BUSY_GROWTH_FACTOR;
    boolean fitsOneSegment = idle && Partition.countRows(partitions) <= maxSegmentRows;
    List<Partition> full = new ArrayList<>();
    List<Partition> dense = new ArrayList<>();
    List<Partition> sparse = new ArrayList<>();
    for (Partition partition : partitions) {
      List<Partition> category = isFull(partition) ? full : isDense(partition) ? dense : sparse;
      (fitsOneSegment ? sparse : category).add(partition);
    }
    return selectTier(dense, growthFactor, maxSegmentRows / 2)
        .or(() -> selectTier(sparse, growthFactor, maxSegmentRows))
        .map(job -> idle ? job : deferRollups(job))
        .or(() -> selectTier(full, growthFactor, Long.MAX_VALUE));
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

  public boolean needsRollups(Partition partition) {
    return partition.rollups() == null && partition.getRowCount() >= minRollupRows;
  }

  /**
   * Leaves the rollups out of a merge whose result is not full, unless most of its rows had them.
   */
  private CompactionJob deferRollups(CompactionJob job) {
    long rowCount = Partition.countRows(job.inputs());
    long rolledUpCount =
        Partition.countRows(
            job.inputs().stream().filter(input -> input.rollups() != null).toList());
    return 2 * rowCount >= maxSegmentRows || 2 * rolledUpCount > rowCount
        ? job
        : new CompactionJob(job.inputs(), CompactionJob.Kind.MERGE_SEGMENTS_ONLY);
  }

  private boolean isFull(Partition partition) {
    return 2 * partition.getRowCount() >= maxSegmentRows;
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
            .filter(metadata -> 2L * metadata.rows().rowCount() >= maxSegmentRows)
            .mapToLong(metadata -> metadata.maxTimeMs() - metadata.minTimeMs())
            .sum();
    return spanSumMs > MAX_OVERLAP * (Partition.findMaxTimeMs(day) - Partition.findMinTimeMs(day));
  }

  /**
   * Selects as many of the smallest candidates as possible whose merge grows the largest enough.
   *
   * @param triggerRowCount the total of candidates from which any growth is enough, or
   *     Long.MAX_VALUE to merge only their rollups
   */
  private Optional<CompactionJob> selectTier(
      List<Partition> candidates, double growthFactor, long triggerRowCount) {
    boolean rewritesSegments = triggerRowCount <= maxSegmentRows;
    boolean triggered = Partition.countRows(candidates) >= triggerRowCount;
    candidates.sort(Comparator.comparingLong(Partition::getRowCount));
    long totalRowCount = 0;
    long totalWeight = 0;
    int selectedCount = 0;
    for (int index = 0; index < Math.min(candidates.size(), MAX_MERGE_WIDTH); index++) {
      long rowCount = candidates.get(index).getRowCount();
      long weight = Math.max(rowCount, maxSegmentRows / SMALLEST_TIER_DIVISOR);
      totalRowCount += rowCount;
      totalWeight += weight;
      if (rewritesSegments && totalRowCount > maxSegmentRows) {
        break;
      }
      if (totalWeight >= growthFactor * weight || triggered) {
        selectedCount = index + 1;
      }
    }
    return selectedCount < 2
        ? Optional.empty()
        : Optional.of(
            new CompactionJob(
                List.copyOf(candidates.subList(0, selectedCount)),
                rewritesSegments
                    ? CompactionJob.Kind.MERGE_SEGMENTS
                    : CompactionJob.Kind.MERGE_ROLLUPS));
  }
}
