package com.caravel.adrollup.mirror;

import com.caravel.adrollup.log.LogClient;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.function.Supplier;

/** What the two lanes of one group's mirror share. */
record MirrorContext(
    NodeEnvironment environment,
    LogClient client,
    ChunkLoader loader,
    WorkerSelector workers,
    InventoryPoller poller,
    ChunkIndex index,
    Supplier<Routing> routingSupplier) {
  /** Returns the routing of new chunks. Earlier chunks have at least its parts. */
  Routing getRouting() {
    return routingSupplier.get();
  }

  long getNowMs() {
    return environment.clock().getMonotonicMs();
  }

  long scaleTimeoutMs(long defaultMs) {
    return MirrorSettings.scaleTimeoutMs(environment.topology(), defaultMs);
  }
}
