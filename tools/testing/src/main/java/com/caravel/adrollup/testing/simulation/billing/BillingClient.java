package com.caravel.adrollup.testing.simulation.billing;

import com.caravel.adrollup.billing.Statement;
import com.caravel.adrollup.billing.StatementSummary;
import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.query.result.Timestamp;
import com.caravel.adrollup.reconcile.BatchSummer;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.testing.simulation.SimulationRun;
import com.caravel.adrollup.testing.simulation.check.InvariantViolation;
import com.caravel.adrollup.testing.simulation.check.InvariantViolation.Invariant;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedCluster;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedNode;
import com.caravel.adrollup.testing.simulation.topology.MachineProvisioner;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.ObjectStorage;
import java.io.IOException;
import java.time.Duration;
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

/** The billing processes of a simulated cluster, and the requests that continue one chain. */
final class BillingClient {
  static final long HOUR_MS = Duration.ofHours(1).toMillis();
  static final long DAY_MS = Duration.ofDays(1).toMillis();

  /** The times that the chain bills. */
  static final TimeRange RANGE =
      new TimeRange(Simulation.START_TIME_MS - 2 * DAY_MS, Simulation.START_TIME_MS - 3 * HOUR_MS);

  static final long FLOOR_MS = Simulation.START_TIME_MS - DAY_MS;
  static final int TICK_MS = 250;
  static final Map<String, String> SETTINGS =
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
          "15s");

  private static final long COMPLETION_TIMEOUT_MS = 300_000;

  private record Connection(
      SimulatedNode node, BillingProcess process, CompletableFuture<?> response) {}

  final SimulationRun run;
  final BillingModel model;

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final RandomGenerator random;
  private final Map<SimulatedNode, BillingProcess> processesByNode = new HashMap<>();
  private final Set<String> confirmedIds = new LinkedHashSet<>();
  private final List<Connection> connections = new ArrayList<>();
  private String lastFailure = "none";

  /** Creates the cluster and starts its nodes. */
  BillingClient(long seed, Topology topology) {
    run = new SimulationRun(seed, topology, this::startProcess);
    cluster = run.getCluster();
    simulation = cluster.getSimulation();
    random = simulation.getRandom();
    model = new BillingModel(random, RANGE);
    MachineProvisioner.attachTo(cluster);
  }

  Set<String> getConfirmedIds() {
    return confirmedIds;
  }

  void sendBatch(List<Event> events) {
    var _ =
        run.getIngestClient()
            .sendBatch(cluster.pickRandom(cluster.getNodes(NodeRole.SITE)), events);
  }

  /**
   * Lists the statements, and requests a successor that ends by maxToMs. Returns the end of the
   * chain.
   */
  CompletableFuture<Long> requestStatement(long maxToMs) {
    long lengthMs = HOUR_MS * (maxToMs == RANGE.toMs() ? 48 : random.nextInt(1, 8));
    return requestStatement(
        cluster.pickRandom(cluster.getNodes(NodeRole.CENTRAL)), lengthMs, maxToMs);
  }

  CompletableFuture<Long> requestStatement(SimulatedNode node, long lengthMs, long maxToMs) {
    Set<String> expectedIds = Set.copyOf(confirmedIds);
    return sendRequest(
        node,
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

  /** Bills the rest of the range, checks the chain against the model, and returns it. */
  List<Statement> finishChain() {
    var _ = repeatRequest("the last statement is created", () -> requestStatement(RANGE.toMs()));
    List<Statement> chain =
        repeatRequest(
            "the statements are read",
            () ->
                sendRequest(
                    cluster.pickRandom(cluster.getNodes(NodeRole.CENTRAL)),
                    process -> {
                      List<Statement> statements = new ArrayList<>();
                      for (StatementSummary summary :
                          readChain(process, Set.copyOf(confirmedIds))) {
                        statements.add(process.billing().store().getStatement(summary.id()));
                      }
                      return statements;
                    }));
    model.checkStatements(chain, run.getHistory());
    return chain;
  }

  private void startProcess(SimulatedNode node, ObjectStorage storage) throws IOException {
    if (node.getRole() == NodeRole.SITE) {
      BatchSummer.registerHandler(Objects.requireNonNull(node.getEnvironment()));
    } else {
      processesByNode.put(node, BillingProcess.start(node, storage));
    }
  }

  /** Fails the run if the request fails in a way for which a client has no remedy. */
  <T> CompletableFuture<T> sendRequest(SimulatedNode node, BillingProcess.Request<T> request) {
    BillingProcess process = processesByNode.get(node);
    if (process == null || !node.getMachine().isRunning()) {
      return CompletableFuture.failedFuture(new IOException("Connection refused"));
    }
    CompletableFuture<T> response = process.sendRequest(request);
    connections.add(new Connection(node, process, response));
    return response.whenComplete((_, failure) -> checkFailure(failure));
  }

  /** A process that ends completes no request, whereas its client's connection is reset. */
  private void resetClosedConnections() {
    connections.removeIf(connection -> connection.response().isDone());
    for (Connection connection : List.copyOf(connections)) {
      if (!connection.node().getMachine().isRunning()
          || !connection.process().equals(processesByNode.get(connection.node()))) {
        connection.response().completeExceptionally(new IOException("Connection reset"));
      }
    }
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

  <T> T repeatRequest(String goal, Supplier<CompletableFuture<T>> request) {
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

  void runUntil(String goal, BooleanSupplier condition) {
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

  void runTick() {
    resetClosedConnections();
    run.getIngestClient().retryEvents();
    simulation.runFor(TICK_MS);
  }
}
