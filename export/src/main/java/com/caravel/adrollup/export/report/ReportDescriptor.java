package com.caravel.adrollup.export.report;

import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.ReportQueryParser;
import com.caravel.adrollup.model.query.RequestValue;
import com.fasterxml.jackson.databind.JsonNode;
import org.jspecify.annotations.Nullable;

/**
 * The small, immutable part of a report's definition.
 *
 * @param id the id of the shard whose replicas store the definition, a hyphen, and 128 random bits
 *     in hexadecimal
 * @param layout the JSON of the query without its filters, which gives the advertiser and the
 *     columns
 */
public record ReportDescriptor(
    String id, @Nullable Long advertiser, long submittedAtMs, long expiresAtMs, JsonNode layout) {
  public ReportQuery parseLayout() {
    return ReportQueryParser.parseQuery(new RequestValue("", layout));
  }
}
