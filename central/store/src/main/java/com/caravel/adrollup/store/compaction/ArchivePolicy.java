package com.caravel.adrollup.store.compaction;

import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.cube.CubeFile;
import com.caravel.adrollup.store.file.DataFile;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.version.Partition;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Selects the files that move to the archive. Compaction never merges their partitions again, so
 * later rows of their day stay local until there are enough of them.
 *
 * @param endMs the segments of days that end by this time are old enough
 * @param cubeEndMs the same for cubes, which follow their segments
 * @param fullRowCount the size from which a partition moves, however large its day is
 */
public record ArchivePolicy(long endMs, long cubeEndMs, long fullRowCount, Retention retention) {
  /** A further partition of a day moves once it has this share, as a divisor, of the day's rows. */
  private static final int MIN_SHARE_DIVISOR = 32;

  /**
   * Returns a partition of day that has archived rows and awaits a purge. Compaction skips those.
   */
  public Optional<Partition> selectPurge(List<Partition> day) {
    return day.stream().filter(Partition::hasArchivedRows).filter(this::isUnpurged).findFirst();
  }

  public Optional<ArchiveJob> selectJob(List<Partition> day) {
    long minRowCount = Math.min(fullRowCount, Partition.countRows(day) / MIN_SHARE_DIVISOR);
    long dayEndMs = Grain.DAY.getCellEnd(day.getFirst().getDayStartMs());
    return day.stream()
        .filter(partition -> !isUnpurged(partition))
        .filter(
            partition ->
                dayEndMs <= endMs
                    && (partition.hasArchivedRows() || partition.getRowCount() >= minRowCount))
        .flatMap(
            partition ->
                listDueFiles(partition, dayEndMs)
                    .filter(file -> file.getArchivedFile() == null)
                    .map(file -> new ArchiveJob(partition, file)))
        .findFirst();
  }

  /** Returns whether the day of job has the age from which its segments move. */
  public boolean isOldEnough(ArchiveJob job) {
    return Grain.DAY.getCellEnd(job.input().getDayStartMs()) <= endMs;
  }

  private Stream<DataFile> listDueFiles(Partition partition, long dayEndMs) {
    Stream<DataFile> segments = partition.segments().stream().map(Segment::getFile);
    return dayEndMs <= cubeEndMs && partition.rollups() instanceof CubeFile cube
        ? Stream.concat(segments, Stream.of(cube.getFile()))
        : segments;
  }

  private boolean isUnpurged(Partition partition) {
    return partition.purgedCount() < retention.purgedAdvertisers().size();
  }
}
