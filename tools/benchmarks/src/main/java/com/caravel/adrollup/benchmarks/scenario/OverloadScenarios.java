package com.caravel.adrollup.benchmarks.scenario;

import com.caravel.adrollup.benchmarks.load.ClosedLoop;
import com.caravel.adrollup.benchmarks.load.QueryDriver;
import com.caravel.adrollup.benchmarks.load.TimeWindow;
import com.caravel.adrollup.benchmarks.load.Timing;
import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.workload.GeneratedQuery;
import com.caravel.adrollup.workload.QueryClass;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** More queries and connections than the cluster can serve. */
final class OverloadScenarios {
  static final int OVERLOAD_FACTOR = 5;

  private static final int STALLED_CONNECTIONS_PER_NODE = 100;

  private OverloadScenarios() {}

  /** Measures the query capacity in a closed loop, then offers five times that in an open loop. */
  static Supplier<String> overloadQueries(ScenarioLoad load)
      throws IOException, InterruptedException, TimeoutException {
    load.setLoad(1, 0);
    double capacity = measureCapacity(load);
    // Samples retain their requests, and copying new ones would lengthen the driver's collector
    // pauses.
    List<GeneratedQuery> queries =
        LongStream.rangeClosed(
                0, (long) (OVERLOAD_FACTOR * capacity * load.workload.durationSeconds))
            .mapToObj(load.queries::getQuery)
            .toList();
    System.gc();
    try (QueryDriver overload =
        new QueryDriver(
            load.getClient(), index -> queries.get((int) (index % queries.size())), (_, _) -> {})) {
      overload.setRate(OVERLOAD_FACTOR * capacity);
      TimeWindow window = load.runPhase();
      overload.drainQueries(ScenarioLoad.TIMEOUT);
      load.setLoad(1, 1);
      return () ->
          "capacity %.0f/s; %s"
              .formatted(capacity, describeOutcomes(overload.getSamples(), window));
    }
  }

  /**
   * Describes an open loop that ran during window. Refusals are timed from their scheduled start.
   */
  static String describeOutcomes(List<QueryDriver.Sample> samples, TimeWindow window) {
    double seconds = (window.endMs() - window.startMs()) / 1e3;
    Map<String, List<Timing>> timingsByError =
        samples.stream()
            .collect(
                Collectors.groupingBy(
                    sample -> Objects.requireNonNullElse(sample.error(), ""),
                    Collectors.mapping(QueryDriver.Sample::timing, Collectors.toList())));
    List<Timing> answers = timingsByError.getOrDefault("", List.of());
    List<Timing> refusals = timingsByError.getOrDefault("query_overloaded", List.of());
    return "sent %.0f/s, with %.0f answers/s (p99 %.0f ms, dashboards %.0f), %d failures and %s"
        .formatted(
            samples.size() / seconds,
            answers.stream().filter(timing -> timing.getEndMs() <= window.endMs()).count()
                / seconds,
            Timing.getPercentileMs(answers.stream(), 99),
            Timing.getPercentileMs(
                samples.stream()
                    .filter(
                        sample ->
                            sample.error() == null
                                && sample.query().queryClass() == QueryClass.DASHBOARD)
                    .map(QueryDriver.Sample::timing),
                99),
            samples.size() - answers.size() - refusals.size(),
            describeRefusals(refusals));
  }

  /** Holds connections to every node that have sent only the start of a request body. */
  static Supplier<String> stallClients(ScenarioLoad load) throws IOException, InterruptedException {
    ClusterFile cluster = load.cluster.readClusterFile();
    List<Socket> sockets = new ArrayList<>();
    try {
      for (ClusterFile.Node node : cluster.nodes()) {
        URI url = URI.create(node.url());
        boolean isSite = node.role() == NodeRole.SITE;
        String request =
            "POST %s HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\nContent-Type: application/json\r\nContent-Length: 1000000\r\n\r\n[{\"event_id\""
                .formatted(
                    isSite ? "/v1/events" : "/v1/query",
                    url.getAuthority(),
                    isSite ? cluster.tokens().ingest() : cluster.tokens().admin());
        for (int index = 0; index < STALLED_CONNECTIONS_PER_NODE; index++) {
          sockets.add(new Socket(InetAddress.getLoopbackAddress(), url.getPort()));
          sockets.getLast().getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
        }
      }
      TimeWindow window = load.runPhase();
      return () ->
          "%d stalled connections; %s".formatted(sockets.size(), load.getLatencies(window));
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  /**
   * Returns the answers per second of a closed loop that runs for half a phase. The wait for its
   * last queries, during which the cluster is nearly idle, does not count.
   */
  private static double measureCapacity(ScenarioLoad load)
      throws IOException, InterruptedException {
    long durationMs = load.workload.durationSeconds * 500L;
    long endMs = System.currentTimeMillis() + durationMs;
    AtomicLong nextIndex = new AtomicLong();
    AtomicLong answerCount = new AtomicLong();
    int threadCount = 2 * load.workload.coreCount;
    ClosedLoop.executeAll(
        threadCount,
        threadCount,
        _ -> {
          while (System.currentTimeMillis() < endMs) {
            try {
              load.executeQuery(load.queries.getQuery(nextIndex.getAndIncrement()).request());
              answerCount.incrementAndGet();
            } catch (IOException _) {
              // A refused query adds no capacity.
            }
          }
        });
    return answerCount.get() * 1e3 / durationMs;
  }

  static String describeRefusals(List<Timing> refusals) {
    return "%,d refusals, p50 %.0f and p99 %.0f ms"
        .formatted(
            refusals.size(),
            Timing.getPercentileMs(refusals.stream(), 50),
            Timing.getPercentileMs(refusals.stream(), 99));
  }
}
