package com.caravel.adrollup.store.version;

import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.file.DataFile;
import com.caravel.adrollup.store.rollup.RollupFile;
import com.caravel.adrollup.store.row.Grain;
import com.caravel.adrollup.store.row.Sections;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.segment.SegmentMetadata;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Segments of one UTC day and one dictionary, with the rollups of exactly their live rows, if
 * built.
 */
public record Partition(List<Segment> segments, @Nullable RollupFile rollups) {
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

  public static long countRows(List<Partition> partitions) {
    return partitions.stream().mapToLong(Partition::getRowCount).sum();
  }

  public Dictionary getDictionary() {
    return segments.getFirst().getDictionary();
  }

  public long getDayStartMs() {
    return Grain.DAY.getCellStart(segments.getFirst().getMetadata().minTimeMs());
  }

  public long getRowCount() {
    return mapSegments(metadata -> metadata.rows().rowCount()).sum();
  }

  public long getRetractionCount() {
    return mapSegments(SegmentMetadata::retractionCount).sum();
  }

  public long getMinTimeMs() {
    return mapSegments(SegmentMetadata::minTimeMs).min().orElseThrow();
  }

  public long getMaxTimeMs() {
    return mapSegments(SegmentMetadata::maxTimeMs).max().orElseThrow();
  }

  /** Returns the codes of the advertisers that have rows here, ascending. */
  public int[] listAdvertiserCodes(ReadBuffers buffers) {
    BitSet codes = new BitSet();
    segments.forEach(
        segment ->
            segment.listSections(buffers).map(Sections::getAdvertiserCode).forEach(codes::set));
    return codes.stream().toArray();
  }

  private LongStream mapSegments(ToLongFunction<SegmentMetadata> function) {
    return segments.stream().map(Segment::getMetadata).mapToLong(function);
  }
}
