package com.caravel.adrollup.query.session;

import com.caravel.adrollup.store.StoreSnapshot;
import java.util.concurrent.CompletableFuture;

/** Observes the snapshots of queries that have a log position. Called on the event loop. */
@FunctionalInterface
public interface ReadListener {
  ReadListener NONE = _ -> CompletableFuture.completedFuture(true);

  /**
   * The query waits for the result, which must complete on the event loop, and keeps snapshot open.
   */
  CompletableFuture<?> prepareRead(StoreSnapshot snapshot);
}
