package com.caravel.adrollup.benchmarks.compare;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.workload.EventGenerator;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** Raw scans of all of the large advertiser's history, each returning the top 100 by cost. */
public enum ScanShape {
  FEW_GROUPS("country device", "[]"),
  MANY_GROUPS("publisher", "[]"),
  SELECTIVE(
      "campaign",
      """
      [{"dimension": "region", "op": "in", "values": ["US-20"]}]
      """),
  UNSELECTIVE(
      "creative",
      """
      [{"dimension": "device", "op": "not_in", "values": ["tv"]}]
      """),
  ALL_DIMENSIONS(
      "campaign ad_group creative publisher placement country region device os browser ad_format",
      "[]"),
  TOP_N("creative placement", "[]"),
  DECLARED_FEW_GROUPS("gender connection", "[]"),
  DECLARED_MANY_GROUPS("city", "[]"),
  DECLARED_PAGE_URLS("page_url", "[]");

  private final String keys;
  private final String filters;

  ScanShape(String keys, String filters) {
    this.keys = keys;
    this.filters = filters;
  }

  /** Returns the shapes that the events of history have the fields for. */
  static List<ScanShape> listShapes(EventGenerator history) {
    return Arrays.stream(values())
        .filter(
            shape ->
                !shape.name().startsWith("DECLARED_")
                    || !history.getCatalog().getSchema().isEmpty())
        .toList();
  }

  String getLabel() {
    return name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  /** Returns a request for the totals of the rows that every shape scans. */
  public static ObjectNode createTotalsRequest(EventGenerator history) {
    return Json.MAPPER
        .createObjectNode()
        .put("advertiser", history.getCatalog().getAdvertiserId(0))
        .put("from", Instant.ofEpochMilli(history.getArrivalTimeMs(0)).toString())
        .put(
            "to",
            Instant.ofEpochMilli(history.getArrivalTimeMs(history.getEventCount())).toString())
        .put("source", "raw");
  }

  public ObjectNode createRequest(EventGenerator history) throws IOException {
    ObjectNode request = createTotalsRequest(history).put("limit", 100);
    Arrays.stream(keys.split(" ", -1)).forEach(request.putArray("group_by")::add);
    request.putArray("order_by").addObject().put("field", "cost_micros").put("direction", "desc");
    return request.set("filters", Json.MAPPER.readTree(filters));
  }
}
