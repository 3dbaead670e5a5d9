package com.caravel.adrollup.testing.simulation.client;

import com.caravel.adrollup.ingest.EventRules;
import com.caravel.adrollup.log.SiteLog;
import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.testing.simulation.check.History;
import com.caravel.adrollup.testing.simulation.check.History.SavedBatch;
import com.caravel.adrollup.testing.simulation.check.InvariantViolation;
import com.caravel.adrollup.testing.simulation.check.InvariantViolation.Invariant;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedCluster;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedNode;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Writes batches to site nodes and records the outcomes. It sends unacknowledged events again, in
 * other batches and to any site.
 */
public final class IngestClient {
  private static final long TIMEOUT_MS = 3_000;
  private static final long MAX_SKEW_MS = 10_000;
  private static final int MAX_RETRIED_EVENTS_PER_BATCH = 12;

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final History history;
  private final EventSource source;
  private final Deque<Event> eventsToRetry = new ArrayDeque<>();
  private int unresolvedBatchCount;
  private long maxStampDelayMs;
  private boolean rejectsPurgedAdvertisers;

  public IngestClient(SimulatedCluster cluster, History history) {
    this.cluster = cluster;
    this.history = history;
    simulation = cluster.getSimulation();
    source = new EventSource(simulation.getRandom());
  }

  /** Sends new events to node, and returns the outcome. Fails unless it is a running site node. */
  public CompletableFuture<Long> sendNewBatch(SimulatedNode node) {
    SiteLog log = node.getLog();
    return log == null
        ? CompletableFuture.failedFuture(new IOException("Connection refused"))
        : sendEvents(node, log, source.drawBatch(simulation.getTimeMs(), history.getSchema()));
  }

  /** Works like {@link #sendNewBatch}, with the caller's events. */
  public CompletableFuture<Long> sendBatch(SimulatedNode node, List<Event> events) {
    SiteLog log = node.getLog();
    return log == null
        ? CompletableFuture.failedFuture(new IOException("Connection refused"))
        : sendEvents(node, log, events);
  }

  /** Sends some of the events whose request has failed or timed out to a random site node. */
  public void retryEvents() {
    SimulatedNode node = cluster.pickRandom(cluster.getNodes(NodeRole.SITE));
    SiteLog log = node.getLog();
    if (log != null && !eventsToRetry.isEmpty()) {
      int eventCount = Math.min(eventsToRetry.size(), MAX_RETRIED_EVENTS_PER_BATCH);
      var _ =
          sendEvents(node, log, Stream.generate(eventsToRetry::remove).limit(eventCount).toList());
    }
  }

  /** Gives a quarter of later batches a time of saving that is up to maxDelayMs too early. */
  public void setMaxStampDelayMs(long maxDelayMs) {
    maxStampDelayMs = maxDelayMs;
  }

  /** Applies the {@link EventRules} before and after an append, as the HTTP route does. */
  public void rejectPurgedAdvertisers() {
    rejectsPurgedAdvertisers = true;
  }

  /** Returns whether every event ever sent has been acknowledged, or refused as expired. */
  public boolean isIdle() {
    return unresolvedBatchCount == 0 && eventsToRetry.isEmpty();
  }

  private List<Event> selectAccepted(Settings settings, List<Event> events) {
    if (!rejectsPurgedAdvertisers) {
      return events;
    }
    EventRules rules =
        EventRules.create(settings, /* hasBackfillScope= */ true, simulation.getTimeMs());
    return events.stream().filter(event -> rules.findError(1, event) == null).toList();
  }

  private boolean mayAcknowledge(Settings initial, Settings current) {
    try {
      if (rejectsPurgedAdvertisers) {
        EventRules.checkRetentionUnchanged(initial, current);
      }
      return true;
    } catch (ServiceException _) {
      return false;
    }
  }

  private CompletableFuture<Long> sendEvents(SimulatedNode node, SiteLog log, List<Event> sent) {
    NodeEnvironment environment = Objects.requireNonNull(node.getEnvironment());
    Settings settings = environment.settings();
    List<Event> bodies = selectAccepted(settings, sent);
    if (bodies.isEmpty() && !sent.isEmpty()) {
      return CompletableFuture.failedFuture(new IOException("Every event was rejected"));
    }
    String site = Objects.requireNonNull(node.getSite());
    long sentAtMs = simulation.getTimeMs();
    long delayMs =
        maxStampDelayMs > 0 && simulation.getRandom().nextInt(4) == 0
            ? simulation.getRandom().nextLong(maxStampDelayMs)
            : 0;
    // Each node has its own skew, so copies reach the replicas in any order of their times.
    long savedAtMs =
        sentAtMs
            - delayMs
            + new SplittableRandom(node.getName().hashCode()).nextLong(-MAX_SKEW_MS, MAX_SKEW_MS);
    List<Event> events = bodies.stream().map(body -> body.withSavedAtMs(savedAtMs)).toList();
    history.addSentEvents(events);
    CompletableFuture<Long> result =
        log.append(
            BatchCodec.addSavedTime(BatchCodec.encode(EventBatch.of(bodies)), savedAtMs),
            events.size(),
            bodies.stream().mapToLong(Event::eventTimeMs).reduce(Long.MAX_VALUE, Math::min));
    CompletableFuture<Boolean> saved =
        result
            .handle(
                (offset, failure) -> {
                  if (failure == null && !mayAcknowledge(settings, environment.settings())) {
                    return false;
                  } else if (failure == null) {
                    history.addSavedBatch(
                        new SavedBatch(
                            site,
                            log.getStream(),
                            offset,
                            sentAtMs,
                            simulation.getTimeMs(),
                            events));
                  } else {
                    simulation
                        .getScheduler()
                        .schedule(0, () -> checkRefusal(Futures.unwrap(failure)));
                  }
                  return failure == null;
                })
            .copy();
    simulation.getScheduler().schedule(TIMEOUT_MS, () -> saved.complete(false));
    unresolvedBatchCount++;
    var _ =
        saved.thenAccept(
            acknowledged -> {
              unresolvedBatchCount--;
              if (!acknowledged) {
                // Validation would reject a retry of the others with event_expired.
                long floorMs =
                    isRefusedAsExpired(result) ? history.getRawFloorMs() : Long.MIN_VALUE;
                bodies.stream()
                    .filter(body -> body.eventTimeMs() >= floorMs)
                    .forEach(eventsToRetry::add);
              }
            });
    return result;
  }

  private static boolean isRefusedAsExpired(CompletableFuture<Long> append) {
    return append.isCompletedExceptionally()
        && append.exceptionNow() instanceof ServiceException error
        && error.getCode().equals("retention_changed");
  }

  static void checkRefusal(Throwable failure) {
    if (!(failure instanceof ServiceException error) || error.getRetryAfterMs() <= 0) {
      InvariantViolation violation =
          new InvariantViolation(
              Invariant.REFUSAL, "A valid request failed without a retry hint: " + failure);
      violation.addSuppressed(failure);
      throw violation;
    }
  }
}
