package com.caravel.adrollup.server.export;

import com.caravel.adrollup.export.raw.RawEventService;
import com.caravel.adrollup.export.raw.RawPage;
import com.caravel.adrollup.export.raw.RawRequest;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.schema.EventJson;
import com.caravel.adrollup.query.result.Timestamp;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.http.Router;
import com.caravel.adrollup.server.query.QueryRoutes;
import com.caravel.adrollup.server.query.ReportRequests;
import com.caravel.adrollup.server.query.ResponseMemory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The routes under {@code /v1/raw}. */
public final class RawRoutes {
  /** The integers of an item that are not 64-bit fields of an event. */
  private static final Set<String> SMALL_FIELDS = Set.of("revision", "event_count");

  private RawRoutes() {}

  static void addRoutes(
      Router router, ReportRequests requests, ResponseMemory memory, RawEventService service) {
    addListRoute(router, requests, memory, "events", service::listEvents);
    addListRoute(router, requests, memory, "conflicts", service::listConflicts);
    addListRoute(router, requests, memory, "revisions", service::listRevisions);
    addListRoute(router, requests, memory, "repeated_ids", service::listRepeatedIds);
  }

  private static <T> void addListRoute(
      Router router,
      ReportRequests requests,
      ResponseMemory memory,
      String name,
      Function<RawRequest, CompletableFuture<RawPage<T>>> pageReader) {
    router.addRoute(
        "POST",
        "/v1/raw/" + name,
        Scope.REPORT,
        exchange -> {
          RawRequest request =
              RawRequest.parse(
                  QueryRoutes.readRequest(exchange),
                  requests.createContext(exchange.getPrincipal()));
          ReportRequests.checkAccess(exchange.getPrincipal(), request.query());
          RawPage<T> page = exchange.awaitResult(pageReader.apply(request));

          memory.sendResponse(
              exchange,
              page.byteCount(),
              "application/json",
              output -> writePage(output, name, page, request.query()));
        });
  }

  /** Converts one item at a time, since a JSON tree is several times as large as its events. */
  private static void writePage(
      OutputStream output, String name, RawPage<?> page, ReportQuery query) throws IOException {
    EventJson events = new EventJson(query.schema());
    ObjectWriter writer =
        Json.MAPPER.writer().without(SerializationFeature.FLUSH_AFTER_WRITE_VALUE);
    try (JsonGenerator json =
        writer
            .without(JsonGenerator.Feature.AUTO_CLOSE_TARGET)
            .without(JsonGenerator.Feature.AUTO_CLOSE_JSON_CONTENT)
            .createGenerator(output)) {
      json.writeStartObject();
      json.writeArrayFieldStart(name);
      for (Object item : page.items()) {
        JsonNode tree = Json.MAPPER.valueToTree(item);
        events.nameFields(tree);
        formatEventFields(tree, query.options().integersAsStrings());
        writer.writeValue(json, tree);
      }
      json.writeEndArray();
      json.writeStringField("next_cursor", page.nextCursor());
      json.writeObjectField("completeness", page.completeness());
      json.writeEndObject();
    }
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
      } else if (integersAsStrings
          && field.getValue().isIntegralNumber()
          && !SMALL_FIELDS.contains(field.getKey())) {
        field.setValue(Json.MAPPER.getNodeFactory().textNode(field.getValue().asText()));
      }
    }
  }
}
