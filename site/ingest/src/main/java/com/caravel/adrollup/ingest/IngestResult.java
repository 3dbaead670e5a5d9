package com.caravel.adrollup.ingest;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The outcome of parsing one request. Its events are saved once all batches are.
 *
 * @param errors the first {@link IngestLimits#MAX_LISTED_ERRORS} of the rejectedCount errors
 * @param reasons the first distinct reasons of the accepted events, for the audit log
 * @param minEventTimeMs the earliest time of an accepted event, or Long.MAX_VALUE
 */
public record IngestResult(
    List<EncodedBatch> batches,
    int acceptedCount,
    int rejectedCount,
    List<LineError> errors,
    Map<String, Integer> rejectedCountsByCode,
    Set<String> reasons,
    long minEventTimeMs) {
  /** Returns whether a record was rejected for a field or a type that a schema could declare. */
  public boolean hasUnknownNames() {
    return rejectedCountsByCode.containsKey("unknown_field")
        || errors.stream().anyMatch(LineError::hasUnknownName);
  }
}
