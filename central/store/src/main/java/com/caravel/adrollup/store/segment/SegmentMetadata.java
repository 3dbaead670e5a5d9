package com.caravel.adrollup.store.segment;

import com.caravel.adrollup.store.HourDigest;
import com.caravel.adrollup.store.archive.ArchivedRange;
import com.caravel.adrollup.store.column.TableLocation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The footer of a segment file.
 *
 * @param sections locates a table with one row per section: its id, first row and row count
 * @param maxTimeMs inclusive
 * @param eventCount live rows minus their retractions
 * @param retractionCount retractions of live and void rows
 * @param archivedRows the row blocks, unless they are in the file. They then have negative offsets
 */
public record SegmentMetadata(
    TableLocation rows,
    TableLocation sections,
    int maxSectionId,
    long filterOffset,
    int filterWordCount,
    long minTimeMs,
    long maxTimeMs,
    long eventCount,
    long retractionCount,
    List<HourDigest> digests,
    @Nullable ArchivedRange archivedRows) {
  /** Returns the metadata of a file that lacks the first bytes of this one, which are range. */
  public SegmentMetadata withArchivedRows(ArchivedRange range) {
    return new SegmentMetadata(
        rows.addOffset(-range.sizeBytes()),
        sections.addOffset(-range.sizeBytes()),
        maxSectionId,
        filterOffset - range.sizeBytes(),
        filterWordCount,
        minTimeMs,
        maxTimeMs,
        eventCount,
        retractionCount,
        digests,
        range);
  }
}
