package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.model.query.TimeRange;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The part of a full run that recounts one node's share of the serving tables. Thread-safe. */
@FunctionalInterface
public interface ServingTableCheck {
  ServingTableCheck NONE = _ -> CompletableFuture.completedFuture(List.of());

  /** Recounts the days that overlap range, and describes each wrong table, which it has deleted. */
  CompletableFuture<List<String>> recountTables(TimeRange range);
}
