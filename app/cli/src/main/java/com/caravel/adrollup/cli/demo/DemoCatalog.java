package com.caravel.adrollup.cli.demo;

import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.client.ApiRequest;
import com.caravel.adrollup.metadata.catalog.AdvertiserEntry;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.workload.Catalog;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/** Numbers the largest generated advertisers and their ads by traffic, as their display names. */
final class DemoCatalog {
  private static final int ADVERTISER_COUNT = 13;

  private DemoCatalog() {}

  static void uploadNames(ApiClient central, Catalog catalog)
      throws IOException, InterruptedException {
    ObjectNode upload = Json.MAPPER.createObjectNode();
    for (int rank = 0; rank < ADVERTISER_COUNT; rank++) {
      ObjectNode query =
          Json.MAPPER
              .createObjectNode()
              .put("advertiser", catalog.getAdvertiserId(rank))
              .put("from", "2000-01-01")
              .put("to", System.currentTimeMillis());
      query.putArray("group_by").add("campaign").add("ad_group").add("creative");
      query.putArray("order_by").addObject().put("field", "impressions").put("direction", "desc");
      JsonNode rows =
          central
              .sendRequest(ApiRequest.of("POST", "/v1/query").withJsonBody(query).asIdempotent())
              .parseJson()
              .path("rows");
      upload
          .withArray("advertisers")
          .addPOJO(
              new AdvertiserEntry(
                  Long.toString(catalog.getAdvertiserId(rank)),
                  "Advertiser " + (rank + 1),
                  "USD",
                  catalog.getTimeZone(rank).getId(),
                  false,
                  createNames(rows, "campaign", "Campaign "),
                  createNames(rows, "ad_group", "Ad group "),
                  createNames(rows, "creative", "Creative ")));
    }
    central.sendRequest(
        ApiRequest.of("POST", "/v1/catalog")
            .withBody("application/json", Json.toBytes(upload))
            .asIdempotent());
  }

  private static Map<String, String> createNames(JsonNode rows, String dimension, String prefix) {
    Map<String, String> namesById = new HashMap<>();
    rows.forEach(
        row ->
            namesById.putIfAbsent(row.path(dimension).asText(), prefix + (namesById.size() + 1)));
    return namesById;
  }
}
