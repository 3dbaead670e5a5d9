package com.caravel.adrollup.testing.simulation.billing;

import com.caravel.adrollup.backup.BackupId;
import com.caravel.adrollup.backup.BackupManifest;
import com.caravel.adrollup.backup.BackupRepository;
import com.caravel.adrollup.backup.BackupVerifier;
import com.caravel.adrollup.model.settings.RetentionState;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.reconcile.OpenVoids;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.testing.simulation.RunConfiguration;
import com.caravel.adrollup.testing.simulation.SimulationRun;
import com.caravel.adrollup.testing.simulation.check.InvariantViolation;
import com.caravel.adrollup.testing.simulation.check.InvariantViolation.Invariant;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedCluster;
import com.caravel.adrollup.testing.simulation.fault.ArchiveOutage;
import com.caravel.adrollup.testing.simulation.fault.Fault;
import com.caravel.adrollup.testing.simulation.fault.ZoneOutage;
import com.caravel.adrollup.testing.simulation.topology.SimulatedOperator;
import com.caravel.adrollup.testing.simulation.topology.TopologyRun;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * A simulation run in which competing clients continue one chain of statements under random faults,
 * while backfills and corrections arrive, an operator expires the first day, and reconciliation and
 * backups run. Some seeds also split the shard of the metadata log's voters. Those that end in 5 to
 * 9 add a purge, open voids, and commands that are killed.
 */
public final class BillingRun {
  private static final int PHASE_COUNT = 8;
  private static final int TICKS_PER_PHASE = 40;

  /** What a run has exercised. */
  public record Summary(
      SimulationRun.Result result,
      int statementsUnderFaults,
      int adjustmentCount,
      int refusedDeletionCount,
      boolean expired,
      boolean purged,
      int openVoidCount) {}

  private final BillingClient client;
  private final BillingOperator operator;
  private final SimulationRun run;
  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final boolean purgesAndVoids;
  private int statementsUnderFaults;
  private int adjustmentCount;
  private int openVoidCount;

  private BillingRun(long seed, Topology topology) {
    purgesAndVoids = seed % 10 >= 5;
    client = new BillingClient(seed, topology);
    operator = new BillingOperator(client, purgesAndVoids);
    run = client.run;
    cluster = run.getCluster();
    random = cluster.getSimulation().getRandom();
  }

  /** Runs seed, and throws an AssertionError if it violates an invariant. */
  public static Summary runSeed(long seed) {
    RunConfiguration base = TopologyRun.drawConfiguration(seed);
    Settings settings = base.topology().settings().withAll(BillingClient.SETTINGS);
    var billingRun =
        new BillingRun(
            seed,
            Simulation.createTopology(
                base.topology().getSites(), base.topology().shards().size(), settings));
    List<Fault> faults = new ArrayList<>(base.faults());
    faults.addAll(List.of(new ArchiveOutage(), new ZoneOutage()));
    SimulationRun.Result result =
        billingRun.run.runScenario(
            seed,
            () ->
                billingRun.runPhases(
                    faults, 3 * base.meanFaultIntervalMs(), /* splits= */ seed % 4 == 0));
    RetentionState retention = billingRun.getRetention();
    return new Summary(
        result,
        billingRun.statementsUnderFaults,
        billingRun.adjustmentCount,
        billingRun.operator.getRefusedDeletionCount(),
        retention.floors().rawMs() == BillingClient.FLOOR_MS,
        !retention.purgedAdvertisers().isEmpty(),
        billingRun.openVoidCount);
  }

