package com.caravel.adrollup.testing.history.check;

import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.testing.history.record.HistoryEntry;
import java.util.HashSet;
import java.util.Set;

/** Tracks when all replicas of a shard were killed and had not all recovered. */
final class ShardOutages {
  private final Set<String> openOutages = new HashSet<>();
  private long lastEndMs = Long.MIN_VALUE;

  void recordAction(HistoryEntry.Action action) {
    if (Set.of("CENTRAL KILL_SEVERAL", "CENTRAL CORRUPT_ALL").contains(action.name())
        && action.detail().split(",", -1).length == Topology.REPLICATION_FACTOR) {
      openOutages.add(action.detail());
    } else if (action.name().equals("recovered") && openOutages.remove(action.detail())) {
      lastEndMs = action.timeMs();
    }
  }

  /** Returns whether the actions so far include an outage at or after startMs. */
  boolean hasOutageSince(long startMs) {
    return !openOutages.isEmpty() || lastEndMs >= startMs;
  }
}
