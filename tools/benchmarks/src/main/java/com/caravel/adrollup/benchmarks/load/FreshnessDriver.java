package com.caravel.adrollup.benchmarks.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.workload.DeliveryPlan;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Measures the time from an event's acknowledgement to the first report that counts it, with probe
 * events sent to each site in turn. Thread-safe. The rate is zero until {@link #setRate} is called.
 *
 * <p>Polling overstates a latency by up to 20 ms or 5%, whichever is larger.
 */
public final class FreshnessDriver implements AutoCloseable {
  /** The advertiser of all probes; generated advertisers have random 63-bit ids. */
  public static final long PROBE_ADVERTISER = 1;

  private static final int MAX_PROBES_IN_FLIGHT = 1_000;
  private static final long MIN_POLL_INTERVAL_NANOS = 20_000_000;
  private static final int POLL_INTERVAL_DIVISOR = 20;

  /** A visible probe: delivery ends at its acknowledgement, where timing starts. */
  public record Sample(Timing timing, Timing delivery, int siteIndex, Event event) {}

  private final EventSink sink;
  private final QueryTarget target;
  private final OpenLoop loop;
  private final AtomicLong lastEventTimeMs = new AtomicLong();
  private final Queue<Sample> samples = new ConcurrentLinkedQueue<>();

  public FreshnessDriver(EventSink sink, QueryTarget target) {
    this.sink = sink;
    this.target = target;
    loop = new OpenLoop("freshness", MAX_PROBES_IN_FLIGHT, this::sendProbe);
  }

  public void setRate(double probesPerSecond) {
    loop.setRate(probesPerSecond);
  }

  /** Stops sending and waits until every started probe is visible. */
  public void drainProbes(Duration timeout) throws InterruptedException, TimeoutException {
    loop.drainOperations(timeout);
  }

  public List<Sample> getSamples() {
    return List.copyOf(samples);
  }

  @Override
  public void close() {
    loop.close();
  }

  private void sendProbe(long index, long scheduledNanos) throws InterruptedException {
    // Each probe has a millisecond of its own, by which a query selects it.
    long timeMs =
        lastEventTimeMs.updateAndGet(last -> Math.max(last + 1, System.currentTimeMillis()));
    int siteIndex = (int) (index % DeliveryPlan.SITES.size());
    Event event =
        new Event(
            "probe",
            timeMs,
            EventType.IMPRESSION,
            PROBE_ADVERTISER,
            0,
            0,
            0,
            "",
            "",
            "",
            "",
            "",
            "",
            "",
            "",
            0,
            0,
            0,
            false);
    ObjectNode json =
        Json.MAPPER
            .createObjectNode()
            .put("event_id", event.eventId())
            .put("event_time", timeMs)
            .put("type", event.type().getApiName())
            .put("advertiser", PROBE_ADVERTISER);
    try {
      IngestDriver.sendWithRetries(
          sink, siteIndex, json.toString().getBytes(UTF_8), Duration.ofHours(1));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Timing delivery = Timing.measureSince(scheduledNanos);
    long savedNanos = System.nanoTime();
    do {
      TimeUnit.NANOSECONDS.sleep(
          Math.max(
              MIN_POLL_INTERVAL_NANOS, (System.nanoTime() - savedNanos) / POLL_INTERVAL_DIVISOR));
    } while (!isVisible(timeMs));
    samples.add(new Sample(Timing.measureSince(savedNanos), delivery, siteIndex, event));
  }

  private boolean isVisible(long timeMs) throws InterruptedException {
    ObjectNode request =
        Json.MAPPER
            .createObjectNode()
            .put("advertiser", PROBE_ADVERTISER)
            .put("from", Instant.ofEpochMilli(timeMs).toString())
            .put("to", Instant.ofEpochMilli(timeMs + 1).toString());
    try {
      return Json.MAPPER.readTree(target.executeQuery(request)).at("/rows/0/impressions").asLong()
          > 0;
    } catch (IOException _) {
      return false;
    }
  }
}
