package com.caravel.adrollup.benchmarks.scenario;

import com.caravel.adrollup.benchmarks.load.ClosedLoop;
import com.caravel.adrollup.benchmarks.load.OpenLoop;
import com.caravel.adrollup.benchmarks.load.TimeWindow;
import com.caravel.adrollup.benchmarks.load.Timing;
import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.client.ApiException;
import com.caravel.adrollup.client.ApiRequest;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.topology.NodeRole;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.github.luben.zstd.Zstd;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * Offers one site node five times the requests that it can parse. Sending ordinary events costs
 * about as much as parsing them, so a driver on the same machine cannot overload a node with those.
 * Each request is therefore one repeated event, expanded by a compressed field that is ignored.
 */
final class IngestOverloadScenario implements Scenario {
  private static final int LINE_COUNT = 150;
  private static final int PADDING_ELEMENT_COUNT = 50_000;
  private static final int REQUESTS_PER_THREAD = 12;
  private static final int MAX_CONCURRENCY = 4_096;

  @Override
  public Supplier<String> execute(ScenarioLoad load, TimeWindow baseline)
      throws IOException, InterruptedException, TimeoutException {
    ClusterFile cluster = load.cluster.readClusterFile();
    ApiRequest request = createRequest(load.history.getEvent(0));
    Queue<Timing> acceptances = new ConcurrentLinkedQueue<>();
    Queue<Timing> refusals = new ConcurrentLinkedQueue<>();
    Queue<Timing> failures = new ConcurrentLinkedQueue<>();
    load.setLoad(0, 1);
    try (ApiClient client =
            new ApiClient(
                cluster.createConnection(
                    cluster.getNodes(NodeRole.SITE).getFirst()::equals,
                    cluster.tokens().backfill()),
                ScenarioLoad.TIMEOUT,
                Duration.ZERO);
        OpenLoop overload =
            new OpenLoop(
                "overload",
                MAX_CONCURRENCY,
                (_, scheduledNanos) -> {
                  try {
                    client.sendRequest(request);
                    acceptances.add(Timing.measureSince(scheduledNanos));
                  } catch (IOException e) {
                    boolean isRefusal =
                        e instanceof ApiException error
                            && error.getCode().equals("ingest_overloaded");
                    (isRefusal ? refusals : failures).add(Timing.measureSince(scheduledNanos));
                  }
                })) {
      // The first pass compiles the parser for this input.
      double capacity =
          Math.max(measureCapacity(client, request), measureCapacity(client, request));
      overload.setRate(OverloadScenarios.OVERLOAD_FACTOR * capacity);
      TimeWindow window = load.runPhase();
      overload.drainOperations(ScenarioLoad.TIMEOUT);
      load.setLoad(1, 1);
      double seconds = load.workload.durationSeconds;
      return () ->
          "capacity %.0f/s; sent %.0f/s, with %.0f accepted/s (p99 %.0f ms), %d failures and %s"
              .formatted(
                  capacity,
                  (acceptances.size() + refusals.size() + failures.size()) / seconds,
                  acceptances.stream().filter(timing -> timing.getEndMs() <= window.endMs()).count()
                      / seconds,
                  Timing.getPercentileMs(acceptances.stream(), 99),
                  failures.size(),
                  OverloadScenarios.describeRefusals(List.copyOf(refusals)));
    }
  }

  /** Returns the requests per second of a closed loop. */
  private static double measureCapacity(ApiClient client, ApiRequest request)
      throws IOException, InterruptedException {
    int threadCount = 2 * Runtime.getRuntime().availableProcessors();
    int requestCount = threadCount * REQUESTS_PER_THREAD;
    long startNanos = System.nanoTime();
    ClosedLoop.executeAll(requestCount, threadCount, _ -> client.sendRequest(request));
    return requestCount * 1e9 / (System.nanoTime() - startNanos);
  }

  private static ApiRequest createRequest(Event event) {
    ObjectNode line = Json.MAPPER.valueToTree(event);
    line.putPOJO("padding", new int[PADDING_ELEMENT_COUNT][1]);
    return ApiRequest.of("POST", "/v1/events?ignore_fields=padding")
        .withHeader("Content-Encoding", "zstd")
        .withBody(
            "application/x-ndjson",
            Zstd.compress((line + "\n").repeat(LINE_COUNT).getBytes(StandardCharsets.UTF_8)));
  }
}
