package com.caravel.adrollup.store.segment;

import com.caravel.adrollup.store.HourDigest;
import com.caravel.adrollup.store.column.TableLocation;
import java.util.List;

/**
 * The footer of a segment file.
 *
 * @param sections locates a table with one row per section: its id, first row and row count
 * @param maxTimeMs inclusive
 * @param eventCount live rows minus their retractions
 * @param retractionCount retractions of live and void rows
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
    List<HourDigest> digests) {}
