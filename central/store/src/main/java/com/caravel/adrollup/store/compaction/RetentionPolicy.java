package com.caravel.adrollup.store.compaction;

import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.version.Partition;
import java.util.List;
import java.util.Optional;

/** Selects the jobs that remove from the disk what a {@link Retention} no longer keeps. */
public final class RetentionPolicy {
  private RetentionPolicy() {}

  /** Returns a job for some of partitions, which share a day and a dictionary. */
  public static Optional<CompactionJob> selectJob(List<Partition> partitions, Retention retention) {
    long dayStartMs = partitions.getFirst().getDayStartMs();
    if (dayStartMs < retention.rollupFloorMs()) {
      return Optional.of(new CompactionJob(partitions, CompactionJob.Kind.DELETE));
    }
    Optional<Partition> unpurged =
        partitions.stream()
            .filter(partition -> partition.purgedCount() < retention.purgedAdvertisers().size())
            .findFirst();
    if (dayStartMs >= retention.rawFloorMs()) {
      return unpurged.map(
          partition -> new CompactionJob(List.of(partition), CompactionJob.Kind.PURGE));
    }
    boolean hasSegments = !Partition.listSegments(partitions).isEmpty();
    return hasSegments || unpurged.isPresent()
        ? Optional.of(new CompactionJob(partitions, CompactionJob.Kind.EXPIRE_SEGMENTS))
        : Optional.empty();
  }
}
