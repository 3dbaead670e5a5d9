package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.query.result.Timestamp;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Log batches that reports count, but that no audit has compared with the replicas. Its JSON form
 * is that of the API, and is stored in statements.
 *
 * @param detectedAt when an audit found the batches deleted; null if their site is unreachable
 */
public record UnauditedRange(
    String group, Coverage ranges, Reason reason, @Nullable Timestamp detectedAt) {
  /** Why the batches could not be read. */
  public enum Reason {
    /** The site no longer has them, so they can never be audited. */
    @JsonProperty("deleted")
    DELETED,
    /** The nodes that have them do not answer. A later audit's repairs become adjustments. */
    @JsonProperty("unreachable")
    UNREACHABLE
  }

  /** Returns one range for each site group of batches. */
  static List<UnauditedRange> splitByGroup(
      Coverage batches, Reason reason, @Nullable Timestamp detectedAt) {
    return batches.getStreams().stream()
        .map(StreamId::group)
        .distinct()
        .map(group -> new UnauditedRange(group, batches.filterByGroup(group), reason, detectedAt))
        .toList();
  }
}
