package com.caravel.adrollup.store.version;

import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.archive.ArchivedFile;
import com.caravel.adrollup.store.file.DataFile;
import com.caravel.adrollup.store.segment.Segment;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** Holds one reference to each file of some partitions, for as long as a version refers to it. */
final class FileGroup {
  private final List<Partition> partitions;
  private final List<DataFile> files;
  private final Version.Sizes sizes;
  private final List<ArchivedFile> archivedFiles;
  private final List<Long> archivedDayEndsMs;
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  FileGroup(List<Partition> partitions) {
    this.partitions = partitions;
    files = Partition.listFiles(partitions);
    files.forEach(DataFile::retain);
    sizes = computeSizes(Partition.listSegments(partitions), files);
    archivedFiles =
        files.stream().flatMap(file -> Stream.ofNullable(file.getArchivedFile())).toList();
    archivedDayEndsMs =
        partitions.stream()
            .filter(Partition::hasArchivedRows)
            .map(partition -> Grain.DAY.getCellEnd(partition.getDayStartMs()))
            .toList();
  }

  /** Returns a reference to a group of newPartitions, which is this one if they are its own. */
  FileGroup shareOrCreate(List<Partition> newPartitions) {
    if (!newPartitions.equals(partitions)) {
      return new FileGroup(newPartitions);
    }
    referenceCount.incrementAndGet();
    return this;
  }

  /** Returns the totals, without any dictionary. */
  Version.Sizes getSizes() {
    return sizes;
  }

  List<ArchivedFile> getArchivedFiles() {
    return archivedFiles;
  }

  List<Long> getArchivedDayEndsMs() {
    return archivedDayEndsMs;
  }

  void release() {
    if (referenceCount.decrementAndGet() == 0) {
      files.forEach(DataFile::release);
    }
  }

  private static Version.Sizes computeSizes(List<Segment> segments, List<DataFile> files) {
    long segmentBytes =
        segments.stream().mapToLong(segment -> segment.getFile().getEntry().sizeBytes()).sum();
    long filterBytes =
        segments.stream()
                .filter(Segment::hasLocalFilter)
                .mapToLong(segment -> segment.getMetadata().filterWordCount())
                .sum()
            * Long.BYTES;
    return new Version.Sizes(
        segments.stream().mapToLong(segment -> segment.getMetadata().eventCount()).sum(),
        segments.size(),
        segmentBytes - filterBytes,
        filterBytes,
        files.stream().mapToLong(file -> file.getEntry().sizeBytes()).sum() - segmentBytes,
        0);
  }
}
