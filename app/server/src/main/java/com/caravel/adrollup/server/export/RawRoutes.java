package com.caravel.adrollup.server.export;

import com.caravel.adrollup.export.raw.RawEventService;
import com.caravel.adrollup.export.raw.RawPage;
import com.caravel.adrollup.export.raw.RawRequest;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.query.result.Timestamp;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.http.Router;
import com.caravel.adrollup.server.query.QueryRoutes;
import com.caravel.adrollup.server.query.ReportRequests;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The routes under {@code /v1/raw}. */
public final class RawRoutes {
  private static final Set<String> LONG_FIELDS =
      Set.of("advertiser", "campaign", "ad_group", "creative", "cost_micros", "revenue_micros");

  private RawRoutes() {}

  static void addRoutes(Router router, ReportRequests requests, RawEventService service) {
    addListRoute(router, requests, "events", service::listEvents);
    addListRoute(router, requests, "conflicts", service::listConflicts);
    addListRoute(router, requests, "revisions", service::listRevisions);
    addListRoute(router, requests, "repeated_ids", service::listRepeatedIds);
  }

  private static <T> void addListRoute(
      Router router,
      ReportRequests requests,
      String name,
      Function<RawRequest, CompletableFuture<RawPage<T>>> pageReader) {
    router.addRoute(
        "POST",
        "/v1/raw/" + name,
        Scope.REPORT,
        exchange -> {
          RawRequest request =
              RawRequest.parse(QueryRoutes.readRequest(exchange), requests.createContext(exchange));
          ReportRequests.checkAccess(exchange, request.query());
          RawPage<T> page = exchange.awaitResult(pageReader.apply(request));
          JsonNode items = Json.MAPPER.valueToTree(page.items());
          formatEventFields(items, request.query().options().integersAsStrings());
          ObjectNode response = Json.MAPPER.createObjectNode();
          response.set(name, items);
          exchange.sendJson(
              200,
              response
                  .put("next_cursor", page.nextCursor())
                  .putPOJO("completeness", page.completeness()));
        });
  }

  /** Rewrites, at any depth, times as RFC 3339 and optionally 64-bit fields as strings. */
  public static void formatEventFields(JsonNode node, boolean integersAsStrings) {
    node.forEach(child -> formatEventFields(child, integersAsStrings));
    for (Map.Entry<String, JsonNode> field : node.properties()) {
      if (field.getKey().equals("event_time") || field.getKey().equals("saved_at")) {
        field.setValue(
            Json.MAPPER
                .getNodeFactory()
                .textNode(new Timestamp(field.getValue().longValue()).toString()));
      } else if (integersAsStrings && LONG_FIELDS.contains(field.getKey())) {
        field.setValue(Json.MAPPER.getNodeFactory().textNode(field.getValue().asText()));
      }
    }
  }
}
