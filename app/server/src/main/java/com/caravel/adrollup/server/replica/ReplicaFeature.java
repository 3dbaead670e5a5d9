package com.caravel.adrollup.server.replica;

import com.caravel.adrollup.backup.storage.ObjectStorages;
import com.caravel.adrollup.mirror.Mirror;
import com.caravel.adrollup.mirror.MirrorSettings;
import com.caravel.adrollup.model.settings.Setting;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.replica.Replica;
import com.caravel.adrollup.replica.ReplicaSettings;
import com.caravel.adrollup.replica.ReplicaStatus;
import com.caravel.adrollup.server.node.Feature;
import com.caravel.adrollup.server.node.NodeContext;
import com.caravel.adrollup.store.StoreSettings;
import com.caravel.adrollup.store.archive.ArchiveSettings;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Runs the mirror and the shard replica on central nodes, and publishes their status. */
public final class ReplicaFeature implements Feature {
  /** The name of the status section that holds a {@link ReplicaStatus}. */
  public static final String REPLICA_SECTION = "replica";

  /** The name of the status section that holds a {@link MirrorStatus}. */
  public static final String MIRROR_SECTION = "mirror";

  private static final long SHUTDOWN_FLUSH_TIMEOUT_SECONDS = 8;
  private static final long SHUTDOWN_CLOSE_TIMEOUT_SECONDS = 5;

  @Override
  public List<Setting<?>> getSettings() {
    return Stream.of(
            MirrorSettings.ALL, ReplicaSettings.ALL, StoreSettings.ALL, ArchiveSettings.ALL)
        .flatMap(List::stream)
        .toList();
  }

  @Override
  public void install(NodeContext node) {
    if (node.getRole() != NodeRole.CENTRAL) {
      return;
    }
    NodeEnvironment environment = node.getEnvironment();
    Mirror mirror = new Mirror(environment);
    Replica replica = new Replica(environment, ObjectStorages::openStorage);
    replica.setHealth(mirror.getHealth());
    mirror.start();
    environment.loop().haltOnFailure(replica.start());
    node.addComponent(Mirror.class, mirror);
    node.addComponent(Replica.class, replica);
    ObsoleteFiles.startDeletion(environment.loop(), Path.of(node.getConfig().dataDir()));
    node.addStatusSection(MIRROR_SECTION, mirror::getStatus);
    node.addStatusSection(REPLICA_SECTION, replica::getStatus);
    node.addReadinessCheck(() -> findNotReadyReason(replica.getStatus()));
    node.addTrafficCheck(replica::findLagReason);
    node.getMetrics()
        .addSource(
            sink ->
                ReplicaMetrics.collectMetrics(
                    sink, replica.getStatus(), mirror.getStatus(), environment));
    node.getMetrics().addSource(sink -> ReplicaMetrics.collectLagMetrics(sink, replica));
    node.getMetrics().addSource(sink -> ReplicaMetrics.collectWorkerMetrics(sink, mirror));
    node.addResource(() -> closeStore(replica, environment.loop()));
  }

  private static Optional<String> findNotReadyReason(ReplicaStatus status) {
    return status.ready()
        ? Optional.empty()
        : Optional.of(Objects.requireNonNullElse(status.notReadyReason(), "catching up"));
  }

  /**
   * Flushes first, which shortens the next catch-up. Skipping it loses nothing, because unflushed
   * rows are unreleased.
   */
  private static void closeStore(Replica replica, EventLoop loop) throws Exception {
    ReplicaStatus status = replica.getStatus();
    if (status.store() == null) {
      return;
    }
    try {
      if (status.answering() && status.store().writeError() == null) {
        Futures.composeOn(loop, replica.getStore()::flush)
            .get(SHUTDOWN_FLUSH_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      }
    } finally {
      // A long merge is not worth waiting for: the next start deletes its output.
      Futures.composeOn(loop, replica.getStore()::close)
          .completeOnTimeout(false, SHUTDOWN_CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
          .get();
    }
  }
}
