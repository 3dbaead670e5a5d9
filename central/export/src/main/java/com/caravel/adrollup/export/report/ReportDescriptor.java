package com.caravel.adrollup.export.report;

import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.ResolvedQueryCodec;
import com.caravel.adrollup.model.topology.Shard;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The small, immutable part of a report's definition.
 *
 * @param id in hexadecimal, a 32-bit position in the hash range of the shard that stores the
 *     definition, and 128 random bits
 * @param layout the JSON of the query without its filters, which gives the advertiser and the
 *     columns
 */
public record ReportDescriptor(
    String id, @Nullable Long advertiser, long submittedAtMs, long expiresAtMs, JsonNode layout) {
  public ReportQuery parseLayout() {
    return ResolvedQueryCodec.decodeQuery(layout);
  }

  static boolean isStoredBy(String reportId, Shard shard) {
    return shard.range().contains(HexFormat.fromHexDigitsToLong(reportId, 0, 16));
  }

  /** Returns the named advertisers, ascending, without the cost of {@link #parseLayout}. */
  List<Long> listAdvertisers() {
    return advertiser != null
        ? List.of(advertiser)
        : layout.path("advertiser").valueStream().map(JsonNode::asLong).toList();
  }

  /**
   * Returns whether {@code mayReadAdvertiser} accepts each named advertiser, or null if the report
   * covers all.
   */
  boolean isReadable(Predicate<@Nullable Long> mayReadAdvertiser) {
    List<Long> advertisers = parseLayout().getNamedAdvertisers();
    return advertisers.isEmpty()
        ? mayReadAdvertiser.test(null)
        : advertisers.stream().allMatch(mayReadAdvertiser);
  }
}
