package com.caravel.adrollup.benchmarks.steady;

import com.caravel.adrollup.benchmarks.load.ClusterClient;
import com.caravel.adrollup.benchmarks.load.FreshnessDriver;
import com.caravel.adrollup.benchmarks.load.IngestDriver;
import com.caravel.adrollup.benchmarks.load.OpenLoop;
import com.caravel.adrollup.benchmarks.load.Timing;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.LongAdder;

/**
 * Sends a few events a second that are spread over many past days, and measures how long live
 * probes take to appear in reports meanwhile.
 */
final class WideBackfill implements AutoCloseable {
  private static final int EVENTS_PER_REQUEST = 100;
  private static final int REQUESTS_PER_SECOND = 5;
  private static final int PROBES_PER_SECOND = 5;
  private static final int MAX_CONCURRENT_REQUESTS = 64;
  private static final long ADVERTISER = 2;

  private final ClusterClient client;
  private final long spanMs;
  private final long endMs = System.currentTimeMillis();
  private final OpenLoop requests;
  private final FreshnessDriver probes;
  private final LongAdder eventCount = new LongAdder();

  WideBackfill(ClusterClient client, int dayCount) {
    this.client = client;
    spanMs = Duration.ofDays(dayCount).toMillis();
    requests = new OpenLoop("backfill", MAX_CONCURRENT_REQUESTS, this::sendRequest);
    probes = new FreshnessDriver(client, client);
  }

  void start() {
    requests.setRate(REQUESTS_PER_SECOND);
    probes.setRate(PROBES_PER_SECOND);
  }

  /** Stops sending, prints the probes' latencies, and returns the number of events with probes. */
  long finishSending(Duration timeout) throws InterruptedException, TimeoutException {
    requests.drainOperations(timeout);
    probes.drainProbes(timeout);
    List<Timing> timings =
        probes.getSamples().stream().map(FreshnessDriver.Sample::timing).toList();
    if (!timings.isEmpty()) {
      System.out.printf(
          "Saved to visible: p50 %.0f ms, p99 %.0f ms%n",
          Timing.getPercentileMs(timings.stream(), 50),
          Timing.getPercentileMs(timings.stream(), 99));
    }
    return eventCount.sum() + timings.size();
  }

  @Override
  public void close() {
    requests.close();
    probes.close();
  }

  private void sendRequest(long index, long scheduledNanos) throws InterruptedException {
    SplittableRandom random = new SplittableRandom(index);
    StringBuilder ndjson = new StringBuilder();
    for (int row = 0; row < EVENTS_PER_REQUEST; row++) {
      Event event =
          Event.builder(
                  index + "-" + row,
                  endMs - random.nextLong(spanMs),
                  EventType.IMPRESSION,
                  ADVERTISER)
              .build();
      ndjson.append(new String(Json.toBytes(event), StandardCharsets.UTF_8)).append('\n');
    }
    try {
      IngestDriver.sendWithRetries(
          client::sendBackfill,
          0,
          ndjson.toString().getBytes(StandardCharsets.UTF_8),
          Duration.ofMinutes(1));
      eventCount.add(EVENTS_PER_REQUEST);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
