package com.caravel.adrollup.testing.simulation.billing;

import com.caravel.adrollup.backup.BackupId;
import com.caravel.adrollup.backup.BackupManifest;
import com.caravel.adrollup.backup.BackupRepository;
import com.caravel.adrollup.backup.BackupVerifier;
import com.caravel.adrollup.billing.DeletionGate;
import com.caravel.adrollup.billing.Statement;
import com.caravel.adrollup.billing.StatementSummary;
import com.caravel.adrollup.control.change.RaiseRetentionFloors;
import com.caravel.adrollup.control.change.UpdateSettings;
import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.query.result.Timestamp;
import com.caravel.adrollup.reconcile.BatchSummer;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.testing.simulation.RunConfiguration;
import com.caravel.adrollup.testing.simulation.SimulationRun;
import com.caravel.adrollup.testing.simulation.check.InvariantViolation;
import com.caravel.adrollup.testing.simulation.check.InvariantViolation.Invariant;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedCluster;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedNode;
import com.caravel.adrollup.testing.simulation.fault.ArchiveOutage;
import com.caravel.adrollup.testing.simulation.fault.Fault;
import com.caravel.adrollup.testing.simulation.fault.ZoneOutage;
import com.caravel.adrollup.testing.simulation.topology.MachineProvisioner;
import com.caravel.adrollup.testing.simulation.topology.SimulatedOperator;
import com.caravel.adrollup.testing.simulation.topology.TopologyRun;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.ObjectStorage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A simulation run in which competing clients continue one chain of statements under random faults,
 * while backfills and corrections arrive, an operator expires the first day, and reconciliation and
 * backups run. Some seeds also split the shard of the metadata log's voters.
 */
public final class BillingRun {
  private static final long HOUR_MS = Duration.ofHours(1).toMillis();
  private static final long DAY_MS = Duration.ofDays(1).toMillis();
  private static final TimeRange RANGE =
      new TimeRange(Simulation.START_TIME_MS - 2 * DAY_MS, Simulation.START_TIME_MS - 3 * HOUR_MS);
  private static final long FLOOR_MS = Simulation.START_TIME_MS - DAY_MS;
  private static final int TICK_MS = 250;
  private static final int PHASE_COUNT = 8;
  private static final int TICKS_PER_PHASE = 40;
  private static final long COMPLETION_TIMEOUT_MS = 300_000;

  /** What a run has exercised. */
  public record Summary(
      SimulationRun.Result result,
      int statementsUnderFaults,
      int adjustmentCount,
      int refusedDeletionCount,
      boolean expired) {}

  private final SimulationRun run;
  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final RandomGenerator random;
  private final BillingModel model;
  private final Map<SimulatedNode, BillingProcess> processesByNode = new HashMap<>();
  private final Set<String> confirmedIds = new LinkedHashSet<>();
  private int statementsUnderFaults;
  private int adjustmentCount;
  private int refusedDeletionCount;
  private String lastFailure = "none";

  private BillingRun(long seed, Topology topology) {
    run = new SimulationRun(seed, topology, this::startProcess);
    cluster = run.getCluster();
    simulation = cluster.getSimulation();
    random = simulation.getRandom();
    model = new BillingModel(random, RANGE);
    MachineProvisioner.attachTo(cluster);
  }

  /** Runs seed, and throws an AssertionError if it violates an invariant. */
  public static Summary runSeed(long seed) {
    RunConfiguration base = TopologyRun.drawConfiguration(seed);
    Settings settings =
        base.topology()
            .settings()
            .withAll(
                Map.of(
                    "max_lateness",
                    "1h",
                    "bill_without_catalog",
                    "true",
                    "reconcile_interval",
                    "20s",
                    "backup_url",
                    "/backups",
                    "backup_interval",
                    "15s"));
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
    return new Summary(
        result,
        billingRun.statementsUnderFaults,
        billingRun.adjustmentCount,
        billingRun.refusedDeletionCount,
        billingRun.cluster.getTopology().settings().get(RetentionSettings.RAW_FLOOR) == FLOOR_MS);
  }

  private void startProcess(SimulatedNode node, ObjectStorage storage) throws IOException {
    if (node.getRole() == NodeRole.SITE) {
      BatchSummer.registerHandler(Objects.requireNonNull(node.getEnvironment()));
    } else {
      processesByNode.put(node, BillingProcess.start(node, storage));
    }
  }

