package com.caravel.adrollup.testing.simulation.cluster;

import com.caravel.adrollup.engine.ShardEngine;
import com.caravel.adrollup.mirror.Mirror;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.replica.Replica;
import com.caravel.adrollup.serving.ServingService;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.ObjectStorage;
import org.jspecify.annotations.Nullable;

/** The components of one process of a central node. */
public final class CentralProcess {
  // Fixed, so that a run does not depend on the heap size of the JVM.
  private static final long QUERY_MEMORY_BYTES = 64 << 20;
  private static final long SCRUB_INTERVAL_MS = 7_000;

  private final Mirror mirror;
  private final Replica replica;
  private final QueryService queryService;
  private final ServingService servingService;
  private @Nullable ShardStore store;

  CentralProcess(NodeEnvironment environment, ObjectStorage archive) {
    mirror = new Mirror(environment);
    mirror.start();
    replica = new Replica(environment, _ -> archive);
    replica.setHealth(mirror.getHealth());
    queryService =
        new QueryService(
            environment,
            replica::pinSnapshot,
            new ShardEngine(environment.loop(), QUERY_MEMORY_BYTES));
    servingService = new ServingService(queryService, replica::getStoreBytes);
    servingService.start();
    environment
        .loop()
        .haltOnFailure(
            replica
                .start()
                .thenRun(
                    () -> {
                      store = replica.getStore();
                      scheduleScrub(environment.loop(), store);
                    }));
  }

  public Mirror getMirror() {
    return mirror;
  }

  public Replica getReplica() {
    return replica;
  }

  public QueryService getQueryService() {
    return queryService;
  }

  public ServingService getServingService() {
    return servingService;
  }

  /** Returns null until the store is open. */
  public @Nullable ShardStore getStore() {
    return store;
  }

  boolean isReady() {
    return replica.getStatus().ready();
  }

  /** Stands in for the node's background scrub, at an interval that fits a run. */
  private static void scheduleScrub(EventLoop loop, ShardStore store) {
    loop.schedule(
        SCRUB_INTERVAL_MS,
        () -> loop.haltOnFailure(store.scrub().thenRun(() -> scheduleScrub(loop, store))));
  }
}
