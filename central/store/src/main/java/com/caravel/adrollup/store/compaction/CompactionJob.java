package com.caravel.adrollup.store.compaction;

import com.caravel.adrollup.store.version.Partition;
import java.util.List;

/** Replaces partitions of one day and dictionary. */
public record CompactionJob(List<Partition> inputs, Kind kind) {
  public static List<Partition> listInputs(List<CompactionJob> jobs) {
    return jobs.stream().flatMap(job -> job.inputs.stream()).toList();
  }

  /** Returns whether the job changes some files of a sealed day, which stays sealed. */
  public boolean keepsSeal() {
    return inputs.getFirst().isSealed() && (kind == Kind.PURGE || kind == Kind.BUILD_CUBE);
  }

  /** Returns whether the job must write files in order to remove rows. */
  public boolean rewritesForRetention() {
    return kind == Kind.PURGE || kind == Kind.EXPIRE_SEGMENTS;
  }

  /**
   * What replaces the inputs. Without space for all outputs, a purge or expiry takes one segment.
   */
  public enum Kind {
    /** One partition of new segments without cancelled or purged rows, with its cube. */
    MERGE_SEGMENTS,
    /** The same without a cube, because the result will soon be merged again. */
    MERGE_SEGMENTS_ONLY,
    /** One partition of the same segments, with a new cube. */
    BUILD_CUBE,
    /** The same with a provisional cube, of the largest advertisers alone. */
    BUILD_PROVISIONAL_CUBE,
    /** The one input, with new files instead of those that have rows of purged advertisers. */
    PURGE,
    /** One partition of long-term rollups, without segments or purged advertisers. */
    EXPIRE_SEGMENTS,
    /** The inputs without their cubes, whose space the long-term rollups need. */
    DELETE_CUBES,
    /** Nothing. */
    DELETE
  }
}
