package com.caravel.adrollup.backup;

import org.jspecify.annotations.Nullable;

/**
 * What one replica knows about the backups of its shard.
 *
 * @param newestBackup the shard's newest backup, by any replica
 * @param lastSuccessMs the time of that backup's snapshot, or 0
 * @param uploadedBytes the bytes that completed backups have uploaded since the node started
 * @param completedRequest the number of the last request whose backup has succeeded or failed
 * @param requestError why that request failed
 * @param error why the last attempt failed, unless a backup has succeeded since
 */
public record BackupStatus(
    @Nullable BackupId newestBackup,
    long lastSuccessMs,
    long uploadedBytes,
    long requestCount,
    long completedRequest,
    @Nullable String requestError,
    @Nullable String error) {}
