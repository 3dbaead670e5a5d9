package com.caravel.adrollup.mirror;

import com.caravel.adrollup.log.LogClient;
import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.List;

/**
 * What the two lanes of one group's mirror share.
 *
 * @param ranges the hash range of each shard index
 */
record MirrorContext(
    NodeEnvironment environment,
    LogClient client,
    InventoryPoller poller,
    ChunkIndex index,
    List<HashRange> ranges) {
  long getNowMs() {
    return environment.clock().getMonotonicMs();
  }

  long scaleTimeoutMs(long defaultMs) {
    return MirrorSettings.scaleTimeoutMs(environment.topology(), defaultMs);
  }
}
