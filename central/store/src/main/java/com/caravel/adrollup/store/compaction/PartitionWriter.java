package com.caravel.adrollup.store.compaction;

import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.HourDigest;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.file.DataFile;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.store.row.DigestAccumulator;
import com.caravel.adrollup.store.row.RowRun;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.segment.SegmentWriter;
import com.caravel.adrollup.store.segment.SummaryFile;
import com.caravel.adrollup.store.version.Partition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;

/**
 * Writes the files of one flush or compaction. Closing it before {@link #finishPartitions} deletes
 * them.
 */
public final class PartitionWriter implements AutoCloseable {
  private final StoreDirectory directory;
  private final List<DataFile> createdFiles = new ArrayList<>();

  public PartitionWriter(StoreDirectory directory) {
    this.directory = directory;
  }

  /**
   * Writes one segment for each non-empty time range between boundariesMs and the starts of days.
   *
   * @param knownDigests those of runs, divided at boundariesMs; if it is empty, they are computed
   */
  public List<Segment> writeSegments(
      Dictionary dictionary,
      List<RowRun> runs,
      NavigableSet<Long> boundariesMs,
      DigestAccumulator knownDigests)
      throws IOException {
    List<Segment> segments = new ArrayList<>();
    long fromMs = RowRun.findFirstTimeMs(runs, Long.MIN_VALUE);
    while (fromMs != Long.MAX_VALUE) {
      long toMs =
          Math.min(
              Grain.DAY.getCellEnd(fromMs),
              Objects.requireNonNullElse(boundariesMs.higher(fromMs), Long.MAX_VALUE));
      segments.add(
          writeSegment(
              dictionary,
              RowRun.sliceRuns(runs, fromMs, toMs),
              knownDigests.getDigests(fromMs, toMs)));
      fromMs = RowRun.findFirstTimeMs(runs, toMs);
    }
    return segments;
  }

  /** See {@link SegmentWriter#writeSegment}. */
  Segment writeSegment(Dictionary dictionary, List<RowRun> runs, List<HourDigest> knownDigests)
      throws IOException {
    Segment segment = SegmentWriter.writeSegment(directory, dictionary, runs, knownDigests);
    createdFiles.add(segment.getFile());
    return segment;
  }

  SummaryFile addSummary(SummaryFile summary) {
    createdFiles.add(summary.getFile());
    return summary;
  }

  /**
   * Makes the new files' names durable, so that a manifest may refer to them, and gives the caller
   * one reference to each file of partitions, new or not.
   */
  public List<Partition> finishPartitions(List<Partition> partitions) throws IOException {
    directory.getDisk().syncDirectory(StoreDirectory.PATH);
    Partition.listFiles(partitions).forEach(DataFile::retain);
    createdFiles.forEach(DataFile::release);
    createdFiles.clear();
    return partitions;
  }

  @Override
  public void close() {
    createdFiles.forEach(DataFile::discard);
  }
}
