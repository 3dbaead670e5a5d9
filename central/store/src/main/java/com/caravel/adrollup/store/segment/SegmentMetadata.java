package com.caravel.adrollup.store.segment;

import com.caravel.adrollup.store.HourDigest;
import com.caravel.adrollup.store.archive.ArchivedRange;
import com.caravel.adrollup.store.column.TableLocation;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The footer of a segment file.
 *
 * @param sections locates a table with one row per section: its id, first row and row count
 * @param filterChecksumOffset 0 before format version 5, whose filters have no checksums
 * @param hasWideFilterBlocks false before format version 6
 * @param filterBuckets null if the filter is one bucket, as it always is before format version 6
 * @param maxTimeMs inclusive
 * @param eventCount live rows minus their retractions
 * @param retractionCount retractions of all kinds
 * @param archivedRows the row blocks, if release 0.1.0 has archived them. They then have negative
 *     offsets
 * @param savedTimeColumn the column of the times of saving, which follows the id's words; 0 before
 *     format version 3. The declared columns follow it
 * @param maxSavedAtMs the latest time of saving of any row
 * @param minSavedAtMs the earliest time of saving of any row; 0 before format version 4
 * @param supersededAdjustments added to digests, they give digests in which a superseded body
 *     counts like a winner; empty before format version 4
 * @param advertisers contains those of all rows; null before format version 4
 * @param declared empty before format version 6
 * @param bodyLayout null if it is unknown, as it always is before format version 6
 */
public record SegmentMetadata(
    TableLocation rows,
    TableLocation sections,
    int maxSectionId,
    long filterOffset,
    int filterWordCount,
    long filterChecksumOffset,
    boolean hasWideFilterBlocks,
    @Nullable FilterBuckets filterBuckets,
    long minTimeMs,
    long maxTimeMs,
    long eventCount,
    long retractionCount,
    List<HourDigest> digests,
    @Nullable ArchivedRange archivedRows,
    int savedTimeColumn,
    long maxSavedAtMs,
    long minSavedAtMs,
    List<HourDigest> supersededAdjustments,
    @Nullable AdvertiserRange advertisers,
    ColumnList declared,
    @Nullable BodyLayout bodyLayout) {
  public SegmentMetadata {
    supersededAdjustments = Objects.requireNonNullElse(supersededAdjustments, List.of());
    declared = Objects.requireNonNullElse(declared, ColumnList.EMPTY);
  }

  boolean hasSavedTimes() {
    return savedTimeColumn > 0;
  }

  int getIdWordCount() {
    return (hasSavedTimes() ? savedTimeColumn : rows.columnCount()) - Columns.FIRST_ID_WORD;
  }
}
