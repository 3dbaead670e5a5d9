package com.caravel.adrollup.testing.simulation;

import com.caravel.adrollup.log.LogSettings;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.simulation.SimulatedDisk;
import com.caravel.adrollup.simulation.SimulatedNetwork;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.dictionary.DictionaryFile;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.store.version.Manifest;
import com.caravel.adrollup.store.version.ManifestFile;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedCluster;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedNode;
import com.caravel.adrollup.testing.simulation.fault.Fault;
import com.caravel.adrollup.testing.simulation.fault.FaultInjector;
import com.caravel.adrollup.testing.simulation.fault.FaultType;
import com.caravel.adrollup.transport.Futures;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.random.RandomGenerator;

/**
 * A simulation run in which all three replicas of a shard have corrupt or missing files at the same
 * time, among faults of processes and the network. Each UTC day is spared on one replica, and the
 * sites keep their logs, so no event is lost.
 */
public final class DamageRun {
  private static final int DAMAGE_COUNT = 4;
  private static final int MAX_TICKS_PER_DAMAGE = 40;
  private static final int FLUSH_WAIT_MS = 500;
  private static final int SCRUB_WAIT_MS = 8_000;
  private static final List<Fault> FAULTS =
      List.of(
          FaultType.CRASH,
          FaultType.CRASH_DURING_WRITE,
          FaultType.POWER_OUTAGE,
          FaultType.PAUSE,
          FaultType.FSYNC_ERROR,
          new FullCentralDisk(),
          FaultType.STALLED_DISK,
          FaultType.ONE_WAY_PARTITION,
          FaultType.ISOLATED_NODE,
          FaultType.LINK_CUT,
          FaultType.UNRELIABLE_MESSAGES);

  /** A full disk of a site node would make it delete released batches. */
  private record FullCentralDisk() implements Fault {
    @Override
    public void inject(FaultInjector injector, SimulatedNode target) {
      if (target.getRole() == NodeRole.CENTRAL) {
        FaultType.FULL_DISK.inject(injector, target);
      }
    }
  }

  private DamageRun() {}

  /** Runs seed until every file is repaired. Odd seeds also seal the earlier days. */
  public static SimulationRun.Result runSeed(long seed) {
    RunConfiguration configuration = RunConfiguration.draw(seed, FAULTS);
    Settings settings =
        configuration.topology().settings().with(LogSettings.RETENTION.key(), "24h");
    SimulationRun run =
        new SimulationRun(
            seed,
            Simulation.createTopology(
                List.of("east"), 1, seed % 2 == 0 ? settings : SealRun.enableSealing(settings)));
    SimulatedCluster cluster = run.getCluster();
    RandomGenerator random = cluster.getSimulation().getRandom();

    return run.runScenario(
        seed,
        () -> {
          run.getInjector().start(configuration.faults(), configuration.meanFaultIntervalMs());
          for (int index = 0; index < DAMAGE_COUNT; index++) {
            run.runTraffic(1 + random.nextInt(MAX_TICKS_PER_DAMAGE));
            cluster.getSimulation().runFor(seed % 2 == 0 ? 0 : random.nextInt(3_000));
            damageReplicas(cluster);
          }
          if (seed % 3 == 2) {
            damageOnlyCopy(run);
          }
          run.runTraffic(random.nextInt(MAX_TICKS_PER_DAMAGE));
          run.getInjector().stop();
          checkRepaired(run);
        });
  }

  /** Runs only {@link #damageOnlyCopy}, which reaches the rules of a repair soonest. */
  public static SimulationRun.Result runOnlyCopy(long seed) {
    Settings settings =
        RunConfiguration.draw(seed, FAULTS)
            .topology()
            .settings()
            .with(LogSettings.RETENTION.key(), "24h");
    SimulationRun run =
        new SimulationRun(seed, Simulation.createTopology(List.of("east"), 1, settings));
    return run.runScenario(
        seed,
        () -> {
          run.runTraffic(MAX_TICKS_PER_DAMAGE / 2);
          damageOnlyCopy(run);
          checkRepaired(run);
        });
  }

