package com.caravel.adrollup.replica;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.HomePlacement;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.archive.ArchiveSettings;
import com.caravel.adrollup.transport.WorkerPool;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One open store of a {@link HomeReplica}, with the parts that fill it. An excluded advertiser is a
 * purged one in the store's retention, which changes atomically with its coverage. Event loop only.
 */
final class HomeStore implements Subscriber {
  private static final Logger LOGGER = LoggerFactory.getLogger(HomeStore.class);
  private static final long COPY_RETRY_DELAY_MS = 1_000;
  private static final long DAY_MS = Duration.ofDays(1).toMillis();

  /** Enough to compare a month with the one before it. */
  private static final long MAX_AGE_MS = 63 * DAY_MS;

  private final ReplicaContext context;
  private final HomeDirectory.Marker marker;
  private final WatermarkTracker watermarks;
  private final FoldQueue foldQueue;
  private final Map<String, GroupSubscription> subscriptionsByGroup = new TreeMap<>();
  private final HomeCopy copy;
  private Retention retention;
  private @Nullable HomeAudit audit;
  private long nextCopyMs;

  HomeStore(ReplicaContext context, HomeDirectory.Marker marker) {
    this.context = context;
    this.marker = marker;
    watermarks = new WatermarkTracker(context);
    foldQueue = new FoldQueue(context, watermarks);
    copy = new HomeCopy(context, this);
    retention = context.isCorrupt() ? Retention.KEEP_ALL : context.getRetention();
    startAudit(marker);
  }

  ReplicaContext getContext() {
    return context;
  }

  String getName() {
    return marker.name();
  }

  /**
   * Returns the first time that the store keeps. Unlike the required floor, it follows no clock
   * jump.
   */
  long getFloorMs() {
    return retention.rawFloorMs();
  }

  /** Returns whether the copy from the shards is complete. */
  boolean isCopied() {
    return audit != null;
  }

  /** Returns why this store must be replaced by a new one, or null. */
  @Nullable String findDefect() {
    if (audit != null && !audit.getPermanentDifference().isEmpty()) {
      return "it differs from a shard in the batches " + audit.getPermanentDifference();
    }
    if (retention.rawFloorMs() > getRequiredRetention().rawFloorMs() + DAY_MS) {
      return "it has dropped days that it should keep";
    }
    return audit == null && !copy.isPossible()
        ? "a shard was split during the copy"
        : context.store().getCorruption();
  }

  void runMaintenance() {
    extendRetention(getRequiredRetention());
    GroupSubscription.updateSubscriptions(
        context,
        subscriptionsByGroup,
        group -> new GroupSubscription(context, group, foldQueue, watermarks, this));
    subscriptionsByGroup.values().forEach(GroupSubscription::runMaintenance);
    if (audit != null) {
      audit.runMaintenance();
    } else if (context.getNowMs() >= nextCopyMs) {
      startCopy();
    }
  }

  void close() {
    subscriptionsByGroup.values().forEach(GroupSubscription::close);
    context.store().close();
  }

  @Override
  public boolean allowsFolding() {
    return !context.isCorrupt();
  }

  /** The copy supplies the past, so that it does not cross the site links again. */
  @Override
  public Coverage adjustDemand(String group, Coverage known) {
    return isCopied() ? known : Coverage.EMPTY;
  }

  @Override
  public List<Long> getHomeExclusions() {
    return HomePlacement.selectAdvertisers(retention.purgedAdvertisers(), context.range());
  }

  @Override
  public void excludeAdvertisers(Collection<Long> advertisers) {
    List<Long> selected = HomePlacement.selectAdvertisers(advertisers, context.range());
    if (!retention.purgedAdvertisers().containsAll(selected)) {
      LOGGER.info("The shards alone answer the reports of advertisers={}", selected);
      extendRetention(new Retention(Long.MIN_VALUE, Long.MIN_VALUE, new TreeSet<>(selected)));
    }
  }

  /**
   * A home store keeps, and answers for, only recent days whose raw rows are on the shards' disks.
   */
  Retention getRequiredRetention() {
    Settings settings = context.environment().settings();
    long maxAgeMs =
        settings.get(ArchiveSettings.URL).isEmpty()
            ? MAX_AGE_MS
            : Math.min(MAX_AGE_MS, settings.getMillis(ArchiveSettings.AFTER) - DAY_MS);
    long oldestDayMs =
        Math.floorDiv(context.environment().clock().getWallTimeMs() - maxAgeMs, DAY_MS) * DAY_MS;
    long rawFloorMs = Math.max(oldestDayMs, settings.get(RetentionSettings.RAW_FLOOR));
    return new Retention(
        rawFloorMs, rawFloorMs, settings.get(RetentionSettings.PURGED_ADVERTISERS));
  }

  private void extendRetention(Retention addition) {
    if (!retention.union(addition).equals(retention)) {
      retention = retention.union(addition);
      // It takes effect before any later fold, and fails only if all of those do.
      var _ = context.store().applyRetention(retention);
    }
  }

  private void startCopy() {
    nextCopyMs = Long.MAX_VALUE;
    HomeDirectory directory = new HomeDirectory(context.environment().disk());
    var _ =
        copy.copyShards()
            .thenApply(extra -> new HomeDirectory.Marker(marker.name(), marker.range(), extra))
            .thenCompose(
                copied ->
                    context.getLoop().offload(WorkerPool.DISK, () -> directory.writeMarker(copied)))
            .whenComplete(
                (copied, failure) -> {
                  if (failure == null) {
                    startAudit(copied);
                  } else {
                    LOGGER.debug("The copy to the home replica will resume", failure);
                    nextCopyMs = context.getNowMs() + COPY_RETRY_DELAY_MS;
                  }
                });
  }

  private void startAudit(HomeDirectory.Marker current) {
    if (current.extraByShard() != null) {
      audit = new HomeAudit(context, current.extraByShard(), subscriptionsByGroup);
    }
  }
}
