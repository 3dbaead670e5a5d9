package com.caravel.adrollup.export.changes;

import com.caravel.adrollup.model.query.CompletenessRequirement;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A request to the change feed.
 *
 * @param cursor null asks for the current cursor
 * @param limit a page ends with the hour in which it reaches this number of pairs
 * @param callerAdvertiser the advertiser whose query limits apply; null for a caller that reads all
 * @param repairTokensByDay by the start of a UTC day, a value that each repair of it changes
 * @param earlierAdvertisers the {@link ChangePage#knownAdvertisers} of all earlier pages, because a
 *     store forgets an advertiser whose data has expired
 * @param expiredData what replicas recorded before expiring it, which no earlier page may have seen
 * @param readData what replicas recorded before queries read it, which a crash may have removed
 */
public record ChangeRequest(
    @Nullable String cursor,
    int limit,
    Predicate<Long> advertiserFilter,
    @Nullable Long callerAdvertiser,
    CompletenessRequirement requirement,
    Map<Long, Long> repairTokensByDay,
    Set<Long> earlierAdvertisers,
    ExpiredData expiredData,
    ReadData readData) {}
