package com.caravel.adrollup.store.compaction;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.store.CellGrid;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.HourDigest;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.cube.CubeFactory;
import com.caravel.adrollup.store.cube.CubeFile;
import com.caravel.adrollup.store.cube.CubeInput;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.error.CorruptStoreException;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.store.rollup.LongTermRollup;
import com.caravel.adrollup.store.rollup.RollupInput;
import com.caravel.adrollup.store.rollup.RollupWriter;
import com.caravel.adrollup.store.row.DigestAccumulator;
import com.caravel.adrollup.store.row.RowRun;
import com.caravel.adrollup.store.row.Sections;
import com.caravel.adrollup.store.segment.SavedTimeIndex;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.segment.SegmentBoundaries;
import com.caravel.adrollup.store.segment.TableScan;
import com.caravel.adrollup.store.version.Partition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.stream.Stream;

/** Writes the outputs of compaction jobs, on a worker. */
public record JobRunner(
    StoreDirectory directory,
    CompactionPolicy policy,
    long rollupMemoryBytes,
    Retention retention,
    CubeFactory cubes) {
  /**
   * Returns the outputs, with one reference to each file. The inputs must stay pinned meanwhile.
   */
  public List<Partition> runJob(CompactionJob job) throws IOException {
    try (PartitionWriter writer = new PartitionWriter(directory)) {
      return writer.finishPartitions(
          switch (job.kind()) {
            case MERGE_SEGMENTS, MERGE_SEGMENTS_ONLY -> mergeSegments(job, writer);
            case BUILD_CUBE ->
                List.of(buildCube(job.inputs(), policy.selectSummedInputs(job.inputs()), writer));
            case BUILD_PROVISIONAL_CUBE ->
                List.of(
                    joinPartitions(
                        job.inputs(),
                        cubes.buildProvisionalCube(Partition.listSegments(job.inputs())),
                        writer));
            case PURGE -> purgePartition(job.inputs().getFirst(), writer);
            case EXPIRE_SEGMENTS -> expirePartitions(job.inputs(), writer);
            case DELETE_CUBES ->
                job.inputs().stream()
                    .map(input -> input.withFiles(input.segments(), null, input.purgedCount()))
                    .toList();
            case DELETE -> List.of();
          });
    }
  }

  private List<Partition> mergeSegments(CompactionJob job, PartitionWriter writer)
      throws IOException {
    List<Segment> inputs = Partition.listSegments(job.inputs());
    List<Segment> outputs = writeMergedSegments(inputs, policy.maxSegmentRows(), writer);
    SavedTimeIndex.prepareOutputs(inputs, outputs);
    return createOutputs(
        job.inputs().getFirst(),
        outputs,
        job.kind() == CompactionJob.Kind.MERGE_SEGMENTS,
        job.inputs().stream().allMatch(this::keepsEvents)
            ? policy.selectSummedInputs(job.inputs())
            : List.of(),
        writer);
  }

  /** Returns whether a merge leaves the events of each of input's sections as they are. */
  private boolean keepsEvents(Partition input) {
    ReadBuffers buffers = new ReadBuffers();
    return input.purgedCount() == retention.purgedAdvertisers().size()
        && input.segments().stream()
            .filter(segment -> segment.getMetadata().retractionCount() > 0)
            .flatMapToInt(segment -> segment.listSections(buffers))
            .allMatch(sectionId -> Sections.getEventWeight(sectionId) >= 0);
  }

  private List<Partition> purgePartition(Partition input, PartitionWriter writer)
      throws IOException {
    List<Segment> affected = input.segments().stream().filter(this::hasPurgedRows).toList();
    if (affected.isEmpty()) {
      return List.of(
          input.withFiles(input.segments(), input.rollups(), retention.purgedAdvertisers().size()));
    }
    // A cube's build also writes temporary tables.
    boolean isIncremental =
        !input.hasArchivedRows()
            && directory.getDisk().getUsableBytes()
                < 2
                    * Partition.sumFileBytes(
                        List.of(input.withFiles(affected, input.rollups(), 0)));
    List<Segment> rewritten = isIncremental ? affected.subList(0, 1) : affected;
    List<Segment> segments = new ArrayList<>();
    for (Segment segment : input.segments()) {
      cubes.cancellationCheck().run();
      segments.addAll(
          rewritten.contains(segment)
              ? writeMergedSegments(List.of(segment), Integer.MAX_VALUE, writer)
              : List.of(segment));
    }
    // Further jobs purge the other segments, and then build the cube and seal the day again.
    return isIncremental && !segments.isEmpty()
        ? List.of(new Partition(List.copyOf(segments), null, input.purgedCount()))
        : createOutputs(input, segments, input.rollups() != null, List.of(), writer);
  }

  private boolean hasPurgedRows(Segment segment) {
    cubes.cancellationCheck().run();
    return segment.createRuns(null).stream()
        .anyMatch(run -> retention.isPurged(run.getAdvertiser()));
  }

  /** Returns one partition of segments, which have no purged rows, or none if there are none. */
  private List<Partition> createOutputs(
      Partition input,
      List<Segment> segments,
      boolean withCube,
      List<CubeInput> cubeInputs,
      PartitionWriter writer)
      throws IOException {
    if (segments.isEmpty()) {
      return List.of();
    }
    Partition output = input.withFiles(segments, null, retention.purgedAdvertisers().size());
    return List.of(
        withCube && output.getRowCount() >= policy.minRollupRows()
            ? buildCube(List.of(output), cubeInputs, writer)
            : output);
  }

  private List<Segment> writeMergedSegments(
      List<Segment> inputs, int maxRowCount, PartitionWriter writer) throws IOException {
    List<RowRun> runs = new ArrayList<>();
    List<RowRun> purgedRuns = new ArrayList<>();
    for (Segment input : inputs) {
      input
          .createRuns(null)
          .forEach(run -> (retention.isPurged(run.getAdvertiser()) ? purgedRuns : runs).add(run));
    }
    Dictionary dictionary = inputs.getFirst().getDictionary();
    List<HourDigest> inputDigests = Segment.sumDigests(inputs).getDigests();
    NavigableSet<Long> boundariesMs = SegmentBoundaries.findQuantiles(runs, maxRowCount);
    if (boundariesMs.isEmpty() && purgedRuns.isEmpty()) {
      // Digests are additive, so one output that has all the rows inherits their sum.
      Segment merged = writer.writeSegment(dictionary, runs, inputDigests);
      checkOutput(
          inputs,
          "eventCount",
          merged.getMetadata().eventCount(),
          inputs.stream().mapToLong(input -> input.getMetadata().eventCount()).sum());
      return List.of(merged);
    }
    List<Segment> segments =
        writer.writeSegments(dictionary, runs, boundariesMs, new DigestAccumulator());
    DigestAccumulator digests = Segment.sumDigests(segments);
    digests.addRuns(purgedRuns);
    checkOutput(inputs, "digests", digests.getDigests(), inputDigests);
    return segments;
  }

  private <T> void checkOutput(List<Segment> inputs, String name, T actual, T expected) {
    if (!actual.equals(expected)) {
      String message = "Merged segments have %s=%s, expected %s".formatted(name, actual, expected);
      directory
          .corruptionListener()
          .reportWrongRows(
              Grain.DAY.getCellStart(inputs.getFirst().getMetadata().minTimeMs()), message);
      throw new CorruptStoreException(message);
    }
  }

  private Partition buildCube(
      List<Partition> inputs, List<CubeInput> cubeInputs, PartitionWriter writer)
      throws IOException {
    return joinPartitions(
        inputs, cubes.buildCube(Partition.listSegments(inputs), cubeInputs), writer);
  }

  private static Partition joinPartitions(
      List<Partition> inputs, CubeFile cube, PartitionWriter writer) {
    return inputs
        .getFirst()
        .withFiles(
            Partition.listSegments(inputs),
            writer.addSummary(cube),
            inputs.stream().mapToInt(Partition::purgedCount).min().orElseThrow());
  }

  /**
   * Expires only one segment if the disk may lack space for all rollups. A later job that has the
   * space merges the resulting rollups with those of the remaining segments.
   */
  private List<Partition> expirePartitions(List<Partition> inputs, PartitionWriter writer)
      throws IOException {
    Partition first =
        inputs.stream()
            .filter(input -> !input.hasExpired() && !input.hasArchivedRows())
            .findFirst()
            .orElse(null);
    if (first == null || directory.getDisk().getUsableBytes() >= Partition.sumFileBytes(inputs)) {
      return List.of(expireSegments(inputs, writer));
    }
    List<Segment> segments = first.segments();
    List<Partition> outputs = new ArrayList<>(inputs);
    outputs.remove(first);
    outputs.add(
        expireSegments(
            List.of(first.withFiles(segments.subList(0, 1), null, first.purgedCount())), writer));
    if (segments.size() > 1) {
      outputs.add(
          new Partition(
              List.copyOf(segments.subList(1, segments.size())), null, first.purgedCount()));
    }
    return outputs;
  }

  private Partition expireSegments(List<Partition> inputs, PartitionWriter writer)
      throws IOException {
    ReadBuffers buffers = RollupWriter.createBuffers(rollupMemoryBytes);
    try (RollupWriter rollups = startRollups(inputs)) {
      for (int advertiserCode : Partition.listAdvertiserCodes(inputs, buffers)) {
        int liveSection = Sections.getLiveSection(advertiserCode);
        long advertiser = Sections.getAdvertiser(inputs.getFirst().getDictionary(), liveSection);
        if (!retention.isPurged(advertiser)) {
          int midnightQuarter =
              CellGrid.findMidnightQuarter(
                  cubes.zones(), advertiser, inputs.getFirst().getDayStartMs());
          for (int sectionId :
              new int[] {liveSection, Sections.getRetractionSection(liveSection)}) {
            rollups.writeLongTermRollups(
                sectionId, createRollupInputs(inputs, sectionId, buffers), midnightQuarter);
          }
        }
      }
      return new Partition(
          List.of(), writer.addSummary(rollups.finishFile()), retention.purgedAdvertisers().size());
    }
  }

  private RollupWriter startRollups(List<Partition> inputs) throws IOException {
    List<DimensionGroup> dropped =
        inputs.stream().flatMap(input -> input.listDroppedGroups().stream()).toList();
    List<DimensionGroup> rawOnly =
        LongTermRollup.listRawOnlyGroups(directory.environment().topology().schema());
    return new RollupWriter(
        directory,
        inputs.getFirst().getDictionary(),
        inputs.stream().flatMap(input -> input.getMeasures().stream()).toList(),
        Stream.concat(
                dropped.stream(),
                inputs.stream().flatMap(input -> input.getDeclaredGroups().stream()))
            .toList(),
        Stream.concat(dropped.stream(), rawOnly.stream()).toList(),
        Partition.findMinTimeMs(inputs),
        Partition.findMaxTimeMs(inputs),
        rollupMemoryBytes);
  }

  private static List<RollupInput> createRollupInputs(
      List<Partition> partitions, int sectionId, ReadBuffers buffers) {
    long advertiser = Sections.getAdvertiser(partitions.getFirst().getDictionary(), sectionId);
    List<RollupInput> inputs = new ArrayList<>();
    for (Partition partition : partitions) {
      List<TableScan> rawScans = new ArrayList<>();
      for (Segment segment : partition.segments()) {
        segment.addScan(buffers, sectionId, advertiser, Long.MIN_VALUE, Long.MAX_VALUE, rawScans);
      }
      inputs.add(
          new RollupInput(
              rawScans,
              partition.findRollups(buffers, sectionId, advertiser, 0),
              group -> partition.findDeclaredRollups(group, buffers, sectionId, advertiser)));
    }
    return inputs;
  }
}
