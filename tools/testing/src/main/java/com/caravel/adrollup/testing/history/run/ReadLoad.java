package com.caravel.adrollup.testing.history.run;

import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.testing.history.record.Block;
import com.caravel.adrollup.testing.history.record.Grouping;
import com.caravel.adrollup.testing.history.record.LogPosition;
import com.caravel.adrollup.testing.history.record.Query;
import com.caravel.adrollup.testing.history.record.Ranking;
import com.caravel.adrollup.testing.history.record.Response;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Requests rounds of reports by creative at a fixed rate. Most select the blocks that were written
 * around a site's watermark, where an overstated watermark shows as missing events. Others read the
 * latest writes by their log positions, or rank all blocks.
 */
final class ReadLoad {
  private static final int MAX_REQUESTS_IN_FLIGHT = 512;
  private static final int MIN_CAMPAIGNS_PER_QUERY = 24;
  private static final Duration CONTROL_READ_DELAY = Duration.ofMillis(10);
  private static final long MAX_AGE_MS = Duration.ofDays(2).toMillis();

  private final TargetCluster cluster;
  private final RecordingClient client;
  private final WriteLoad writes;
  private final Random random;
  private volatile long sampledWatermarkMs;

  ReadLoad(TargetCluster cluster, RecordingClient client, WriteLoad writes, long seed) {
    this.cluster = cluster;
    this.client = client;
    this.writes = writes;
    this.random = new Random(seed);
  }

  void sendQueries(int queriesPerSecond, BooleanSupplier isActive)
      throws IOException, InterruptedException {
    try (TaskGroup requests = new TaskGroup(MAX_REQUESTS_IN_FLIGHT)) {
      for (long dueNanos = System.nanoTime();
          isActive.getAsBoolean();
          dueNanos += 1_000_000_000L / queriesPerSecond) {
        TimeUnit.NANOSECONDS.sleep(dueNanos - System.nanoTime());
        requests.startTask(() -> sendQuery(createQuery()));
        requests.startTask(() -> sendQuery(createAdvertiserQuery()));
        requests.startTask(this::readRecentWrites);
        if (random.nextBoolean()) {
          requests.startTask(
              () ->
                  sendQuery(
                      Query.selectRanked(Grouping.CREATIVE, Ranking.drawRanking(random), null)));
        }
      }
    }
  }

  /** Exports the events around a watermark. */
  void exportRecentEvents() throws IOException, InterruptedException {
    client.exportEvents(drawNode(), createAdvertiserQuery());
  }

  /** Reads the events around a watermark with SQL. */
  void readSqlReport() throws IOException, InterruptedException {
    client.readSqlReport(drawNode(), createAdvertiserQuery());
  }

  /** Reads the events around a watermark through the PostgreSQL protocol. */
  void readWireReport() throws IOException {
    client.readWireReport(drawNode(), createAdvertiserQuery());
  }

  /** Reads one campaign from before a watermark by a declared dimension, once there is one. */
  void readDeclaredDimension() throws IOException, InterruptedException {
    List<Grouping> groupings = writes.getDeclaredFields().listGroupings();
    // A log-uniform age selects unflushed rows as well as those of serving tables.
    long ageMs = (long) (1000 * Math.pow(200, random.nextDouble()));
    Optional<Block> block = writes.findBlock(sampledWatermarkMs - ageMs);
    if (!groupings.isEmpty() && block.isPresent()) {
      sendQuery(
          new Query(
              groupings.get(random.nextInt(groupings.size())),
              System.currentTimeMillis() - 2 * MAX_AGE_MS,
              Query.MAX_TIME_MS,
              random.nextBoolean() ? block.get().getAdvertiser() : null,
              List.of(block.get().getCampaign()),
              false,
              false,
              null,
              null,
              null));
    }
  }

  /** Reads the events around a watermark from node. */
  void readAdvertiserReport(ClusterFile.Node node) throws IOException, InterruptedException {
    client.readReport(node, createAdvertiserQuery(), false);
  }