  private void runPhases(List<Fault> faults, int meanFaultIntervalMs, boolean splits) {
    run.getHistory().setRawFloor(FLOOR_MS);
    run.getInjector().start(faults, meanFaultIntervalMs);
    CompletableFuture<?> change =
        splits
            ? SimulatedOperator.startChange(cluster, TopologyRun.drawSplit(cluster, "child"))
            : CompletableFuture.allOf();
    for (int phase = 0; phase < PHASE_COUNT; phase++) {
      // An expiry passes its check only if few events have arrived since the last statement.
      int batchPeriod = phase > 1 && random.nextBoolean() ? TICKS_PER_PHASE : 2;
      for (int tick = 0; tick < TICKS_PER_PHASE; tick++) {
        if (random.nextInt(batchPeriod) == 0) {
          var _ =
              run.getIngestClient()
                  .sendBatch(
                      cluster.pickRandom(cluster.getNodes(NodeRole.SITE)), model.drawBatch());
        }
        if (random.nextInt(4) == 0) {
          var _ = requestStatement(RANGE.toMs() - HOUR_MS);
        }
        // Without any statement, an expiry is not checked.
        if (phase > 1 && !confirmedIds.isEmpty() && change.isDone() && random.nextInt(20) == 0) {
          change = startExpiry();
        }
        runTick();
      }
    }
    statementsUnderFaults = confirmedIds.size();
    run.getInjector().stop();
    CompletableFuture<?> lastChange = change;
    runUntil(
        "the topology change finishes",
        () -> lastChange.isDone() && run.getIngestClient().isIdle());
    checkChain(finishChain());
    checkBackups();
  }

  /** Works like {@code adrollup retention expire}, without the early check that it has. */
  private CompletableFuture<?> startExpiry() {
    String date = LocalDate.ofEpochDay(FLOOR_MS / DAY_MS).toString();
    return SimulatedOperator.startChange(
            cluster,
            new RaiseRetentionFloors(date, random.nextInt(3) == 0 ? null : date, true),
            this::publishChecked)
        .exceptionallyCompose(
            _ ->
                SimulatedOperator.startChange(
                    cluster, new UpdateSettings(RaiseRetentionFloors::removeFence)));
  }

  /** Works like {@code PUT /v1/topology}. */
  private CompletableFuture<?> publishChecked(SimulatedNode node, Topology candidate) {
    return sendRequest(
            node,
            process -> {
              process.billing().deletions().checkSuccessor(candidate);
              return Futures.await(process.topologyService().publishTopology(candidate, false));
            })
        .whenComplete(
            (_, failure) ->
                refusedDeletionCount += hasCode(failure, DeletionGate.UNBILLED_AMOUNTS) ? 1 : 0);
  }

  /**
   * Lists the statements, and requests a successor that ends by maxToMs. Returns the end of the
   * chain.
   */
  private CompletableFuture<Long> requestStatement(long maxToMs) {
    long lengthMs = HOUR_MS * (maxToMs == RANGE.toMs() ? 48 : random.nextInt(1, 8));
    Set<String> expectedIds = Set.copyOf(confirmedIds);
    return sendRequest(
        cluster.pickRandom(cluster.getNodes(NodeRole.CENTRAL)),
        process -> {
          List<StatementSummary> chain = readChain(process, expectedIds);
          long fromMs = chain.isEmpty() ? RANGE.fromMs() : chain.getLast().period().to().epochMs();
          if (fromMs == RANGE.toMs()) {
            return fromMs;
          }
          // At maxToMs, the statement has only adjustments.
          long toMs = Math.min(fromMs + lengthMs, maxToMs);
          Map<String, Object> body =
              new TreeMap<>(
                  Map.of(
                      "from",
                      new Timestamp(fromMs),
                      "to",
                      new Timestamp(toMs),
                      "accept_unaudited",
                      true));
          if (!chain.isEmpty()) {
            body.put("previous", chain.getLast().id());
          }
          String id;
          try {
            id = process.createStatement(body);
          } catch (ServiceException e) {
            // An expiry may pass the chain's end if no event lies between them.
            if (toMs <= FLOOR_MS
                && e.getCode().equals("data_expired")
                && fromMs < process.environment().settings().get(RetentionSettings.ROLLUP_FLOOR)) {
              return fromMs;
            }
            throw e;
          }
          cluster.addTrace(
              "%s confirmed statement %.8s until %s"
                  .formatted(process.environment().nodeName(), id, new Timestamp(toMs)));
          confirmedIds.add(id);
          return toMs;
        });
  }

