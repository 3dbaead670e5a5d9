package com.caravel.adrollup.ingest;

import java.util.List;
import java.util.Map;

/**
 * The outcome of parsing one request. Its events are saved once all batches are.
 *
 * @param errors the first {@link IngestLimits#MAX_LISTED_ERRORS} of the rejectedCount errors
 */
public record IngestResult(
    List<EncodedBatch> batches,
    int acceptedCount,
    int rejectedCount,
    List<LineError> errors,
    Map<String, Integer> rejectedCountsByCode) {}
