package com.caravel.adrollup.store.version;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.cube.CubeFile;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.file.DataFile;
import com.caravel.adrollup.store.rollup.LongTermRollup;
import com.caravel.adrollup.store.rollup.Rollup;
import com.caravel.adrollup.store.rollup.RollupFile;
import com.caravel.adrollup.store.row.Sections;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.segment.SegmentMetadata;
import com.caravel.adrollup.store.segment.SummaryFile;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Segments of one UTC day and one dictionary, with the cube of exactly their rows, if built.
 * Instead it may have the rollups that release 0.1.0 built of their live rows. Once the raw rows
 * have expired it has long-term rollups alone.
 *
 * @param purgedCount the number of purged advertisers at the time when they were last left out
 * @param isSealed whether it was written as a sealed day, which has a dictionary of its own
 */
public record Partition(
    List<Segment> segments, @Nullable SummaryFile rollups, int purgedCount, boolean isSealed) {
  public Partition(List<Segment> segments, @Nullable SummaryFile rollups, int purgedCount) {
    this(segments, rollups, purgedCount, /* isSealed= */ false);
  }

  public static List<Segment> listSegments(List<Partition> partitions) {
    return partitions.stream().flatMap(partition -> partition.segments.stream()).toList();
  }

  public static List<DataFile> listFiles(List<Partition> partitions) {
    List<DataFile> files = new ArrayList<>();
    for (Partition partition : partitions) {
      partition.segments.forEach(segment -> files.add(segment.getFile()));
      if (partition.rollups != null) {
        files.add(partition.rollups.getFile());
      }
    }
    return files;
  }

  /** Returns the codes of the advertisers that have rows in partitions, ascending. */
  public static int[] listAdvertiserCodes(List<Partition> partitions, ReadBuffers buffers) {
    BitSet codes = new BitSet();
    for (Partition partition : partitions) {
      IntStream sectionIds =
          partition.hasExpired()
              ? partition.getLongTermRollups().listSections(buffers)
              : partition.segments.stream().flatMapToInt(segment -> segment.listSections(buffers));
      sectionIds.map(Sections::getAdvertiserCode).forEach(codes::set);
    }
    return codes.stream().toArray();
  }

  public static long sumFileBytes(List<Partition> partitions) {
    return listFiles(partitions).stream().mapToLong(file -> file.getEntry().sizeBytes()).sum();
  }

  public static long countRows(List<Partition> partitions) {
    return partitions.stream().mapToLong(Partition::getRowCount).sum();
  }

  public static long findMinTimeMs(List<Partition> partitions) {
    return partitions.stream().mapToLong(Partition::getMinTimeMs).min().orElseThrow();
  }

  public static long findMaxTimeMs(List<Partition> partitions) {
    return partitions.stream().mapToLong(Partition::getMaxTimeMs).max().orElseThrow();
  }

  /** Returns a partition of other files that is sealed if this one is. */
  public Partition withFiles(
      List<Segment> newSegments, @Nullable SummaryFile newRollups, int newPurgedCount) {
    return new Partition(List.copyOf(newSegments), newRollups, newPurgedCount, isSealed);
  }

  /** Returns whether the raw rows are gone. */
  public boolean hasExpired() {
    return segments.isEmpty();
  }

  /** Returns whether the partition is of a kind that ordinary compaction leaves alone. */
  boolean isHistory() {
    return isSealed || hasExpired() || segments.getFirst().isArchived();
  }

  /** Returns whether it is sealed, and its raw rows are real events without retractions. */
  public boolean isCompleteSeal() {
    return isSealed && !hasExpired() && getRetractionCount() == 0;
  }

  /** Returns whether the partition has a cube that is not provisional. */
  public boolean hasCube() {
    return rollups instanceof CubeFile cube && !cube.isProvisional();
  }

  public boolean hasArchivedRows() {
    return segments.stream().anyMatch(Segment::isArchived);
  }

  public Dictionary getDictionary() {
    return hasExpired()
        ? getLongTermRollups().getDictionary()
        : segments.getFirst().getDictionary();
  }

  public long getDayStartMs() {
    return Grain.DAY.getCellStart(
        hasExpired() ? getMinTimeMs() : segments.getFirst().getMetadata().minTimeMs());
  }

  /** Returns the number of raw rows of all kinds. */
  public long getRowCount() {
    return mapSegments(metadata -> metadata.rows().rowCount()).sum();
  }

  /** Returns the measures that the rows may have, ascending. They include the built-in ones. */
  public SortedSet<Measure> getMeasures() {
    SortedSet<Measure> measures = new TreeSet<>(Measure.BUILT_IN);
    segments.forEach(segment -> measures.addAll(segment.getMeasures()));
    if (rollups instanceof RollupFile file) {
      measures.addAll(file.listDeclaredMeasures());
    }
    return measures;
  }

  /** Returns the declared dimensions in which rows or rollups may have other values than 0. */
  public SortedSet<DimensionGroup> getDeclaredGroups() {
    SortedSet<DimensionGroup> groups = new TreeSet<>();
    segments.forEach(segment -> groups.addAll(segment.getMetadata().declared().groups()));
    if (hasExpired()) {
      groups.addAll(getLongTermRollups().listKeptGroups());
    }
    return groups;
  }

  /** Returns the declared dimensions whose values expired with the raw rows. */
  public List<DimensionGroup> listDroppedGroups() {
    return hasExpired() ? getLongTermRollups().listDroppedGroups() : List.of();
  }

  /** Returns the long-term rollups of a section by a declared group that is not dropped. */
  public List<Rollup> findDeclaredRollups(
      DimensionGroup group, ReadBuffers buffers, int sectionId, long advertiser) {
    return hasExpired()
        ? getLongTermRollups()
            .findDeclaredRollups(
                group, buffers, sectionId, advertiser, LongTermRollup.DECLARED.dimensionMask())
        : List.of();
  }

  public long getRetractionCount() {
    return mapSegments(SegmentMetadata::retractionCount).sum();
  }

  public long getMinTimeMs() {
    return mapSegments(SegmentMetadata::minTimeMs)
        .min()
        .orElseGet(() -> getLongTermRollups().getMinTimeMs());
  }

  public long getMaxTimeMs() {
    return mapSegments(SegmentMetadata::maxTimeMs)
        .max()
        .orElseGet(() -> getLongTermRollups().getMaxTimeMs());
  }

  /** Returns the rollups of a section of advertiser that have all dimensions of requiredMask. */
  public List<Rollup> findRollups(
      ReadBuffers buffers, int sectionId, long advertiser, int requiredMask) {
    return rollups instanceof RollupFile file
        ? file.findRollups(buffers, sectionId, advertiser, requiredMask)
        : List.of();
  }

  private RollupFile getLongTermRollups() {
    return (RollupFile) Objects.requireNonNull(rollups);
  }

  private LongStream mapSegments(ToLongFunction<SegmentMetadata> function) {
    return segments.stream().map(Segment::getMetadata).mapToLong(function);
  }
}
