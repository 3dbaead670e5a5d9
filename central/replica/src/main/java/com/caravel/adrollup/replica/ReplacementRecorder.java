package com.caravel.adrollup.replica;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Durably records that a replica's earlier answers for some UTC days may have been wrong. */
@FunctionalInterface
public interface ReplacementRecorder {
  ReplacementRecorder NONE = _ -> CompletableFuture.completedFuture(true);

  /** The days' rows are replaced only after the result has completed, on the event loop. */
  CompletableFuture<Boolean> recordDays(List<Long> dayStartsMs);
}
