package com.caravel.adrollup.export.changes;

import com.caravel.adrollup.model.coverage.LogPosition;
import com.caravel.adrollup.query.result.Completeness;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;

/**
 * One response of the change feed.
 *
 * @param advertisersByHour the pairs whose figures may have changed, by the start of the UTC hour
 * @param purgedAdvertisers those that may have been purged since the cursor
 * @param rawFloorMs the time before which raw events have expired, or Long.MIN_VALUE
 * @param rollupFloorMs the same for rollups
 * @param position the log batches that a query for the pairs must include
 * @param knownAdvertisers all advertisers of the stores, for {@link
 *     ChangeRequest#earlierAdvertisers}; not for the client
 * @param dependsOnReadData whether an outdated {@link ChangeRequest#readData} can cause an omission
 * @param listedData what a repeated call with the request's cursor must find in its readData
 */
public record ChangePage(
    NavigableMap<Long, NavigableSet<Long>> advertisersByHour,
    List<Long> purgedAdvertisers,
    long rawFloorMs,
    long rollupFloorMs,
    String cursor,
    boolean hasMore,
    LogPosition position,
    Completeness completeness,
    Set<Long> knownAdvertisers,
    boolean dependsOnReadData,
    ReadData listedData) {}
