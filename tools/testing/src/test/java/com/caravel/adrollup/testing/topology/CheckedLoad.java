package com.caravel.adrollup.testing.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.client.ApiRequest;
import com.caravel.adrollup.client.ConnectionConfig;
import com.caravel.adrollup.client.report.ReportField.Metric;
import com.caravel.adrollup.client.report.ReportRow;
import com.caravel.adrollup.testing.ingest.IngestCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Writes to a local cluster continuously, and checks reports against what was sent and saved. */
public final class CheckedLoad {
  private static final int BATCH_EVENTS = 200;
  private static final int COST_MICROS = 3;
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(100);
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final IngestCluster cluster;
  private final Path directory;
  private final AtomicLong sentCount = new AtomicLong();
  private final AtomicLong savedCount = new AtomicLong();
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final List<Future<Long>> tasks = new ArrayList<>();

  public CheckedLoad(IngestCluster cluster, Path directory) {
    this.cluster = cluster;
    this.directory = directory;
  }

  /** Writes to the first of nodeNames that answers. */
  public void start(String... nodeNames) {
    startWrites(nodeNames);
    startReports();
  }

  /** Like {@link #start}, without reports. */
  public void startWrites(String... nodeNames) {
    tasks.add(executor.submit(() -> sendBatches(List.of(nodeNames), Long.MAX_VALUE)));
  }

  public void startReports() {
    tasks.add(executor.submit(this::checkReports));
  }

  public long getSavedCount() {
    return savedCount.get();
  }

  /** Stops the load, rethrows its first failure, and checks the final totals. */
  public void stopAndVerify() throws IOException, InterruptedException, ExecutionException {
    executor.shutdown();
    for (Future<Long> task : tasks) {
      assertThat(task.get()).isPositive();
    }
    cluster.assertTotals(savedCount.get(), COST_MICROS * savedCount.get());
  }

  /** Sends up to maxCount batches to nodeName, and returns how many it sent. */
  long sendBatches(String nodeName, long maxCount) throws IOException, InterruptedException {
    return sendBatches(List.of(nodeName), maxCount);
  }

  private long sendBatches(List<String> nodeNames, long maxCount)
      throws IOException, InterruptedException {
    ClusterFile file = ClusterFile.read(directory);
    ConnectionConfig config =
        ConnectionConfig.of(
                nodeNames.stream().map(name -> URI.create(file.getNode(name).url())).toList(),
                file.tokens().ingest())
            .withTrustFile(Path.of(file.caFile()));
    long batchCount = 0;
    try (ApiClient client = new ApiClient(config, TIMEOUT, TIMEOUT)) {
      for (; batchCount < maxCount && !executor.isShutdown(); batchCount++) {
        long firstId = sentCount.getAndAdd(BATCH_EVENTS);
        String body =
            LongStream.range(firstId, firstId + BATCH_EVENTS)
                .mapToObj(
                    id ->
                        "e%d,%d,click,7,%d%n"
                            .formatted(id, System.currentTimeMillis(), COST_MICROS))
                .collect(
                    Collectors.joining(
                        "", "event_id,event_time,type,advertiser,cost_micros\n", ""));
        client.sendRequest(
            ApiRequest.of("POST", "/v1/events")
                .withBody("text/csv", body.getBytes(StandardCharsets.UTF_8))
                .asIdempotent());
        savedCount.addAndGet(BATCH_EVENTS);
        Thread.sleep(WRITE_INTERVAL);
      }
    }
    return batchCount;
  }

  private long checkReports() throws IOException, InterruptedException {
    long reportCount = 0;
    for (; !executor.isShutdown(); reportCount++) {
      long minCount = savedCount.get();
      // Watermarks have a resolution of one millisecond.
      ReportRow totals =
          cluster
              .runQuery(IngestCluster.createRequest().setMinWatermark(Instant.now().plusMillis(1)))
              .rows()
              .getFirst();
      assertThat(totals.getLong(Metric.CLICKS)).isBetween(minCount, sentCount.get());
      assertThat(totals.getLong(Metric.COST_MICROS))
          .isEqualTo(COST_MICROS * totals.getLong(Metric.CLICKS));
    }
    return reportCount;
  }
}
