package com.caravel.adrollup.replica;

import com.caravel.adrollup.model.settings.Setting;
import java.time.Duration;
import java.util.List;

/** The cluster settings of replicas. */
public final class ReplicaSettings {
  public static final Setting<Duration> PEER_REPAIR_LAG =
      Setting.ofDuration(
          "replica_peer_repair_lag",
          "30m",
          "Lag above which a started replica copies from a peer instead of reading the site logs again.");

  public static final List<Setting<?>> ALL = List.of(PEER_REPAIR_LAG);

  private ReplicaSettings() {}
}
