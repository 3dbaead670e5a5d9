package com.caravel.adrollup.benchmarks.load;

import com.caravel.adrollup.client.ApiException;
import com.caravel.adrollup.workload.GeneratedQuery;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sends queries open-loop, each once. Thread-safe. The rate is zero until {@link #setRate} is
 * called.
 */
public final class QueryDriver implements AutoCloseable {
  private static final int MAX_QUERIES_IN_FLIGHT = 4_000;
  private static final double MISS_LATENCY_MS = 3_000;

  /** A finished query; error is null if it was answered. */
  public record Sample(Timing timing, long index, GeneratedQuery query, @Nullable String error) {
    /** Returns the timing for percentiles, in which an unanswered query is infinitely slow. */
    public Timing getEffectiveTiming() {
      return error == null ? timing : new Timing(timing.startMs(), Double.POSITIVE_INFINITY);
    }

    /** Returns whether the query was refused, failed, or took more than 3 s. */
    public boolean isMiss() {
      return getEffectiveTiming().latencyMs() > MISS_LATENCY_MS;
    }
  }

  private final QueryTarget target;
  private final LongFunction<GeneratedQuery> queries;
  private final BiConsumer<Sample, String> answerListener;
  private final OpenLoop loop;
  private final Queue<Sample> samples = new ConcurrentLinkedQueue<>();

  /** Creates a driver that passes each answer's JSON to answerListener, on any thread. */
  public QueryDriver(
      QueryTarget target,
      LongFunction<GeneratedQuery> queries,
      BiConsumer<Sample, String> answerListener) {
    this.target = target;
    this.queries = queries;
    this.answerListener = answerListener;
    // Starting a platform thread waits until it has had a core, which delays the schedule of a
    // burst.
    loop =
        target instanceof ClusterClient
            ? new OpenLoop(
                "query",
                MAX_QUERIES_IN_FLIGHT,
                Executors.newVirtualThreadPerTaskExecutor(),
                this::sendQuery)
            : new OpenLoop("query", MAX_QUERIES_IN_FLIGHT, this::sendQuery);
  }

  public void setRate(double queriesPerSecond) {
    loop.setRate(queriesPerSecond);
  }

  /** Stops sending and waits until every started query has finished. */
  public void drainQueries(Duration timeout) throws InterruptedException, TimeoutException {
    loop.drainOperations(timeout);
  }

  public List<Sample> getSamples() {
    return List.copyOf(samples);
  }

  /** Describes the eight slowest of samples, unanswered ones first. */
  public static List<String> describeSlowest(List<Sample> samples) {
    return samples.stream()
        .sorted(Comparator.comparingDouble(sample -> -sample.getEffectiveTiming().latencyMs()))
        .limit(8)
        .map(
            sample ->
                "slow query: %.0f ms, %s, %s"
                    .formatted(
                        sample.timing().latencyMs(),
                        Objects.requireNonNullElse(sample.error(), "answered"),
                        sample.query().request()))
        .toList();
  }

  @Override
  public void close() {
    loop.close();
  }

  private void sendQuery(long index, long scheduledNanos) throws InterruptedException {
    GeneratedQuery query = queries.apply(index);
    try {
      String answer = target.executeQuery(query.request());
      Sample sample = new Sample(Timing.measureSince(scheduledNanos), index, query, null);
      samples.add(sample);
      answerListener.accept(sample, answer);
    } catch (IOException e) {
      String error = e instanceof ApiException response ? response.getCode() : e.toString();
      samples.add(new Sample(Timing.measureSince(scheduledNanos), index, query, error));
    }
  }
}
