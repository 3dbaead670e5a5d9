package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The state of the cluster in which {@link StatementGate} opened a view of range.
 *
 * @param minPosition as in {@link SnapshotCheck}
 * @param responsesByNode of the replicas that answered
 */
record ViewScope(
    Topology topology,
    TimeRange range,
    List<SiteGroup> cutOffGroups,
    Coverage minPosition,
    Map<String, Long> minWatermarkMsByGroup,
    Map<String, ReconcileProtocol.CheckResponse> responsesByNode) {

  /** Returns the replicas whose expired days were verified before any query pinned a snapshot. */
  Set<String> getExpiredDayNodes() {
    return responsesByNode.entrySet().stream()
        .filter(entry -> entry.getValue().expiredDaysVerified())
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  /** Returns a mutable map of the batches from which each replica folded its verified hours. */
  Map<String, Coverage> getBatchesByNode() {
    Map<String, Coverage> batchesByNode = new HashMap<>();
    responsesByNode.forEach((node, response) -> batchesByNode.put(node, response.sourceBatches()));
    return batchesByNode;
  }
}
