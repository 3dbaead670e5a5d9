package com.caravel.adrollup.store.archive;

import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.row.Grain;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.version.Partition;
import java.util.List;
import java.util.Optional;

/**
 * Selects the partitions whose rows move to the archive. Compaction never merges them again, so
 * later rows of their day stay local until there are enough of them.
 *
 * @param endMs days that end by this time are old enough
 * @param fullRowCount the size from which a partition moves, however large its day is
 */
public record ArchivePolicy(long endMs, long fullRowCount, Retention retention) {
  /** A further partition of a day moves once it has this share, as a divisor, of the day's rows. */
  private static final int MIN_SHARE_DIVISOR = 32;

  /** Returns a partition of day for which {@link ArchiveJob} has a step. */
  public Optional<Partition> selectPartition(List<Partition> day) {
    long minRowCount = Math.min(fullRowCount, Partition.countRows(day) / MIN_SHARE_DIVISOR);
    boolean old = Grain.DAY.getCellEnd(day.getFirst().getDayStartMs()) <= endMs;
    return day.stream()
        .filter(
            partition ->
                partition.hasArchivedRows()
                    ? isUnpurged(partition)
                        || !partition.segments().stream().allMatch(Segment::isArchived)
                    : old && !isUnpurged(partition) && partition.getRowCount() >= minRowCount)
        .findFirst();
  }

  private boolean isUnpurged(Partition partition) {
    return partition.purgedCount() < retention.purgedAdvertisers().size();
  }
}
