package com.caravel.adrollup.log;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot of a site node's log, at most {@code log_sync_interval} old. Counters start at zero in
 * each process.
 *
 * @param caughtUp whether the node has copied both peers' inventories; this is its readiness
 * @param refusalCode the error code with which the node refuses writes, or null if it accepts them
 * @param outageDeadlineMs the wall time at which {@code max_outage} stops writes, or null if the
 *     node holds no unreleased batch
 * @param lastReleaseMs the wall time of the last release, or 0
 * @param pendingBytes the size of the batches that wait for an acknowledgement
 * @param unreleasedBytes an estimate that assumes batches of equal size within a file
 * @param corruptFileCount the number of corrupt or missing files that the node has found
 * @param watermarkBoundMs the node's {@link WatermarkBound}, or 0
 */
public record SiteLogStatus(
    boolean caughtUp,
    @Nullable String refusalCode,
    @Nullable Long outageDeadlineMs,
    long lastReleaseMs,
    long acknowledgedBatchCount,
    long acknowledgedEventCount,
    long refusedBatchCount,
    long pendingBytes,
    long storedBatchCount,
    long unreleasedBatchCount,
    long storedBytes,
    long unreleasedBytes,
    long usableDiskBytes,
    long corruptFileCount,
    long watermarkBoundMs,
    List<PeerStatus> peers) {
  static final SiteLogStatus STARTING =
      new SiteLogStatus(false, "log_starting", null, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, List.of());

  /**
   * Returns the error code with which every write would fail, or null. Overload is omitted, because
   * moving a node's load to its peers would overload those too.
   */
  public @Nullable String findLastingRefusalCode() {
    if (refusalCode != null && !refusalCode.equals("log_overloaded")) {
      return refusalCode;
    }
    // The writer notices unreachable peers only when it has a batch to send.
    return peers.stream().noneMatch(PeerStatus::reachable) ? "no_quorum" : null;
  }

  /**
   * This node's view of one peer.
   *
   * @param reachable whether the peer answered the last inventory request
   * @param caughtUp whether this node has finished catching up from the peer
   * @param missingBatchCount the number of unreleased batches that this node has yet to copy from
   *     it
   */
  public record PeerStatus(
      String name, boolean reachable, boolean caughtUp, long missingBatchCount) {}
}
