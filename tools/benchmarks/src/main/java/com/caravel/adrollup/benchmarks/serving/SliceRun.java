package com.caravel.adrollup.benchmarks.serving;

import com.caravel.adrollup.benchmarks.load.ClosedLoop;
import com.caravel.adrollup.benchmarks.load.ClusterClient;
import com.caravel.adrollup.benchmarks.load.ClusterMetrics;
import com.caravel.adrollup.benchmarks.load.IngestDriver;
import com.caravel.adrollup.client.ApiException;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.BatchCompression;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.workload.Catalog;
import com.caravel.adrollup.workload.QueryClass;
import com.caravel.adrollup.workload.QueryGenerator;
import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeoutException;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/** Loads a slice into one build's cluster, and runs the query mix on it. */
final class SliceRun {
  private static final Duration TIMEOUT = Duration.ofHours(6);
  private static final Duration IDLE_DURATION = Duration.ofSeconds(10);
  private static final int MAX_UPLOAD_ATTEMPTS = 30;
  private static final int UPLOAD_ADVERTISER_COUNT = 100;
  private static final int BATCH_EVENT_COUNT = 8_192;

  /** Today, and the days within {@code max_lateness}. */
  private static final int OPEN_DAY_COUNT = 3;

  /** One report. {@code rowsHash} is that of its rows' JSON, or the error after a "!". */
  record Answer(
      JsonNode request,
      double latencyMs,
      String rowsHash,
      long tableRowCount,
      long shardRowCount) {}

  /** The reports of one class. CPU times are per report, and without those of an idle cluster. */
  record Phase(List<Answer> answers, double cpuMs, double reportThreadCpuMs, double readBytes) {}

  private final HostedCluster host;
  private final ClusterClient client;
  private final EventDays days;
  private final Catalog catalog;
  private final int concurrency;

  SliceRun(HostedCluster host, ClusterClient client, EventDays days, int concurrency) {
    this.host = host;
    this.client = client;
    this.days = days;
    this.concurrency = concurrency;
    catalog = days.createCatalog();
  }

  /** Cubes and tables follow these zones. Release 0.3.0 stores one advertiser at a time. */
  void uploadTimeZones() throws IOException, InterruptedException {
    if (days.rank != null) {
      uploadTimeZones(days.rank, days.rank + 1);
      return;
    }
    for (int rank = 0; rank < Catalog.ADVERTISER_COUNT; rank += UPLOAD_ADVERTISER_COUNT) {
      uploadTimeZones(rank, Math.min(Catalog.ADVERTISER_COUNT, rank + UPLOAD_ADVERTISER_COUNT));
    }
  }

  /** Repeats the upload while the cluster starts. */
  private void uploadTimeZones(int startRank, int endRank)
      throws IOException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      try {
        client.uploadTimeZones(catalog, startRank, endRank);
        return;
      } catch (IOException e) {
        if (attempt == MAX_UPLOAD_ATTEMPTS) {
          throw e;
        }
        Thread.sleep(Duration.ofSeconds(1));
      }
    }
  }

  void loadEvents() throws IOException, InterruptedException {
    LongFunction<Event> events = days.createEvents(catalog);
    long eventCount = days.getEventCount();
    ClosedLoop.executeAll(
        Math.ceilDiv(eventCount, BATCH_EVENT_COUNT),
        Runtime.getRuntime().availableProcessors(),
        batch -> {
          long start = batch * BATCH_EVENT_COUNT;
          ByteBuffer encoded =
              BatchCodec.encode(
                  EventBatch.of(
                      LongStream.range(start, Math.min(eventCount, start + BATCH_EVENT_COUNT))
                          .mapToObj(events)
                          .toList()),
                  BatchCompression.NONE);
          byte[] body = new byte[encoded.remaining()];
          encoded.get(body);
          IngestDriver.sendWithRetries(client::sendBackfillColumns, 0, body, TIMEOUT);
        });
  }

  /**
   * Waits until the closed days are sealed and all tables are verified, and returns the metrics.
   */
  ClusterMetrics waitUntilIdle() throws IOException, InterruptedException, TimeoutException {
    Instant deadline = Instant.now().plus(TIMEOUT);
    client.waitUntilCompacted(TIMEOUT);
    for (int idleCount = 0; ; Thread.sleep(IDLE_DURATION.dividedBy(2))) {
      ClusterMetrics metrics = client.readMetrics(NodeRole.CENTRAL);
      boolean isIdle =
          metrics.getSum("adrollup_sealed_days")
                  >= (days.dayCount - OPEN_DAY_COUNT) * (double) metrics.pages().size()
              && metrics.getSum("adrollup_serving_pending_builds") == 0;
      idleCount = isIdle ? idleCount + 1 : 0;
      if (idleCount == 2) {
        return metrics;
      } else if (Instant.now().isAfter(deadline)) {
        throw new TimeoutException("Days or tables are pending after timeout=" + TIMEOUT);
      }
    }
  }

  /** Returns the usage of the cluster without reports. */
  HostProcess.Usage measureIdleUsage() throws IOException, InterruptedException {
    HostProcess.Usage start = host.readUsage();
    Thread.sleep(IDLE_DURATION);
    return host.readUsage().subtract(start);
  }

  /** Runs the queries [firstIndex, firstIndex + count) of a class. */
  Phase runQueries(QueryClass queryClass, long firstIndex, int count, HostProcess.Usage idle)
      throws IOException, InterruptedException {
    QueryGenerator generator = days.createQueries(catalog);
    Answer[] answers = new Answer[count];
    HostProcess.Usage start = host.readUsage();
    ClosedLoop.executeAll(
        count,
        concurrency,
        offset ->
            answers[(int) offset] =
                runQuery(generator.getQuery(firstIndex + offset, queryClass).request()));
    HostProcess.Usage usage = host.readUsage().subtract(start);
    double idleFactor = usage.seconds() / idle.seconds();
    return new Phase(
        List.of(answers),
        1e3 * (usage.sumCpuSeconds() - idleFactor * idle.sumCpuSeconds()) / count,
        1e3 * (usage.sumReportSeconds() - idleFactor * idle.sumReportSeconds()) / count,
        usage.readBytes() / count);
  }

  private Answer runQuery(JsonNode request) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    try {
      String text = client.executeQuery(request);
      double latencyMs = (System.nanoTime() - startNanos) / 1e6;
      JsonNode answer = Json.MAPPER.readTree(text);
      JsonNode stats = answer.required("stats");
      return new Answer(
          request,
          latencyMs,
          Long.toHexString(
              Hashing.wyhashFinal4().hashCharsToLong(answer.required("rows").toString())),
          stats.path("serving_rows_scanned").asLong(),
          stats.path("raw_rows_scanned").asLong() + stats.path("rollup_rows_scanned").asLong());
    } catch (ApiException e) {
      return new Answer(
          request, (System.nanoTime() - startNanos) / 1e6, "!" + e.getMessage(), 0, 0);
    }
  }
}
