package com.caravel.adrollup.store.compaction;

import com.caravel.adrollup.store.version.Partition;
import java.util.List;

/**
 * Replaces partitions of one day and dictionary by partitions with new rollups.
 *
 * @param rewritesSegments whether the raw rows are merged into new segments, or else kept as they
 *     are, in one partition
 */
public record CompactionJob(List<Partition> inputs, boolean rewritesSegments) {}