  private void runPhases(List<Fault> faults, int meanFaultIntervalMs, boolean splits) {
    run.getHistory().setRawFloor(BillingClient.FLOOR_MS);
    run.getIngestClient().rejectPurgedAdvertisers();
    run.getInjector().start(faults, meanFaultIntervalMs);
    CompletableFuture<?> change =
        splits
            ? SimulatedOperator.startChange(cluster, TopologyRun.drawSplit(cluster, "child"))
            : CompletableFuture.allOf();
    CompletableFuture<?> openVoid = CompletableFuture.allOf();
    for (int phase = 0; phase < PHASE_COUNT; phase++) {
      // An expiry passes its check only if few events have arrived since the last statement.
      int batchPeriod = phase > 1 && random.nextBoolean() ? TICKS_PER_PHASE : 2;
      for (int tick = 0; tick < TICKS_PER_PHASE; tick++) {
        if (random.nextInt(batchPeriod) == 0) {
          client.sendBatch(
              purgesAndVoids && random.nextInt(8) == 0
                  ? List.of(client.model.drawPurgeableEvent())
                  : client.model.drawBatch());
        }
        if (random.nextInt(4) == 0) {
          var _ = client.requestStatement(BillingClient.RANGE.toMs() - BillingClient.HOUR_MS);
        }
        // Without any statement, a deletion is not checked.
        if (phase > 1
            && !client.getConfirmedIds().isEmpty()
            && change.isDone()
            && random.nextInt(20) == 0) {
          change =
              purgesAndVoids && random.nextBoolean()
                  ? operator.startPurge(BillingModel.PURGEABLE_ADVERTISER)
                  : operator.startExpiry();
        }
        if (purgesAndVoids && openVoid.isDone() && random.nextInt(2 * TICKS_PER_PHASE) == 0) {
          openVoid = operator.startVoid();
        }
        client.runTick();
      }
    }
    statementsUnderFaults = client.getConfirmedIds().size();
    run.getInjector().stop();
    CompletableFuture<?> commands = CompletableFuture.allOf(change, openVoid);
    client.runUntil(
        "the commands finish", () -> commands.isDone() && run.getIngestClient().isIdle());
    adjustmentCount =
        client.finishChain().stream().mapToInt(statement -> statement.adjustments().size()).sum();
    checkDeletionsEnd();
    checkBackups();
  }

  /** No command is running, so the central nodes must end what the last ones left unfinished. */
  private void checkDeletionsEnd() {
    client.runUntil(
        "no deletion is unfinished",
        () -> !getRetention().isDeletionPending() && !getRetention().hasUntrimmedVoids());
    List<OpenVoids.OpenVoid> voids =
        client.repeatRequest(
            "the open voids are listed",
            () ->
                client.sendRequest(
                    cluster.pickRandom(cluster.getNodes(NodeRole.CENTRAL)),
                    process -> process.billing().openVoids().listVoids()));
    openVoidCount = voids.size();
    for (OpenVoids.OpenVoid openVoid : voids) {
      if (openVoid.parseRange().fromMs() < getRetention().floors().rawMs()) {
        throw new InvariantViolation(Invariant.BILLING, "A void has expired days: " + openVoid);
      }
    }
  }

  private RetentionState getRetention() {
    return RetentionState.read(cluster.getTopology().settings());
  }

  /** Each shard must get an intact backup that has every confirmed statement. */
  private void checkBackups() {
    var repository = new BackupRepository(cluster.getArchive());
    client.runUntil(
        "every shard's backup has all statements",
        () ->
            cluster.getTopology().getActiveShards().stream()
                .allMatch(shard -> hasAllStatements(repository, shard)));
    try {
      List<String> problems =
          new BackupVerifier(repository, _ -> cluster.getArchive())
              .verifyBackups(listNewestBackups(repository));
      if (!problems.isEmpty()) {
        throw new InvariantViolation(Invariant.BILLING, "A backup is not intact: " + problems);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<BackupId> listNewestBackups(BackupRepository repository) throws IOException {
    List<BackupId> ids = new ArrayList<>();
    for (Shard shard : cluster.getTopology().getActiveShards()) {
      ids.add(Objects.requireNonNull(repository.findNewestManifest(shard)).id());
    }
    return ids;
  }

  private boolean hasAllStatements(BackupRepository repository, Shard shard) {
    try {
      BackupManifest manifest = repository.findNewestManifest(shard);
      return manifest != null
          && client.getConfirmedIds().stream()
              .allMatch(
                  id ->
                      manifest.files().stream()
                          .anyMatch(file -> file.path().contains("statement-content." + id)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
