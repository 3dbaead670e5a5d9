package com.caravel.adrollup.mirror;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The state of one central node's mirror.
 *
 * @param groups the groups whose inventories the node currently reads
 * @param trafficByGroup counters since the process started
 * @param contacts the groups whose inventories the node has read since the process started
 */
public record MirrorStatus(
    List<Group> groups, Map<String, Traffic> trafficByGroup, List<Contact> contacts) {
  /**
   * What the inventories have shown of a site group.
   *
   * @param answeringNodes the group's nodes that currently answer this mirror
   * @param earliestOutageDeadlineMs a lower bound of the wall time at which {@code max_outage}
   *     stops the group's writes; null if the mirror has seen neither a release nor a fully
   *     released log
   */
  public record Contact(
      String group,
      String site,
      List<String> answeringNodes,
      @Nullable Long earliestOutageDeadlineMs) {}

  /**
   * The mirroring of one site group.
   *
   * @param serving whether replicas read from this mirror, as opposed to only probing it
   * @param problem why checkpoints or batches cannot be obtained, or null
   * @param unreleasedBytes the largest size of unreleased batches on one of the group's nodes
   * @param workerCount the other nodes that have recently fetched and split batches for it
   */
  public record Group(
      String group,
      boolean serving,
      Connectivity connectivity,
      @Nullable String problem,
      @Nullable Long checkpointTimeMs,
      long roundTripMs,
      long cachedBytes,
      long backlogWindowBytes,
      long unreleasedBytes,
      int workerCount) {}

  /** The bytes of log records that were fetched over the link, by lane. */
  public record Traffic(long freshBytes, long backlogBytes) {
    public Traffic plus(Traffic other) {
      return new Traffic(freshBytes + other.freshBytes, backlogBytes + other.backlogBytes);
    }

    public long getTotalBytes() {
      return freshBytes + backlogBytes;
    }
  }
}