  private static void checkRepaired(SimulationRun run) {
    run.awaitConvergence();
    run.getCluster().getSimulation().runFor(SCRUB_WAIT_MS);
    run.awaitConvergence();
    run.getCluster().getNodes(NodeRole.CENTRAL).forEach(run.getReplicaChecker()::checkRepaired);
  }

  /** Damages replicas while only one has the latest batches, and the site is cut off. */
  private static void damageOnlyCopy(SimulationRun run) {
    SimulatedCluster cluster = run.getCluster();
    SimulatedNetwork network = cluster.getSimulation().getNetwork();
    List<String> siteNames =
        cluster.getNodes(NodeRole.SITE).stream().map(SimulatedNode::getName).toList();
    List<String> replicaNames = cluster.getTopology().shards().getFirst().replicas();
    List<SimulatedNode> lagging = new ArrayList<>(cluster.getNodes(NodeRole.CENTRAL));
    SimulatedNode advanced = cluster.pickRandom(lagging);
    lagging.remove(advanced);
    lagging.forEach(node -> node.getMachine().kill());
    run.runTraffic(MAX_TICKS_PER_DAMAGE);
    network.setPartitioned(replicaNames, siteNames, true);
    callStore(advanced, ShardStore::flush);
    cluster.getSimulation().runFor(FLUSH_WAIT_MS);
    for (int index = 0; index < DAMAGE_COUNT; index++) {
      damageReplicas(cluster);
    }
    advanced.getMachine().kill();
    cluster.startNodes();
    run.runTraffic(MAX_TICKS_PER_DAMAGE);
    cluster.getSimulation().runFor(SCRUB_WAIT_MS);
    network.setPartitioned(replicaNames, siteNames, false);
  }

  private static void damageReplicas(SimulatedCluster cluster) {
    List<SimulatedNode> nodes = cluster.getNodes(NodeRole.CENTRAL);
    for (SimulatedNode node : nodes) {
      try {
        if (cluster.getSimulation().getRandom().nextInt(4) > 0) {
          damageFile(
              cluster,
              node,
              day ->
                  Math.floorMod(Duration.ofMillis(day).toDays(), nodes.size())
                      == nodes.indexOf(node));
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private static void damageFile(
      SimulatedCluster cluster, SimulatedNode node, LongPredicate isSpared) throws IOException {
    SimulatedDisk disk = node.getMachine().getDisk();
    Manifest manifest = new ManifestFile(disk).readManifest();
    List<FileEntry> files = new ArrayList<>(manifest.listFiles());
    files.removeAll(manifest.selectDays(isSpared).listFiles());
    // The spared day may yet use a dictionary log.
    files.removeIf(
        file -> DictionaryFile.isLog(file) || !disk.exists(StoreDirectory.getPath(file.name())));
    if (files.isEmpty()) {
      return;
    }
    RandomGenerator random = cluster.getSimulation().getRandom();
    FileEntry file = cluster.pickRandom(files);
    String path = StoreDirectory.getPath(file.name());
    node.markDamaged();
    cluster.addTrace(node.getName() + " damaged: " + path);
    if (random.nextInt(4) == 0) {
      disk.loseFile(path);
    } else {
      disk.flipBit(path, random.nextLong(file.sizeBytes() * Byte.SIZE));
    }
    if (node.getStore() != null && random.nextInt(3) == 0) {
      node.getMachine().kill();
      node.start();
    } else if (random.nextBoolean()) {
      callStore(node, ShardStore::scrub);
    }
  }

  /** Starts operation on the node's event loop, if its store is open. */
  private static void callStore(
      SimulatedNode node, Function<ShardStore, CompletableFuture<?>> operation) {
    ShardStore store = node.getStore();
    if (store != null) {
      var _ =
          Futures.composeOn(
              Objects.requireNonNull(node.getEnvironment()).loop(), () -> operation.apply(store));
    }
  }
}
