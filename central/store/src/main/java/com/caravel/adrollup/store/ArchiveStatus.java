package com.caravel.adrollup.store;

import org.jspecify.annotations.Nullable;

/**
 * A replica's use of the archive. Counters start at 0 when the store opens.
 *
 * @param archivedBytes the size of the files that the replica has moved to the archive
 * @param corruptSegmentCount the files of which the scrub found an object missing or corrupt
 * @param error the latest failure, if the storage is unreachable or has failed within a minute
 */
public record ArchiveStatus(
    long archivedBytes,
    long readBytes,
    long failureCount,
    int corruptSegmentCount,
    @Nullable String error) {}
