package com.caravel.adrollup.testing.simulation.cluster;

import com.caravel.adrollup.control.TopologyService;
import com.caravel.adrollup.log.SiteLog;
import com.caravel.adrollup.metadata.MetadataLog;
import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.simulation.InjectedDiskException;
import com.caravel.adrollup.simulation.SimulatedMachine;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.ObjectStorage;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** One machine of a simulated cluster, and the production components of its current process. */
public final class SimulatedNode {
  /** Starts further components in each process. */
  public interface Extension {
    void startComponents(SimulatedNode node, ObjectStorage storage) throws IOException;
  }

  private final SimulatedMachine machine;
  private final Extension extension;
  private final ObjectStorage archive;
  private final NodeRole role;
  private final String replicaSet;
  private final HashRange hashRange;
  private final @Nullable String site;
  private @Nullable NodeEnvironment environment;
  private @Nullable SiteLog log;
  private @Nullable CentralProcess central;
  private @Nullable TopologyService topologyService;
  private @Nullable MetadataLog metadataLog;
  private boolean damaged;
  private boolean restartedIntact;
  private long lastDamageTimeMs;
  private int damageCount;
  private boolean retired;
  private boolean replaced;
  private boolean hadClockError;

  SimulatedNode(
      SimulatedMachine machine, Topology topology, ObjectStorage archive, Extension extension) {
    this.extension = extension;
    this.machine = machine;
    this.archive = archive;
    String name = machine.getNodeName();
    role = topology.getNode(name).role();
    hashRange = role == NodeRole.SITE ? HashRange.FULL : topology.getShardOfNode(name).range();
    site = role == NodeRole.SITE ? topology.getGroupOfNode(name).site() : null;
    replicaSet =
        role == NodeRole.SITE
            ? topology.getGroupOfNode(name).name()
            : "shard." + topology.getShardOfNode(name).id();
  }

  /** Starts a process, unless one is running, the node is retired or its disk fails at once. */
  public void start() {
    if (retired || machine.isRunning()) {
      return;
    }
    try {
      environment = machine.start();
    } catch (UncheckedIOException e) {
      return;
    }
    if (environment.topology().findCurrentOrRetiredNode(getName()) == null) {
      retire();
      return;
    }
    // As in production, a process ends when it learns that it has been removed, unless its group is
    // retired.
    environment
        .topologyStore()
        .addListener(
            topology -> {
              if (topology.findCurrentOrRetiredNode(getName()) == null) {
                retire();
              }
            });
    restartedIntact = machine.getDisk().listCorruptFiles().isEmpty();
    try {
      if (role == NodeRole.SITE) {
        log = new SiteLog(environment);
        var _ = log.start();
      } else {
        startCentralComponents(environment);
      }
      extension.startComponents(this, archive);
    } catch (IOException | UncheckedIOException e) {
      if (restartedIntact && !isInjected(e)) {
        throw new IllegalStateException(getName() + " failed to start on an intact disk", e);
      }
      machine.kill();
    }
  }

  private static boolean isInjected(@Nullable Throwable failure) {
    return failure != null
        && (failure instanceof InjectedDiskException || isInjected(failure.getCause()));
  }

  private void startCentralComponents(NodeEnvironment started) throws IOException {
    metadataLog = new MetadataLog(started, () -> {});
    metadataLog.start();
    central = new CentralProcess(started, archive);
    topologyService =
        new TopologyService(started, central.getMirror().getDiskRegistry(), metadataLog);
    started.loop().haltOnFailure(topologyService.start());
  }

  /** Returns null unless this is a running central node. */
  public @Nullable MetadataLog getMetadataLog() {
    return machine.isRunning() ? metadataLog : null;
  }

  public String getName() {
    return machine.getNodeName();
  }

  public NodeRole getRole() {
    return role;
  }

  /** Returns the name of the node's site group, or a name for its shard. */
  public String getReplicaSet() {
    return replicaSet;
  }

  /** Returns null for a central node. */
  public @Nullable String getSite() {
    return site;
  }

  public SimulatedMachine getMachine() {
    return machine;
  }

  /** Returns null unless the node is running. */
  public @Nullable NodeEnvironment getEnvironment() {
    return machine.isRunning() ? environment : null;
  }

  /** Returns null unless this is a running site node. */
  public @Nullable SiteLog getLog() {
    return machine.isRunning() ? log : null;
  }

  /** Returns null unless this is a running central node. */
  public @Nullable CentralProcess getCentral() {
    return machine.isRunning() ? central : null;
  }

  /** Returns null unless this is a running central node whose store is open. */
  public @Nullable ShardStore getStore() {
    return machine.isRunning() && central != null ? central.getStore() : null;
  }

  /** Returns null unless this is a running central node. */
  public @Nullable TopologyService getTopologyService() {
    return machine.isRunning() ? topologyService : null;
  }

  public HashRange getHashRange() {
    return hashRange;
  }

  public void setClockOffsetMs(long offsetMs) {
    machine.setClockOffsetMs(offsetMs);
    hadClockError |= offsetMs != 0;
  }

  public boolean hasHadClockError() {
    return hadClockError;
  }

  /**
   * Returns whether a machine of a higher generation has this node's name. It counts as damaged.
   */
  public boolean isReplaced() {
    return replaced;
  }

  /** Returns what the node's readiness probe would. */
  public boolean isReady() {
    return machine.isRunning()
        && (log != null ? log.getStatus().caughtUp() : central != null && central.isReady());
  }

  /** Records that durable data of this node has been destroyed. */
  public void markDamaged() {
    damaged = true;
    restartedIntact = false;
    damageCount++;
    lastDamageTimeMs = Simulation.START_TIME_MS + machine.getMonotonicMs();
  }

  /** Returns true from the damage until a process that started without corrupt files is ready. */
  public boolean isDamaged() {
    damaged &= !(restartedIntact && isReady());
    return damaged || replaced;
  }

  public int getDamageCount() {
    return damageCount;
  }

  /** Returns the true time of the last damage, or 0. */
  public long getLastDamageTimeMs() {
    return lastDamageTimeMs;
  }

  public void markReplaced() {
    replaced = true;
  }

  void retire() {
    retired = true;
    machine.kill();
  }
}
