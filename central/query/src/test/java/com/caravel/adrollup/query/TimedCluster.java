package com.caravel.adrollup.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.engine.result.ScanStats;
import com.caravel.adrollup.engine.schedule.Cancellation;
import com.caravel.adrollup.engine.schedule.JobControl;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.query.admission.ShardTask;
import com.caravel.adrollup.query.coordinator.QueryKind;
import com.caravel.adrollup.query.result.Completeness;
import com.caravel.adrollup.query.session.ClusterSession;
import com.caravel.adrollup.query.session.Codec;
import com.caravel.adrollup.query.session.ShardOperation;
import com.caravel.adrollup.query.session.ShardRequest;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.ForwardingLoop;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.WorkerPool;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** Simulated central nodes whose only operation uses a given amount of simulated CPU time. */
final class TimedCluster {
  static final List<String> SITES = List.of("east", "west");

  final Simulation simulation;
  final Map<String, Node> nodes = new TreeMap<>();
  private final int threadCount;

  /** Identifies the snapshots that a call has read, as "node/snapshotNumber". */
  record Reads(List<String> snapshots) {}

  record Answer(List<String> snapshots, Completeness completeness, long elapsedMs) {
    String getNodeName() {
      return snapshots.getFirst().replaceAll("/.*", "");
    }
  }

  /** One process. */
  static final class Node extends ShardOperation<Integer, Reads> {
    final NodeEnvironment environment;
    final QueryService service;
    final Map<String, Long> lagMsByGroup = new TreeMap<>(Map.of("east", 0L, "west", 0L));
    final SimulatedThreads threads;
    boolean serving = true;

    /**
     * If set, plans overstate the cost 1,000 times, and tasks announce the real one when they
     * start.
     */
    boolean prunes;

    int pinnedCount;

    /** Those of all revocable snapshots so far. */
    final List<Runnable> revocations = new ArrayList<>();

    Node(NodeEnvironment machine, int threadCount) {
      super("timed", Integer.class, Codec.ofJson(Reads.class));
      EventLoop loop =
          new ForwardingLoop(machine.loop()) {
            @Override
            public int getParallelism(WorkerPool pool) {
              return threadCount;
            }
          };
      threads = new SimulatedThreads(loop, machine.clock());
      environment =
          new NodeEnvironment(
              machine.nodeName(),
              loop,
              threads,
              machine.disk(),
              machine.rpc(),
              machine.topologyStore(),
              machine.random());
      service = new QueryService(environment, this::pinSnapshot);
      service.registerOperation(this);
    }

    @Override
    public CompletableFuture<ShardTask<Reads>> planTask(
        ShardRequest<Integer> request, StoreSnapshot snapshot) {
      return CompletableFuture.completedFuture(
          new ShardTask<>(
              1_000L * request.parameters() * (prunes ? 1_000 : 1),
              prunes,
              (cancellation, control) ->
                  runPass(request.parameters(), cancellation, control)
                      .thenApply(
                          _ ->
                              new Reads(
                                  List.of(environment.nodeName() + "/" + snapshot.hashCode()))),
              () -> {}));
    }

    @Override
    public CompletableFuture<Reads> gatherResult(
        ShardRequest<Integer> request, ClusterSession session) {
      return session
          .callAllTargets(this, request)
          .thenApply(
              results ->
                  new Reads(
                      results.stream().flatMap(reads -> reads.snapshots().stream()).toList()));
    }

    @Override
    public long estimateResultBytes(Reads result) {
      return 0;
    }

    @Override
    public boolean isPreemptible() {
      return true;
    }

    void delayThreads(long delayMs) {
      threads.blockThreads(delayMs);
    }

    private CompletableFuture<Boolean> runPass(
        int costMs, Cancellation cancellation, JobControl control) {
      return control
          .admitWork(1_000_000L * costMs)
          .thenCompose(_ -> threads.runPass(costMs, control, cancellation));
    }

