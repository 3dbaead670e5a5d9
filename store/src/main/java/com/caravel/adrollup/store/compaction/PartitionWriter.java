package com.caravel.adrollup.store.compaction;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.store.CorruptStoreException;
import com.caravel.adrollup.store.HourDigest;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.file.DataFile;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.store.rollup.RollupFile;
import com.caravel.adrollup.store.rollup.RollupInput;
import com.caravel.adrollup.store.rollup.RollupWriter;
import com.caravel.adrollup.store.row.Grain;
import com.caravel.adrollup.store.row.RowRun;
import com.caravel.adrollup.store.row.Sections;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.segment.SegmentBoundaries;
import com.caravel.adrollup.store.segment.SegmentWriter;
import com.caravel.adrollup.store.segment.TableScan;
import com.caravel.adrollup.store.version.Partition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;

/**
 * Writes the files of one flush or compaction. The caller owns one reference to each file of the
 * resulting partitions. Closing the writer before {@link #finishPartitions} deletes the files.
 */
public final class PartitionWriter implements AutoCloseable {
  private final StoreDirectory directory;
  private final List<Partition> partitions = new ArrayList<>();
  private final List<DataFile> createdFiles = new ArrayList<>();

  public PartitionWriter(StoreDirectory directory) {
    this.directory = directory;
  }

  /** Writes the outputs of job. Its inputs must stay pinned meanwhile. */
  public static List<Partition> runJob(
      StoreDirectory directory, CompactionJob job, CompactionPolicy policy, long rollupMemoryBytes)
      throws IOException {
    List<Segment> inputSegments = Partition.listSegments(job.inputs());
    try (PartitionWriter writer = new PartitionWriter(directory)) {
      if (job.rewritesSegments()) {
        writer.mergeSegments(inputSegments, policy.maxSegmentRows());
        for (int index = 0; index < writer.partitions.size(); index++) {
          Partition merged = writer.partitions.get(index);
          if (policy.needsRollups(merged)) {
            writer.partitions.set(
                index,
                writer.writeRollups(List.of(merged), policy.minRollupRows(), rollupMemoryBytes));
          }
        }
        return writer.finishPartitions();
      }
      writer.partitions.add(
          writer.writeRollups(job.inputs(), policy.minRollupRows(), rollupMemoryBytes));
      List<Partition> outputs = writer.finishPartitions();
      inputSegments.forEach(segment -> segment.getFile().retain());
      return outputs;
    }
  }

  /**
   * Writes one segment for each non-empty time range between boundariesMs and the starts of days.
   */
  public void writeSegments(
      Dictionary dictionary, List<RowRun> runs, NavigableSet<Long> boundariesMs)
      throws IOException {
    long fromMs = RowRun.findFirstTimeMs(runs, Long.MIN_VALUE);
    while (fromMs != Long.MAX_VALUE) {
      long toMs =
          Math.min(
              Grain.DAY.getCellEnd(fromMs),
              Objects.requireNonNullElse(boundariesMs.higher(fromMs), Long.MAX_VALUE));
      Segment segment =
          SegmentWriter.writeSegment(directory, dictionary, RowRun.sliceRuns(runs, fromMs, toMs));
      createdFiles.add(segment.getFile());
      partitions.add(new Partition(List.of(segment), null));
      fromMs = RowRun.findFirstTimeMs(runs, toMs);
    }
  }

  /** Makes the files' names durable, so that a manifest may refer to them. */
  public List<Partition> finishPartitions() throws IOException {
    directory.getDisk().syncDirectory(StoreDirectory.PATH);
    createdFiles.clear();
    return partitions;
  }

  @Override
  public void close() {
    createdFiles.forEach(DataFile::discard);
  }

  private void mergeSegments(List<Segment> segments, int maxSegmentRows) throws IOException {
    List<RowRun> runs =
        segments.stream().flatMap(segment -> segment.createRuns(null).stream()).toList();
    writeSegments(
        segments.getFirst().getDictionary(),
        runs,
        SegmentBoundaries.findQuantiles(runs, maxSegmentRows));
    List<HourDigest> expectedDigests = Segment.sumDigests(segments).getDigests();
    List<HourDigest> actualDigests =
        Segment.sumDigests(Partition.listSegments(partitions)).getDigests();
    if (!actualDigests.equals(expectedDigests)) {
      String message =
          "Merged segments have digests=%s, expected %s".formatted(actualDigests, expectedDigests);
      directory.corruptionListener().accept(message);
      throw new CorruptStoreException(message);
    }
  }

  /** Returns one partition that has the segments of inputs and new rollups of them all. */
  private Partition writeRollups(List<Partition> inputs, int minRows, long memoryBytes)
      throws IOException {
    Partition union = new Partition(Partition.listSegments(inputs), null);
    ReadBuffers buffers = new ReadBuffers();
    try (RollupWriter writer =
        new RollupWriter(
            directory,
            union.getDictionary(),
            union.getMinTimeMs(),
            union.getMaxTimeMs(),
            minRows,
            memoryBytes)) {
      for (int advertiserCode : union.listAdvertiserCodes(buffers)) {
        writer.addAdvertiser(
            advertiserCode,
            inputs.stream()
                .map(input -> createRollupInput(input, advertiserCode, buffers))
                .toList());
      }
      RollupFile rollups = writer.finishFile();
      createdFiles.add(rollups.getFile());
      return new Partition(union.segments(), rollups);
    }
  }

  private static RollupInput createRollupInput(
      Partition partition, int advertiserCode, ReadBuffers buffers) {
    long advertiser = partition.getDictionary().getLong(Dimension.ADVERTISER, advertiserCode);
    List<TableScan> rawScans = new ArrayList<>();
    for (Segment segment : partition.segments()) {
      segment.addScan(
          buffers,
          Sections.getLiveSection(advertiserCode),
          advertiser,
          Long.MIN_VALUE,
          Long.MAX_VALUE,
          rawScans);
    }
    RollupFile rollups = partition.rollups();
    return new RollupInput(
        rawScans,
        rollups == null ? List.of() : rollups.findRollups(buffers, advertiserCode, advertiser, 0));
  }
}