  /** Returns all statements, which must be one chain that has expectedIds. */
  private List<StatementSummary> readChain(BillingProcess process, Set<String> expectedIds)
      throws IOException, InterruptedException {
    List<StatementSummary> chain = process.billing().store().readIndex().listSummaries();
    List<String> ids = chain.stream().map(StatementSummary::id).toList();
    if (!ids.containsAll(expectedIds)) {
      throw new InvariantViolation(
          Invariant.BILLING, "A list has %s, but %s were confirmed".formatted(ids, expectedIds));
    }
    for (int index = 0; index < chain.size(); index++) {
      if (!Objects.equals(
          chain.get(index).period().previous(), index == 0 ? null : ids.get(index - 1))) {
        throw new InvariantViolation(
            Invariant.BILLING, "The statements are not one chain: " + chain);
      }
    }
    return chain;
  }

  private List<Statement> finishChain() {
    // A fence whose publication had an open outcome can follow its command. As the error of a
    // statement says, the operator then runs the command again, which removes the fence.
    var _ =
        repeatRequest(
            "the last statement is created",
            () ->
                SimulatedOperator.startChange(
                        cluster, new UpdateSettings(RaiseRetentionFloors::removeFence))
                    .thenCompose(_ -> requestStatement(RANGE.toMs())));
    return repeatRequest(
        "the statements are read",
        () ->
            sendRequest(
                cluster.pickRandom(cluster.getNodes(NodeRole.CENTRAL)),
                process -> {
                  List<Statement> statements = new ArrayList<>();
                  for (StatementSummary summary : readChain(process, Set.copyOf(confirmedIds))) {
                    statements.add(process.billing().store().getStatement(summary.id()));
                  }
                  return statements;
                }));
  }

  private void checkChain(List<Statement> statements) {
    model.checkStatements(statements, run.getHistory());
    adjustmentCount =
        statements.stream().mapToInt(statement -> statement.adjustments().size()).sum();
  }

  /** Each shard must get an intact backup that has every confirmed statement. */
  private void checkBackups() {
    var repository = new BackupRepository(cluster.getArchive());
    runUntil(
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
          && confirmedIds.stream()
              .allMatch(
                  id ->
                      manifest.files().stream()
                          .anyMatch(file -> file.path().contains("statement-content." + id)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Fails the run if the request fails in a way for which a client has no remedy. */
  private <T> CompletableFuture<T> sendRequest(
      SimulatedNode node, BillingProcess.Request<T> request) {
    BillingProcess process = processesByNode.get(node);
    if (process == null || !node.getMachine().isRunning()) {
      return CompletableFuture.failedFuture(new IOException("Connection refused"));
    }
    return process.sendRequest(request).whenComplete((_, failure) -> checkFailure(failure));
  }

  private void checkFailure(@Nullable Throwable failure) {
    Throwable cause = failure == null ? null : Futures.unwrap(failure);
    boolean isExpected =
        cause == null
            || cause instanceof IOException
            || cause instanceof TimeoutException
            || (cause instanceof ServiceException error
                && (error.getRetryAfterMs() > 0 || error.getCategory() == ErrorCategory.CONFLICT));
    if (cause != null) {
      lastFailure = cause.toString();
    }
    if (!isExpected) {
      simulation
          .getScheduler()
          .schedule(
              0,
              () -> {
                throw new AssertionError("A valid request failed: " + cause, cause);
              });
    }
  }

  private <T> T repeatRequest(String goal, Supplier<CompletableFuture<T>> request) {
    Deque<CompletableFuture<T>> attempts = new ArrayDeque<>(List.of(request.get()));
    runUntil(
        goal,
        () -> {
          if (attempts.getLast().isCompletedExceptionally()) {
            attempts.add(request.get());
          }
          return attempts.getLast().state() == Future.State.SUCCESS;
        });
    return attempts.getLast().resultNow();
  }

  private void runUntil(String goal, BooleanSupplier condition) {
    long deadlineMs = simulation.getTimeMs() + COMPLETION_TIMEOUT_MS;
    while (!condition.getAsBoolean()) {
      if (simulation.getTimeMs() > deadlineMs) {
        throw new InvariantViolation(
            Invariant.CONVERGENCE,
            "Timeout until %s; the last failure was %s".formatted(goal, lastFailure));
      }
      cluster.startNodes();
      runTick();
    }
  }

  private void runTick() {
    run.getIngestClient().retryEvents();
    simulation.runFor(TICK_MS);
  }

  private static boolean hasCode(@Nullable Throwable failure, String code) {
    return failure != null
        && Futures.unwrap(failure) instanceof ServiceException error
        && error.getCode().equals(code);
  }
}
