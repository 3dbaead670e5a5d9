package com.caravel.adrollup.replica;

import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.transport.Futures;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the topology's retention to the store, also after a repair or restore. Event loop only.
 */
final class RetentionEnforcer {
  private static final Logger LOGGER = LoggerFactory.getLogger(RetentionEnforcer.class);

  private final ReplicaContext context;
  private boolean running;

  RetentionEnforcer(ReplicaContext context) {
    this.context = context;
  }

  void runMaintenance() {
    Retention target = getTarget();
    if (running || target.equals(Retention.KEEP_ALL)) {
      return;
    }
    running = true;
    var _ =
        Futures.invokeSafely(() -> applyRetention(target))
            .whenComplete(
                (_, failure) -> {
                  running = false;
                  if (failure != null) {
                    LOGGER.debug("The next round applies retention again", failure);
                  }
                });
  }

  private CompletableFuture<Retention> applyRetention(Retention target) {
    Retention current = context.getRetention();
    return current.union(target).equals(current)
        ? CompletableFuture.completedFuture(current)
        : context.store().applyRetention(target);
  }

  private Retention getTarget() {
    Settings settings = context.environment().settings();
    long rawFloorMs = settings.get(RetentionSettings.RAW_FLOOR);
    if (rawFloorMs != RetentionSettings.NO_FLOOR && !context.holdsRetentionBarrier()) {
      rawFloorMs = RetentionSettings.NO_FLOOR;
    }
    return new Retention(
        rawFloorMs,
        Math.min(rawFloorMs, settings.get(RetentionSettings.ROLLUP_FLOOR)),
        settings.get(RetentionSettings.PURGED_ADVERTISERS));
  }
}
