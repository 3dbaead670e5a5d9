package com.caravel.adrollup.replica;

import com.caravel.adrollup.mirror.MirrorSettings;
import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.model.topology.HomePlacement;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.store.CorruptStoreException;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.store.archive.ArchiveId;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A further copy of the events of the small advertisers whose {@linkplain HomePlacement home} is
 * this node, so that their reports read one node instead of every shard.
 *
 * <p>It folds from the mirrors and has its own coverage and watermarks, as a shard replica does. No
 * release, repair or statement depends on it, so a node may exclude an advertiser or discard the
 * whole store without any agreement. Event loop only.
 */
public final class HomeReplica {
  private static final Logger LOGGER = LoggerFactory.getLogger(HomeReplica.class);
  private static final long MAINTENANCE_INTERVAL_MS = 500;
  private static final long DETECTION_INTERVAL_MS = 3_000;
  private static final long MAX_LAG_MS = 1_500;

  /** Lets a closed store finish the write that it had begun. */
  private static final long DELETION_DELAY_MS = 60_000;

  /** The state for metrics; all zero while there is no store. */
  public record Status(boolean answering, long eventCount, int excludedAdvertiserCount) {}

  private final NodeEnvironment environment;
  private final Replica replica;
  private final Shard shard;
  private final HomeDirectory directory;
  private final Map<String, Long> deletionTimesByName = new TreeMap<>();
  private LargeAdvertiserDetector detector = new LargeAdvertiserDetector();
  private @Nullable HomeStore store;
  private CompletableFuture<?> directoryTask = CompletableFuture.allOf();
  private boolean reusable = true;
  private boolean deletionDue = true;
  private long nextDetectionMs;
  private volatile Status status = new Status(false, 0, 0);

  public HomeReplica(NodeEnvironment environment, Replica replica) {
    this.environment = environment;
    this.replica = replica;
    shard = environment.topology().getShardOfNode(environment.nodeName());
    directory = new HomeDirectory(environment.disk());
  }

  /** Call it once, on any thread. */
  public void start() {
    environment.loop().execute(this::runMaintenance);
  }

  /**
   * Pins the contents for a query, or returns null unless they are about as fresh as this node's
   * shard replica. The snapshot lacks the advertisers that its retention lists as purged.
   */
  public @Nullable StoreSnapshot pinSnapshot() {
    if (store == null || !store.isCopied() || !isCurrent(store.getContext())) {
      return null;
    }
    StoreSnapshot snapshot;
    try {
      snapshot = store.getContext().store().pinSnapshot();
    } catch (CorruptStoreException _) {
      return null;
    }
    Retention retention = snapshot.getRetention();
    if (retention.union(store.getRequiredRetention()).equals(retention)) {
      return snapshot;
    }
    snapshot.close();
    return null;
  }

  /** Returns the store while {@link #pinSnapshot} succeeds. It is discarded once it is corrupt. */
  public Optional<ShardStore> findAnsweringStore() {
    try (StoreSnapshot snapshot = pinSnapshot()) {
      return snapshot == null || store == null
          ? Optional.empty()
          : Optional.of(store.getContext().store());
    }
  }

  /** Thread-safe. */
  public Status getStatus() {
    return status;
  }

  /** Returns the archived segments that the store uses. */
  public List<ArchiveId> listArchiveReferences() {
    return store == null ? List.of() : store.getContext().store().listArchiveReferences();
  }

  private boolean isCurrent(ReplicaContext home) {
    Map<String, Long> watermarksMs = home.store().getWatermarksMs();
    long maxLagMs = home.scaleTimeoutMs(MAX_LAG_MS);
    return replica.getStatus().answering()
        && home.store().getCoverage().containsAll(environment.topology().getRetiredCoverage())
        && replica.getStore().getWatermarksMs().entrySet().stream()
            .allMatch(
                entry ->
                    entry.getValue() - watermarksMs.getOrDefault(entry.getKey(), 0L) <= maxLagMs);
  }

