package com.caravel.adrollup.testing.history.record;

import com.caravel.adrollup.model.Json;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A report request. It selects whole slices.
 *
 * @param campaigns the campaigns to select, or an empty list for all
 * @param position sent as {@code min_watermark}, which excludes minWatermarkMs
 * @param ranking null for all groups
 */
public record Query(
    Grouping grouping,
    long fromMs,
    long toMs,
    @Nullable Long advertiser,
    List<Integer> campaigns,
    boolean rawSource,
    boolean requireComplete,
    @Nullable Long minWatermarkMs,
    @Nullable LogPosition position,
    @Nullable Ranking ranking) {
  public static final long MIN_TIME_MS = Instant.parse("2020-01-01T00:00:00Z").toEpochMilli();
  public static final long MAX_TIME_MS = Instant.parse("2100-01-01T00:00:00Z").toEpochMilli();

  /** The built-in metrics of every report. The first three count one type each. */
  public static final List<String> METRICS =
      List.of("impressions", "clicks", "conversions", "events", "cost_micros", "revenue_micros");

  /** Returns a query of all events. */
  public static Query selectAll(Grouping grouping, boolean rawSource, long minWatermarkMs) {
    return new Query(
        grouping,
        MIN_TIME_MS,
        MAX_TIME_MS,
        null,
        List.of(),
        rawSource,
        false,
        minWatermarkMs,
        null,
        null);
  }

  /** Returns a top-N query of all events. */
  public static Query selectRanked(
      Grouping grouping, Ranking ranking, @Nullable Long minWatermarkMs) {
    return new Query(
        grouping,
        MIN_TIME_MS,
        MAX_TIME_MS,
        null,
        List.of(),
        false,
        false,
        minWatermarkMs,
        null,
        ranking);
  }

  /** Returns a query of campaigns by creative, which must include the writes of position. */
  public static Query selectAtPosition(List<Integer> campaigns, LogPosition position) {
    return new Query(
        Grouping.CREATIVE,
        MIN_TIME_MS,
        MAX_TIME_MS,
        null,
        campaigns,
        false,
        false,
        null,
        position,
        null);
  }

  /** Returns a query of all events in [fromMs, toMs). */
  public static Query selectRange(
      Grouping grouping, long fromMs, long toMs, @Nullable LogPosition position) {
    return new Query(grouping, fromMs, toMs, null, List.of(), false, false, null, position, null);
  }

  public boolean selectsBlock(Block block) {
    return (campaigns.isEmpty() || campaigns.contains(block.getCampaign()))
        && (advertiser == null || advertiser == block.getAdvertiser());
  }

  public boolean selectsTime(long timeMs) {
    return fromMs <= timeMs && timeMs < toMs;
  }

  /** Returns the body for {@code POST /v1/query}. */
  public String toRequestBody() {
    ObjectNode body = toSelection();
    grouping.getFieldNames().forEach(body.putArray("group_by")::add);
    Stream.concat(METRICS.stream(), grouping.declaredFields().listMetrics().stream())
        .forEach(body.putArray("metrics")::add);
    if (rawSource) {
      body.put("source", "raw");
    }
    if (ranking != null) {
      ranking.addToRequest(body);
    }
    return body.toString();
  }

  /** Returns the request fields that select events, which are the body of an export. */
  public ObjectNode toSelection() {
    ObjectNode body = Json.MAPPER.createObjectNode();
    body.put("from", Instant.ofEpochMilli(fromMs).toString());
    body.put("to", Instant.ofEpochMilli(toMs).toString());
    body.put("advertiser", advertiser).put("require_complete", requireComplete);

    if (!campaigns.isEmpty()) {
      ObjectNode filter = body.putArray("filters").addObject();
      ArrayNode values = filter.put("dimension", "campaign").put("op", "in").putArray("values");
      campaigns.forEach(values::add);
    }
    if (minWatermarkMs != null) {
      body.put("min_watermark", Instant.ofEpochMilli(minWatermarkMs).toString());
    }
    if (position != null) {
      body.put("min_watermark", position.value());
    }
    return body;
  }
}
