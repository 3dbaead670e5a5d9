package com.caravel.adrollup.client.report;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of the change feed. Fetch the figures of each change with {@code minWatermark}, and only
 * then store {@code cursor}.
 *
 * @param purgedAdvertisers those of which a copy should keep nothing
 * @param rawExpiredBefore the time before which only long-term rollups remain, if any
 * @param expiredBefore the time before which nothing remains, if any
 * @param hasMore whether {@code cursor} continues this listing
 */
public record ChangeList(
    List<Change> changes,
    List<Long> purgedAdvertisers,
    @Nullable Instant rawExpiredBefore,
    @Nullable Instant expiredBefore,
    String cursor,
    boolean hasMore,
    String minWatermark,
    ReportCompleteness completeness) {
  /** The figures of advertiser may have changed in the UTC hour that starts at hour. */
  public record Change(long advertiser, Instant hour) {}

  static ChangeList fromJson(JsonNode json) {
    return new ChangeList(
        json.required("changes")
            .valueStream()
            .map(
                change ->
                    new Change(
                        change.required("advertiser").asLong(),
                        Instant.parse(change.required("hour").asText())))
            .toList(),
        json.required("purged_advertisers").valueStream().map(JsonNode::asLong).toList(),
        ReportCompleteness.parseTime(json.path("raw_expired_before")),
        ReportCompleteness.parseTime(json.path("expired_before")),
        json.required("cursor").asText(),
        json.required("has_more").asBoolean(),
        json.required("min_watermark").asText(),
        ReportCompleteness.fromJson(json.required("completeness")));
  }
}