  private void runMaintenance() {
    boolean enabled = HomePlacement.isEnabled(environment.topology());
    if (store != null) {
      String defect = enabled ? store.findDefect() : "home replicas are turned off";
      if (defect == null) {
        store.runMaintenance();
        detectLargeAdvertisers(store);
      } else {
        discardStore(store, defect);
      }
    }
    deletionDue |= deletionTimesByName.values().removeIf(timeMs -> timeMs <= getNowMs());
    if (directoryTask.isDone()) {
      if (enabled && store == null) {
        directoryTask = replica.getStatus().answering() ? logFailure(openStore()) : directoryTask;
      } else if (deletionDue) {
        directoryTask = logFailure(deleteUnusedStores());
      }
    }
    publishStatus();
    environment
        .loop()
        .schedule(
            MirrorSettings.scaleTimeoutMs(environment.topology(), MAINTENANCE_INTERVAL_MS),
            this::runMaintenance);
  }

  private CompletableFuture<?> openStore() {
    HashRange range = HomePlacement.getRange(shard, environment.nodeName());
    String newName = HexFormat.of().toHexDigits(environment.random().nextLong());
    boolean reusesStore = reusable;
    return environment
        .loop()
        .offload(WorkerPool.DISK, () -> directory.selectStore(range, reusesStore, newName))
        .thenCompose(
            marker ->
                ShardStore.open(
                        environment.withDisk(directory.getStoreDisk(marker.name())),
                        replica.getStorageFactory())
                    .thenApply(opened -> new ReplicaContext(environment, shard.id(), range, opened))
                    .thenAccept(context -> acceptStore(new HomeStore(context, marker))));
  }

  private void acceptStore(HomeStore opened) {
    store = opened;
    detector = new LargeAdvertiserDetector();
    long lagMs =
        AntiEntropy.getNewestWatermarkMs(replica.getStore().getWatermarksMs())
            - AntiEntropy.getNewestWatermarkMs(opened.getContext().store().getWatermarksMs());
    if (opened.isCopied()
        && lagMs > environment.settings().getMillis(ReplicaSettings.PEER_REPAIR_LAG)) {
      discardStore(opened, "it lags by %d ms".formatted(lagMs));
    } else {
      detectLargeAdvertisers(opened);
    }
  }

  private void discardStore(HomeStore discarded, String reason) {
    LOGGER.warn("Discarding the home replica's store, because {}", reason);
    discarded.close();
    deletionTimesByName.put(discarded.getName(), getNowMs() + DELETION_DELAY_MS);
    store = null;
    reusable = false;
  }

  private CompletableFuture<?> deleteUnusedStores() {
    deletionDue = false;
    Set<String> usedNames = new TreeSet<>(deletionTimesByName.keySet());
    if (store != null) {
      usedNames.add(store.getName());
    }
    return environment
        .loop()
        .offload(WorkerPool.DISK, () -> directory.deleteUnusedStores(usedNames));
  }

  private void detectLargeAdvertisers(HomeStore target) {
    if (getNowMs() < nextDetectionMs) {
      return;
    }
    nextDetectionMs = Long.MAX_VALUE;
    ShardStore shardStore = replica.getStore();
    LargeAdvertiserDetector currentDetector = detector;
    int shardCount = environment.topology().getActiveShards().size();
    long oldestTimeMs = target.getRequiredRetention().rawFloorMs();
    long wallTimeMs = environment.clock().getWallTimeMs();
    Callable<Set<Long>> detection =
        () -> {
          try (StoreSnapshot snapshot = shardStore.pinSnapshot()) {
            return currentDetector.findLargeAdvertisers(
                snapshot,
                shardStore.getStatus().eventCount(),
                shardCount,
                oldestTimeMs,
                wallTimeMs);
          }
        };
    var _ =
        logFailure(
                environment
                    .loop()
                    .offload(WorkerPool.FOLD, detection)
                    .thenAccept(target::excludeAdvertisers))
            .thenRun(() -> nextDetectionMs = getNowMs() + DETECTION_INTERVAL_MS);
  }

  private void publishStatus() {
    try (StoreSnapshot snapshot = pinSnapshot()) {
      status =
          store == null
              ? new Status(false, 0, 0)
              : new Status(
                  snapshot != null,
                  store.getContext().store().getStatus().eventCount(),
                  store.getHomeExclusions().size());
    }
  }

  private long getNowMs() {
    return environment.clock().getMonotonicMs();
  }

  private static CompletableFuture<?> logFailure(CompletableFuture<?> task) {
    return task.handle(
        (_, failure) -> {
          if (failure != null) {
            LOGGER.warn(
                "A task of the home replica failed: {}", Futures.unwrap(failure).toString());
          }
          return true;
        });
  }
}
