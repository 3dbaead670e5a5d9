package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.row.Sections;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.segment.TableScan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Segments whose rows a new cube covers, and the cube of exactly those rows, if they have one. */
public record CubeInput(List<Segment> segments, @Nullable CubeFile cube) {
  /** Returns the mean over all rows of {@link #getPlannedRowCount}, which is 0 without any cube. */
  public static long getMeanPlannedRowCount(List<CubeInput> inputs) {
    long rowCount = inputs.stream().mapToLong(CubeInput::countRows).sum();
    return (long)
        Math.ceil(
            inputs.stream()
                .mapToDouble(
                    input -> (double) input.getPlannedRowCount() * input.countRows() / rowCount)
                .sum());
  }

  long countRows() {
    return segments.stream().mapToLong(segment -> segment.getMetadata().rows().rowCount()).sum();
  }

  /** Returns the size of the partitions from whose raw rows the cube's tables were chosen. */
  private long getPlannedRowCount() {
    return cube == null
        ? 0
        : cube.getPlannedRowCount() > 0 ? cube.getPlannedRowCount() : countRows();
  }

  /** Returns the raw rows of each section that reports count, by its id. */
  Map<Integer, List<TableScan>> listScans() {
    Map<Integer, List<TableScan>> scansBySection = new TreeMap<>();
    ReadBuffers buffers = new ReadBuffers();
    for (Segment segment : segments) {
      for (int sectionId :
          segment.listSections(buffers).filter(id -> Sections.getEventWeight(id) != 0).toArray()) {
        segment.addScan(
            buffers,
            sectionId,
            Sections.getAdvertiser(segment.getDictionary(), sectionId),
            Long.MIN_VALUE,
            Long.MAX_VALUE,
            scansBySection.computeIfAbsent(sectionId, _ -> new ArrayList<>()));
      }
    }
    return scansBySection;
  }
}
