package com.caravel.adrollup.testing.history.run;

import com.caravel.adrollup.testing.history.record.Grouping;
import com.caravel.adrollup.testing.history.record.HistoryEntry;
import com.caravel.adrollup.testing.history.record.LogPosition;
import com.caravel.adrollup.testing.history.record.Query;
import com.caravel.adrollup.testing.history.record.Response;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a copy of the sums by advertiser and hour, as docs/warehouse.md describes. After the first
 * fetch it replaces only the rows that the change feed lists. For one thread at a time.
 */
final class Warehouse {
  private static final String REQUEST_KIND = "warehouse requests";
  private static final int MIN_PAGE_SIZE = 500;
  private static final int MAX_PAGE_SIZE = 100_000;

  private final TargetCluster cluster;
  private final RecordingClient client;
  private final Random random;
  private final Map<String, JsonNode> rowsByKey = new HashMap<>();
  private @Nullable String cursor;
  private long changeCount;

  Warehouse(TargetCluster cluster, RecordingClient client, long seed) {
    this.cluster = cluster;
    this.client = client;
    this.random = new Random(seed);
  }

  /** Applies the next page of changes. Returns whether that succeeded and ended a listing. */
  boolean applyNextPage() throws IOException, InterruptedException {
    return applyPage(
        (int)
            (MIN_PAGE_SIZE * Math.pow((double) MAX_PAGE_SIZE / MIN_PAGE_SIZE, random.nextDouble())),
        "");
  }

  /** Returns the copy once it includes every acknowledged write. */
  HistoryEntry.WarehouseCopy finishCopy() throws IOException, InterruptedException {
    Polling.waitUntil("the warehouse ends its listing", () -> applyPage(MAX_PAGE_SIZE, ""));
    Polling.waitUntil(
        "the warehouse has the last write",
        () -> {
          Response position = client.fetchPath(cluster.drawCentralNode(random), "/v1/watermark");
          return !client.recordIfFailed(REQUEST_KIND, position)
              && applyPage(
                  MAX_PAGE_SIZE,
                  "&min_watermark="
                      + URLEncoder.encode(
                          position.parseBody().required("min_watermark").asText(),
                          StandardCharsets.UTF_8));
        });
    return new HistoryEntry.WarehouseCopy(changeCount, List.copyOf(rowsByKey.values()));
  }

  private boolean applyPage(int limit, String parameters) throws IOException, InterruptedException {
    Response listing =
        client.fetchPath(
            cluster.drawCentralNode(random),
            "/v1/changes?limit="
                + limit
                + (cursor == null ? "" : "&cursor=" + cursor)
                + parameters);
    if (client.recordIfFailed(REQUEST_KIND, listing)) {
      return false;
    }
    JsonNode page = listing.parseBody();
    if ((cursor == null || !page.required("changes").isEmpty()) && !replaceRows(page)) {
      return false;
    }
    cursor = page.required("cursor").asText();
    return !page.required("has_more").asBoolean();
  }

  private boolean replaceRows(JsonNode page) throws IOException, InterruptedException {
    JsonNode changes = page.required("changes");
    Query query =
        Query.selectRange(
            Grouping.ADVERTISER_HOUR,
            cursor == null ? Query.MIN_TIME_MS : parseHourMs(changes.get(0)),
            cursor == null
                ? Query.MAX_TIME_MS
                : parseHourMs(changes.get(changes.size() - 1)) + Duration.ofHours(1).toMillis(),
            new LogPosition(page.required("min_watermark").asText(), List.of(), 0));
    Response report =
        client.postJson(cluster.drawCentralNode(random), "/v1/query", query.toRequestBody());
    if (client.recordIfFailed(REQUEST_KIND, report)) {
      return false;
    }
    Map<String, JsonNode> fetched =
        report
            .parseBody()
            .required("rows")
            .valueStream()
            .collect(Collectors.toMap(Grouping.ADVERTISER_HOUR::parseKey, row -> row));
    if (cursor == null) {
      rowsByKey.putAll(fetched);
    }
    for (JsonNode change : changes) {
      rowsByKey.compute(Grouping.ADVERTISER_HOUR.parseKey(change), (key, _) -> fetched.get(key));
    }
    changeCount += changes.size();
    return true;
  }

  private static long parseHourMs(JsonNode change) {
    return Instant.parse(change.required("hour").asText()).toEpochMilli();
  }
}
