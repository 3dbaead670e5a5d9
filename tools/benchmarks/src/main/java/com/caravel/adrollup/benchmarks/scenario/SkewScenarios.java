package com.caravel.adrollup.benchmarks.scenario;

import com.caravel.adrollup.benchmarks.load.ClosedLoop;
import com.caravel.adrollup.benchmarks.load.ClusterClient;
import com.caravel.adrollup.benchmarks.load.ClusterMetrics;
import com.caravel.adrollup.benchmarks.load.IngestDriver;
import com.caravel.adrollup.benchmarks.load.QueryDriver;
import com.caravel.adrollup.benchmarks.load.QuerySelection;
import com.caravel.adrollup.benchmarks.load.QueryTarget;
import com.caravel.adrollup.benchmarks.load.TimeWindow;
import com.caravel.adrollup.benchmarks.load.Timing;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.workload.DeliveryPlan;
import com.caravel.adrollup.workload.EventGenerator;
import com.caravel.adrollup.workload.GeneratedQuery;
import com.caravel.adrollup.workload.NdjsonBuffer;
import com.caravel.adrollup.workload.QueryClass;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A sudden large advertiser, a query flood and a burst of late events. */
final class SkewScenarios {
  static final long HOT_ADVERTISER = 2;
  static final long LATE_ADVERTISER = 3;

  private static final Pattern AD_FIELDS =
      Pattern.compile("\"advertiser\":\\d+,\"campaign\":\\d+,\"ad_group\":\\d+,\"creative\":\\d+");
  private static final Pattern ADVERTISER_FIELD = Pattern.compile("\"advertiser\":\\d+");
  private static final double HOT_SHARE = 0.3;
  private static final int FLOOD_FACTOR = 10;
  private static final int LARGE_RESULTS_PER_SECOND = 50;

  private SkewScenarios() {}

  /** Moves 30% of the traffic to one creative of a new advertiser. */
  static Supplier<String> addHotAdvertiser(ScenarioLoad load)
      throws IOException, InterruptedException, TimeoutException {
    double[] countsBefore = readEventCounts(load);
    String adFields = "\"advertiser\":%d,\"creative\":1".formatted(HOT_ADVERTISER);
    try (IngestDriver hot =
        new IngestDriver(
            (site, ndjson) -> load.sendBatch(site, replaceFields(ndjson, AD_FIELDS, adFields)),
            load.history.getCatalog(),
            load.workload.getBatchSize())) {
      load.setLoad(1 - HOT_SHARE, 1);
      hot.setRate(HOT_SHARE * load.workload.eventRate);
      load.runPhase();
      hot.drainBatches(ScenarioLoad.TIMEOUT);
      load.setLoad(0, 1);
      checkEventCount(load, HOT_ADVERTISER, hot.getEventCount());
    }
    double[] countsAfter = readEventCounts(load);
    load.setLoad(1, 1);
    var added =
        IntStream.range(0, countsAfter.length)
            .mapToDouble(index -> countsAfter[index] - countsBefore[index])
            .summaryStatistics();
    return () ->
        "the busiest replica took %.3f times the mean"
            .formatted(added.getMax() / added.getAverage());
  }

  /** Sends the large advertiser's ad hoc queries at ten times the rate of the whole mix. */
  static Supplier<String> floodQueries(ScenarioLoad load, TimeWindow baseline)
      throws IOException, InterruptedException, TimeoutException {
    List<GeneratedQuery> queries =
        LongStream.range(0, 4_000)
            .mapToObj(index -> load.queries.getQuery(index, QueryClass.AD_HOC))
            .filter(GeneratedQuery::isLargeAdvertiser)
            .toList();
    return runFlood(
        load, baseline, queries, FLOOD_FACTOR * load.workload.queryRate, client -> client);
  }

  /** Sends the large advertiser's reports of a million rows. */
  static Supplier<String> floodLargeResults(ScenarioLoad load, TimeWindow baseline)
      throws IOException, InterruptedException, TimeoutException {
    ObjectNode request =
        ScenarioCommand.createAllTimeRequest()
            .put("advertiser", load.history.getCatalog().getAdvertiserId(0))
            .put("limit", 1_000_000);
    request.putArray("group_by").add("creative").add("placement");
    request.putArray("metrics").add("impressions");
    return runFlood(
        load,
        baseline,
        List.of(new GeneratedQuery(QueryClass.AD_HOC, true, request)),
        LARGE_RESULTS_PER_SECOND,
        // Stored answers would fill the driver's heap.
        client -> client::discardAnswer);
  }

