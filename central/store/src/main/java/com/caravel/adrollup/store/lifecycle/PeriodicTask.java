package com.caravel.adrollup.store.lifecycle;

import com.caravel.adrollup.transport.Futures;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats a background step until the store closes. For the event loop only. */
record PeriodicTask(StoreState state, String name, Callable<CompletableFuture<Boolean>> step) {
  private static final Logger LOG = LoggerFactory.getLogger(PeriodicTask.class);

  /** Runs the step after a flush interval, and again at once whenever it completes with true. */
  void scheduleStep() {
    state.getLoop().schedule(state.getLimits().flushIntervalMs(), this::runStep);
  }

  void runStep() {
    if (state.isClosed()) {
      return;
    }
    CompletableFuture<Boolean> result =
        state.isUsable() ? Futures.invokeSafely(step) : CompletableFuture.completedFuture(false);
    state
        .getLoop()
        .haltOnFailure(
            result
                .exceptionally(
                    failure -> {
                      LOG.warn(
                          "The {} failed and will be retried: {}",
                          name,
                          Futures.unwrap(failure).toString());
                      return false;
                    })
                .thenAcceptAsync(
                    progressed -> {
                      if (progressed) {
                        runStep();
                      } else {
                        scheduleStep();
                      }
                    },
                    state.getLoop()));
  }
}
