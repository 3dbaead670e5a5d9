package com.caravel.adrollup.store.compaction;

import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.cube.CubeFile;
import com.caravel.adrollup.store.version.Partition;
import java.util.List;
import java.util.Optional;

/** Selects the jobs that remove from the disk what a {@link Retention} no longer keeps. */
public final class RetentionPolicy {
  private RetentionPolicy() {}

  /**
   * Returns a job for some of partitions, which share a day and a dictionary.
   *
   * @param needsSpace whether to delete the cubes of expired rows before their rollups are written
   */
  public static Optional<CompactionJob> selectJob(
      List<Partition> partitions, Retention retention, boolean needsSpace) {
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
    List<Partition> withCubes =
        partitions.stream().filter(partition -> partition.rollups() instanceof CubeFile).toList();
    if (needsSpace && !withCubes.isEmpty()) {
      return Optional.of(new CompactionJob(withCubes, CompactionJob.Kind.DELETE_CUBES));
    }
    boolean hasSegments = !Partition.listSegments(partitions).isEmpty();
    return hasSegments || unpurged.isPresent()
        ? Optional.of(new CompactionJob(partitions, CompactionJob.Kind.EXPIRE_SEGMENTS))
        : Optional.empty();
  }
}