  /** Reads the latest writes at their own positions or, one time in 8, at the whole cluster's. */
  private void readRecentWrites() throws IOException, InterruptedException {
    List<WriteLoad.SavedWrite> recent = writes.sampleRecentWrites();
    if (recent.isEmpty()) {
      return;
    }
    LogPosition position =
        new LogPosition(
            recent.stream().map(WriteLoad.SavedWrite::position).collect(Collectors.joining(",")),
            recent.stream().map(WriteLoad.SavedWrite::id).toList(),
            0);
    if (random.nextInt(8) == 0) {
      long requestTimeMs = System.currentTimeMillis();
      Response response = client.fetchPath(drawNode(), "/v1/watermark");
      if (response.isSuccessful()) {
        position =
            new LogPosition(
                response.parseBody().required("min_watermark").asText(), List.of(), requestTimeMs);
      }
    }
    List<Integer> campaigns =
        recent.stream()
            .flatMap(write -> write.parts().stream())
            .map(part -> part.block().getCampaign())
            .distinct()
            .toList();
    ClusterFile.Node node = drawNode();
    Query query = Query.selectAtPosition(campaigns, position);
    try (TaskGroup control = new TaskGroup(1)) {
      // Its watermarks prove that the node had to wait, even if they have passed the writes by the
      // time of the other answer.
      control.startTask(
          () -> {
            Thread.sleep(CONTROL_READ_DELAY);
            readAdvertiserReport(node);
          });
      client.readReport(node, query, false);
    }
  }

  private ClusterFile.Node drawNode() throws IOException {
    return cluster.drawCentralNode(random);
  }

  private void sendQuery(Query query) throws IOException, InterruptedException {
    JsonNode sites =
        client.readReport(drawNode(), query, false).parseBody().at("/completeness/sites");
    if (!sites.isEmpty()) {
      JsonNode watermark = sites.path(random.nextInt(sites.size())).path("watermark");
      if (watermark.isTextual()) {
        sampledWatermarkMs = Instant.parse(watermark.asText()).toEpochMilli();
      }
    }
  }

  private Query createQuery() {
    long nowMs = System.currentTimeMillis();
    boolean bounded = random.nextInt(4) == 0;
    long toMs = bounded ? nowMs - sampleDurationMs() : Query.MAX_TIME_MS;
    return new Query(
        Grouping.CREATIVE,
        bounded && random.nextBoolean() ? toMs - sampleDurationMs() : Query.MIN_TIME_MS,
        toMs,
        random.nextBoolean() ? Block.LARGE_ADVERTISER : null,
        random.nextInt(50) == 0 ? List.of() : selectCampaigns(nowMs),
        random.nextInt(4) == 0,
        bounded && random.nextInt(4) == 0,
        random.nextInt(20) == 0 ? nowMs : null,
        null,
        null);
  }

  /** Returns a query for the advertiser of a block at a watermark. */
  private Query createAdvertiserQuery() {
    long nowMs = System.currentTimeMillis();
    long advertiser =
        writes
            .findBlock(sampledWatermarkMs - random.nextInt(200))
            .map(Block::getAdvertiser)
            .orElse(Block.LARGE_ADVERTISER);
    return new Query(
        Grouping.CREATIVE,
        nowMs - 2 * MAX_AGE_MS,
        Query.MAX_TIME_MS,
        advertiser,
        advertiser == Block.LARGE_ADVERTISER ? selectCampaigns(nowMs) : List.of(),
        false,
        false,
        null,
        null,
        null);
  }

  /** Returns the campaigns of at least two seconds of writes, around a watermark or any block. */
  private List<Integer> selectCampaigns(long nowMs) {
    long watermarkMs = sampledWatermarkMs;
    int watermarkBlockId = writes.findBlockId(watermarkMs);
    int blockId =
        random.nextInt(4) == 0 ? random.nextInt(writes.findBlockId(nowMs) + 1) : watermarkBlockId;
    int blocksPerSecond = watermarkBlockId - writes.findBlockId(watermarkMs - 1000);
    int campaignCount =
        Math.max(MIN_CAMPAIGNS_PER_QUERY, 2 * blocksPerSecond / Block.BLOCKS_PER_CAMPAIGN);
    int first = Math.max(0, blockId / Block.BLOCKS_PER_CAMPAIGN - campaignCount / 2);
    return IntStream.range(first, first + campaignCount).boxed().toList();
  }

  /** Returns a log-uniform duration between 1 ms and 48 hours. */
  private long sampleDurationMs() {
    return (long) Math.pow((double) MAX_AGE_MS, random.nextDouble());
  }
}