    private StoreSnapshot pinSnapshot() {
      if (!serving) {
        throw ServiceException.unavailable("catching_up", "The replica is catching up", 1_000);
      }
      Map<String, Long> watermarks = new TreeMap<>(lagMsByGroup);
      watermarks.replaceAll((_, lagMs) -> environment.clock().getWallTimeMs() - lagMs);
      int snapshotNumber = environment.random().nextInt();
      AtomicBoolean closed = new AtomicBoolean();
      pinnedCount++;
      return (StoreSnapshot)
          Proxy.newProxyInstance(
              StoreSnapshot.class.getClassLoader(),
              new Class<?>[] {StoreSnapshot.class},
              (proxy, method, arguments) ->
                  switch (method.getName()) {
                    case "retainFor" -> CompletableFuture.completedFuture(proxy);
                    case "retainRevocably" -> revocations.add((Runnable) arguments[0]);
                    case "getWatermarksMs" -> watermarks;
                    case "hasArchivedRows" -> false;
                    case "hashCode" -> snapshotNumber;
                    case "close" -> closed.getAndSet(true) ? pinnedCount : --pinnedCount;
                    default -> throw new UnsupportedOperationException(method.getName());
                  });
    }
  }

  /** Creates nodes with two query threads. */
  TimedCluster(long seed, int shardCount, Settings settings) {
    this(seed, shardCount, 2, settings);
  }

  TimedCluster(long seed, int shardCount, int threadCount, Settings settings) {
    this.threadCount = threadCount;
    simulation =
        new Simulation(
            seed,
            Simulation.createTopology(
                SITES, shardCount, settings.with("slow_query_threshold", "1h")));
    simulation.getTopology().getCentralNodes().forEach(node -> startNode(node.name()));
  }

  TimedCluster(int shardCount) {
    this(1, shardCount, Settings.DEFAULTS);
  }

  void startNode(String nodeName) {
    nodes.put(nodeName, new Node(simulation.getMachine(nodeName).start(), threadCount));
  }

  Node getNode(String nodeName) {
    return Objects.requireNonNull(nodes.get(nodeName));
  }

  static ReportQuery createQuery(long advertiser) {
    return ReportQuery.builder(0, Duration.ofDays(1).toMillis()).advertiser(advertiser).build();
  }

  CompletableFuture<Answer> runQuery(String coordinator, long advertiser, int cpuTimeMs) {
    return runQuery(coordinator, createQuery(advertiser), cpuTimeMs, 1);
  }

  /**
   * Makes {@code callCount} consecutive calls in one session, and returns the distinct snapshots
   * read.
   */
  CompletableFuture<Answer> runQuery(
      String coordinator, ReportQuery query, int cpuTimeMs, int callCount) {
    return runQuery(
        coordinator,
        query,
        cpuTimeMs,
        callCount,
        callCount == 1 ? QueryKind.SINGLE_CALL : QueryKind.MULTIPLE_CALLS);
  }

  CompletableFuture<Answer> runQuery(
      String coordinator, ReportQuery query, int cpuTimeMs, int callCount, QueryKind kind) {
    Node node = getNode(coordinator);
    return node.service.runQuery(
        query,
        kind,
        attempt -> {
          Set<String> snapshots = new TreeSet<>();
          CompletableFuture<Boolean> calls = CompletableFuture.completedFuture(true);
          for (int call = 0; call < callCount; call++) {
            calls =
                calls
                    .thenCompose(
                        _ ->
                            node.gatherResult(
                                new ShardRequest<>(query, cpuTimeMs), attempt.getSession()))
                    .thenApply(reads -> snapshots.addAll(reads.snapshots()));
          }
          return calls.thenApply(
              _ ->
                  new Answer(
                      List.copyOf(snapshots),
                      attempt.checkCompleteness(),
                      attempt.createStats(ScanStats.NONE).elapsedMs()));
        });
  }

  long getTotalCpuTimeMs() {
    return nodes.values().stream().mapToLong(node -> node.threads.cpuTimeMs).sum();
  }

  int getTotalPinnedCount() {
    return nodes.values().stream().mapToInt(node -> node.pinnedCount).sum();
  }

  void assertFailsWith(CompletableFuture<?> result, String expectedCode) {
    assertThatThrownBy(() -> simulation.await(result))
        .isInstanceOfSatisfying(
            ServiceException.class, error -> assertThat(error.getCode()).isEqualTo(expectedCode));
  }
}
