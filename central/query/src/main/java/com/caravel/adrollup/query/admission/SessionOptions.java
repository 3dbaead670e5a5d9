package com.caravel.adrollup.query.admission;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.LogPosition;
import com.caravel.adrollup.model.query.CompletenessRequirement;
import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.model.topology.Topology;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the replicas need to know about the query that a session serves.
 *
 * @param advertiser selects the preferred replicas; null for all advertisers
 * @param flowKey selects the fair queue
 * @param minWatermarkMs a replica waits for this watermark before it pins its snapshot
 * @param minPosition a replica also waits for these batches, unless they are declared lost
 * @param minAdditions the same for single shards
 * @param background whether no client waits for the result
 * @param maxCostMicros a replica refuses the query if it costs more there
 * @param multipleCalls keeps the snapshots pinned after the first call
 * @param timeoutMs the maximum lifetime of the session
 * @param revocable whether a replica may end the session to free the memory of its snapshot. Other
 *     sessions may have to wait for a flush when they start.
 */
public record SessionOptions(
    @Nullable Long advertiser,
    long flowKey,
    @Nullable Long minWatermarkMs,
    Coverage minPosition,
    List<LogPosition.Addition> minAdditions,
    boolean background,
    long maxCostMicros,
    boolean multipleCalls,
    long timeoutMs,
    Striping striping,
    boolean revocable) {
  public static final long NO_COST_LIMIT = Long.MAX_VALUE;

  /** Works like {@link CompletenessRequirement#hasPosition}. */
  public boolean hasPosition() {
    LogPosition position = new LogPosition(minPosition, minAdditions);
    return new CompletenessRequirement(false, false, minWatermarkMs, position).hasPosition();
  }

  /** Returns the batches for which the replica on nodeName waits. */
  public Coverage getRequiredCoverage(Topology topology, String nodeName) {
    if (minAdditions.isEmpty()) {
      return minPosition;
    }
    HashRange range =
        topology.findNode(nodeName) == null
            ? HashRange.FULL
            : topology.getShardOfNode(nodeName).range();
    return new LogPosition(minPosition, minAdditions).getRequiredCoverage(range);
  }

  /** Returns these options with {@code newStriping}, and with snapshots that stay pinned. */
  public SessionOptions withMultipleCalls(Striping newStriping) {
    return new SessionOptions(
        advertiser,
        flowKey,
        minWatermarkMs,
        minPosition,
        minAdditions,
        background,
        maxCostMicros,
        true,
        timeoutMs,
        newStriping,
        revocable);
  }

  /** Returns these options for a session that no replica revokes. */
  public SessionOptions withoutRevocation() {
    return new SessionOptions(
        advertiser,
        flowKey,
        minWatermarkMs,
        minPosition,
        minAdditions,
        background,
        maxCostMicros,
        multipleCalls,
        timeoutMs,
        striping,
        /* revocable= */ false);
  }
}