  private static Supplier<String> runFlood(
      ScenarioLoad load,
      TimeWindow baseline,
      List<GeneratedQuery> queries,
      double queriesPerSecond,
      Function<ClusterClient, QueryTarget> targetFactory)
      throws IOException, InterruptedException, TimeoutException {
    try (ClusterClient client = new ClusterClient(load.cluster.readClusterFile());
        QueryDriver flood =
            new QueryDriver(
                targetFactory.apply(client),
                index -> queries.get((int) (index % queries.size())),
                (_, _) -> {})) {
      flood.setRate(queriesPerSecond);
      TimeWindow window = load.runPhase();
      flood.drainQueries(ScenarioLoad.TIMEOUT);
      return () ->
          "other advertisers' p99 went from %.0f to %.0f ms; the flood %s; %s; %s"
              .formatted(
                  load.getReportP99Ms(baseline, QuerySelection.OTHER_ADVERTISERS),
                  load.getReportP99Ms(window, QuerySelection.OTHER_ADVERTISERS),
                  OverloadScenarios.describeOutcomes(flood.getSamples(), window),
                  describeOwnDashboards(load, window),
                  load.getLatencies(window));
    }
  }

  private static String describeOwnDashboards(ScenarioLoad load, TimeWindow window) {
    List<QueryDriver.Sample> samples =
        window.selectSamples(load.reports.getSamples(), QueryDriver.Sample::timing).stream()
            .filter(
                sample ->
                    sample.query().isLargeAdvertiser()
                        && sample.query().queryClass() == QueryClass.DASHBOARD)
            .toList();
    List<Timing> answers =
        samples.stream()
            .filter(sample -> sample.error() == null)
            .map(QueryDriver.Sample::timing)
            .toList();
    return "%d of its %d dashboards were answered (p99 %.0f ms)"
        .formatted(answers.size(), samples.size(), Timing.getPercentileMs(answers.stream(), 99));
  }

  /** Sends at once two seconds' worth of the peak, each batch of which spans the last 48 hours. */
  static Supplier<String> sendLateBurst(ScenarioLoad load)
      throws IOException, InterruptedException, TimeoutException {
    long startMs = System.currentTimeMillis();
    EventGenerator late =
        new EventGenerator(
            load.history.getCatalog(),
            2L * load.workload.eventRate,
            startMs - EventGenerator.MAX_LATENESS_MS,
            startMs);
    long batchCount = Math.ceilDiv(late.getEventCount(), load.workload.getBatchSize());
    ClosedLoop.executeAll(
        batchCount,
        DeliveryPlan.SITES.size(),
        batchIndex -> {
          NdjsonBuffer buffer = new NdjsonBuffer();
          for (long index = batchIndex; index < late.getEventCount(); index += batchCount) {
            late.appendEvent(index, buffer);
          }
          IngestDriver.sendWithRetries(
              load.getClient()::sendBackfill,
              (int) (batchIndex % DeliveryPlan.SITES.size()),
              replaceFields(
                  buffer.toByteArray(), ADVERTISER_FIELD, "\"advertiser\":" + LATE_ADVERTISER),
              ScenarioLoad.TIMEOUT);
        });
    checkEventCount(load, LATE_ADVERTISER, late.getEventCount());
    TimeWindow window = new TimeWindow(startMs, load.runPhase().endMs());
    return () ->
        "%,d late events counted exactly; %s"
            .formatted(late.getEventCount(), load.getLatencies(window));
  }

  private static void checkEventCount(ScenarioLoad load, long advertiser, long expectedCount)
      throws IOException, InterruptedException, TimeoutException {
    load.getClient().waitUntilVisible(ScenarioLoad.TIMEOUT);
    JsonNode row =
        Json.MAPPER
            .readTree(
                load.executeQuery(
                    ScenarioCommand.createAllTimeRequest().put("advertiser", advertiser)))
            .at("/rows/0");
    long actualCount =
        row.path("impressions").asLong()
            + row.path("clicks").asLong()
            + row.path("conversions").asLong();
    if (actualCount != expectedCount) {
      throw new IllegalStateException(
          "advertiser=%d has %d events, expected %d"
              .formatted(advertiser, actualCount, expectedCount));
    }
  }

  private static double[] readEventCounts(ScenarioLoad load)
      throws IOException, InterruptedException {
    return load.getClient().readMetrics(NodeRole.CENTRAL).pages().stream()
        .mapToDouble(page -> new ClusterMetrics(List.of(page)).getSum("adrollup_stored_events"))
        .toArray();
  }

  private static byte[] replaceFields(byte[] ndjson, Pattern fields, String replacement) {
    return fields
        .matcher(new String(ndjson, StandardCharsets.UTF_8))
        .replaceAll(replacement)
        .getBytes(StandardCharsets.UTF_8);
  }
}
