package com.caravel.adrollup.store.compaction;

import com.caravel.adrollup.store.version.Partition;
import java.util.List;

/** Replaces partitions of one day and dictionary. */
public record CompactionJob(List<Partition> inputs, Kind kind) {
  /** What replaces the inputs. */
  public enum Kind {
    /** New segments without cancelled or purged rows, each with its rollups. */
    MERGE_SEGMENTS,
    /** The same without rollups, because the result will soon be merged again. */
    MERGE_SEGMENTS_ONLY,
    /** One partition of the same segments, with new rollups. */
    MERGE_ROLLUPS,
    /** One partition of long-term rollups, without segments or purged advertisers. */
    EXPIRE_SEGMENTS,
    /** Nothing. */
    DELETE
  }
}
