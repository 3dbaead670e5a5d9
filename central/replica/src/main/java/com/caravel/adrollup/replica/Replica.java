package com.caravel.adrollup.replica;

import com.caravel.adrollup.mirror.NodeHealth;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.store.AdvertiserZones;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.store.StoreStatus;
import com.caravel.adrollup.store.access.ShardStores;
import com.caravel.adrollup.store.error.CorruptStoreException;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.ObjectStorage;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One replica of a shard. It owns the node's {@link ShardStore}, fills it from mirrors and peers,
 * and lets queries read it once it has caught up. Thread-safe.
 */
public final class Replica {
  private static final long RETRY_AFTER_MS = 1_000;

  private final NodeEnvironment environment;
  private final Shard shard;
  private final ObjectStorage.Factory storageFactory;
  private volatile @Nullable ReplicaNode node;
  private volatile @Nullable ExpiredDayVerifier expiredDayVerifier;
  private volatile ReplicaStatus status;
  private volatile NodeHealth health = new NodeHealth();
  private volatile AdvertiserZones zones = AdvertiserZones.UTC;
  private volatile ReplacementRecorder replacementRecorder = ReplacementRecorder.NONE;
  private volatile ExpiryRecorder expiryRecorder = ExpiryRecorder.NONE;

  /** Creates a replica that cannot reach an archive. */
  public Replica(NodeEnvironment environment) {
    this(environment, ObjectStorage.Factory.NONE);
  }

  public Replica(NodeEnvironment environment, ObjectStorage.Factory storageFactory) {
    this.storageFactory = storageFactory;
    this.environment = environment;
    shard = environment.topology().getShardOfNode(environment.nodeName());
    status =
        new ReplicaStatus(
            shard.id(),
            false,
            false,
            "opening the store",
            List.of(),
            List.of(),
            null,
            0,
            ReplicaStatus.Sealing.NONE,
            null);
  }

  /** Opens the store and starts catching up. The result does not wait for the catch-up. */
  public CompletableFuture<Void> start() {
    return environment
        .loop()
        .offload(
            WorkerPool.DISK,
            () -> {
              RangeMarker.claimDirectory(environment.disk(), shard, environment.settings());
              DayRebuild.deleteStore(environment.disk());
              HandoffBlock.deleteAllFiles(environment.disk());
              return ClockCorrections.readState(environment.disk());
            })
        .thenComposeAsync(
            stored -> openStore(new ClockCorrections(environment, stored)), environment.loop());
  }

  private CompletableFuture<Void> openStore(ClockCorrections corrections) {
    return ShardStores.openStore(environment, storageFactory)
        .thenAcceptAsync(
            store -> {
              AdvertiserZones offsets =
                  (advertiser, timeMs) -> zones.getOffsetMs(advertiser, timeMs);
              store.setAdvertiserZones(offsets.withCurrentCondition(() -> zones.isCurrent()));
              store.connectArchivePeers();
              ReplicaNode started =
                  new ReplicaNode(
                      new ReplicaContext(
                          environment,
                          shard.id(),
                          shard.range(),
                          store,
                          days -> replacementRecorder.recordDays(days)),
                      corrections,
                      (expiringStore, floorMs) ->
                          expiryRecorder.recordExpiry(expiringStore, floorMs),
                      health,
                      newStatus -> status = newStatus);
              ExpiredDayVerifier verifier = new ExpiredDayVerifier(started.getContext());
              expiredDayVerifier = verifier;
              node = started;
              started.start();
              verifier.start();
            },
            environment.loop());
  }

  /** Returns a view of the zones that were set last. */
  public AdvertiserZones getAdvertiserZones() {
    AdvertiserZones offsets = (advertiser, timeMs) -> zones.getOffsetMs(advertiser, timeMs);
    return offsets.withZoneCondition(advertiser -> zones.hasZone(advertiser));
  }

  /** Works like {@link ShardStore#setAdvertiserZones}, also before the store is open. */
  public void setAdvertiserZones(AdvertiserZones newZones) {
    zones = newZones;
  }

  /** Makes this replica update the health of its node's mirror. Call it before {@link #start}. */
  public void setHealth(NodeHealth newHealth) {
    health = newHealth;
  }

  public NodeHealth getHealth() {
    return health;
  }

  /**
   * Says why a load balancer should avoid this node: its replica has lacked batches of a peer for a
   * minute, and is not the shard's least delayed one.
   */
  public Optional<String> findLagReason() {
    return Optional.ofNullable(node).map(ReplicaNode::getLagReason);
  }

  /** Returns the number of batches that this replica has read from its peers' handoff logs. */
  public long getHandoffBatchCount() {
    ReplicaNode current = node;
    return current == null ? 0 : current.getHandoffBatchCount();
  }

  public void setExpiryRecorder(ExpiryRecorder recorder) {
    expiryRecorder = recorder;
  }

  public void setReplacementRecorder(ReplacementRecorder recorder) {
    replacementRecorder = recorder;
  }

  /**
   * Pins the current contents for a query. The caller closes the snapshot. Reading a damaged day of
   * it throws {@link CorruptStoreException}.
   *
   * @throws ServiceException {@code replica_catching_up} or {@code replica_corrupt}
   */
  public StoreSnapshot pinSnapshot() {
    ReplicaNode current = getNode();
    current.getContext().checkReadable();
    if (!current.isAnswering()) {
      throw createCatchingUpError();
    }
    return current.pinSnapshot();
  }

  /**
   * Returns the store, caught up or not, for maintenance such as scrubbing and backup.
   *
   * @throws ServiceException {@code replica_catching_up} until the result of {@link #start} is
   *     complete
   */
  public ShardStore getStore() {
    return getNode().getContext().store();
  }

  /** Throws like {@link #getStore}. */
  public ExpiredDayVerifier getExpiredDayVerifier() {
    return Optional.ofNullable(expiredDayVerifier).orElseThrow(this::createCatchingUpError);
  }

  /** Returns the protocol state as of the last poll interval, and the store's current counters. */
  public ReplicaStatus getStatus() {
    ReplicaNode current = node;
    return current == null ? status : status.withStore(current.getContext().store().getStatus());
  }

  /** Returns the size of the store's files, which is 0 until it is open. */
  public long getStoreBytes() {
    StoreStatus store = getStatus().store();
    return store == null ? 0 : store.sumFileBytes();
  }

  private ReplicaNode getNode() {
    ReplicaNode current = node;
    if (current == null) {
      throw createCatchingUpError();
    }
    return current;
  }

  private ServiceException createCatchingUpError() {
    return ServiceException.unavailable(
        "replica_catching_up",
        "node=%s cannot answer yet: %s".formatted(environment.nodeName(), status.notReadyReason()),
        RETRY_AFTER_MS);
  }
}
