package com.caravel.adrollup.export.report;

import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.ReportQueryParser;
import com.caravel.adrollup.model.query.RequestValue;
import com.caravel.adrollup.model.topology.Shard;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.HexFormat;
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
    return ReportQueryParser.parseQuery(new RequestValue("", layout));
  }

  static boolean isStoredBy(String reportId, Shard shard) {
    return shard.range().contains(HexFormat.fromHexDigitsToLong(reportId, 0, 16));
  }
}
