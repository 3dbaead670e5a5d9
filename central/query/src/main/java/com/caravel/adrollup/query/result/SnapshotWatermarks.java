package com.caravel.adrollup.query.result;

import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.model.topology.SiteGroup;
import java.util.Map;

/**
 * The watermarks of one replica's snapshot.
 *
 * @param pinnedAtMs the replica's wall time when it pinned the snapshot
 * @param watermarkMsByGroup lacks the site groups that the replica has never reached
 */
public record SnapshotWatermarks(long pinnedAtMs, Map<String, Long> watermarkMsByGroup) {
  /** Stands for a site group that has no watermark; it is earlier than every time. */
  public static final long NO_WATERMARK = Long.MIN_VALUE;

  /** Ignores a watermark from the future, which the replica is about to discard. */
  public long getWatermarkMs(SiteGroup group) {
    long watermarkMs = watermarkMsByGroup.getOrDefault(group.name(), NO_WATERMARK);
    return CommonSettings.isInFuture(watermarkMs, pinnedAtMs) ? NO_WATERMARK : watermarkMs;
  }
}
