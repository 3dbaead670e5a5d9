package com.caravel.adrollup.server.billing;

import com.caravel.adrollup.backup.DocumentCopies;
import com.caravel.adrollup.metadata.catalog.AdvertiserCatalog;
import com.caravel.adrollup.metadata.catalog.AdvertiserEntry;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.ReportQueryParser;
import com.caravel.adrollup.model.query.RequestValue;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.schema.EventJson;
import com.caravel.adrollup.model.time.Zone;
import com.caravel.adrollup.query.result.Timestamp;
import com.caravel.adrollup.reconcile.OpenVoids;
import com.caravel.adrollup.reconcile.repeats.RepeatFinder;
import com.caravel.adrollup.reconcile.repeats.RepeatRequest;
import com.caravel.adrollup.reconcile.repeats.Repeats;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.export.RawRoutes;
import com.caravel.adrollup.server.http.Exchange;
import com.caravel.adrollup.server.http.Router;
import com.caravel.adrollup.server.query.QueryRoutes;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/** The routes that tell the {@code correct} commands what they can change, and what to void. */
record CorrectionRoutes(RepeatFinder repeats, OpenVoids openVoids, AdvertiserCatalog catalog) {
  void addRoutes(Router router) {
    router.addRoute(
        "GET",
        WriteLimits.PATH,
        Scope.BILLING,
        exchange ->
            exchange.sendJson(200, WriteLimits.fromSettings(openVoids.environment().settings())));
    router.addRoute("POST", "/v1/repeats", Scope.BILLING, this::listRepeats);
    router.addRoute("POST", "/v1/open-voids", Scope.BILLING, this::addVoid);
    router.addRoute(
        "GET",
        "/v1/open-voids",
        Scope.BILLING,
        exchange -> exchange.sendJson(200, Map.of("open_voids", openVoids.listVoids())));
    router.addRoute("DELETE", "/v1/open-voids/{id}", Scope.BILLING, this::removeVoid);
    router.addRoute("POST", "/v1/open-voids/{id}/trim", Scope.BILLING, this::trimVoid);
    // An automatic void changes events, which a billing token alone must not do.
    router.addRoute("POST", "/v1/open-voids/{id}/automatic", Scope.BACKFILL, this::markAutomatic);
  }

  private void listRepeats(Exchange exchange) throws IOException, InterruptedException {
    RequestValue request = QueryRoutes.readRequest(exchange);
    request.checkFields(List.of("from", "to", "time_zone", "advertiser", "min_watermark"));
    ReportQuery query =
        ReportQueryParser.parseSelection(
            request, List.of(), openVoids.environment().clock().getWallTimeMs());
    TimeRange range = new TimeRange(query.fromMs(), query.toMs());
    LongPredicate isSelected = selectAdvertisers(request.getField("advertiser"));
    Repeats found =
        repeats.findCopies(
            new RepeatRequest(
                range,
                advertiser -> isSelected.test(advertiser) ? List.of(range) : List.of(),
                query.options().requirement(),
                Map.of()));
    JsonNode events = Json.MAPPER.valueToTree(found.copies());
    new EventJson(openVoids.getSchema()).nameFields(events);
    RawRoutes.formatEventFields(events, false);
    exchange.sendJson(200, Map.of("events", events, "truncated", found.truncated()));
  }

  private LongPredicate selectAdvertisers(RequestValue advertiser)
      throws IOException, InterruptedException {
    if (advertiser.isPresent()) {
      long selected = advertiser.asInteger(0);
      return id -> id == selected;
    }
    Set<String> accepting =
        catalog.listEntries(_ -> true).stream()
            .filter(AdvertiserEntry::acceptRepeats)
            .map(AdvertiserEntry::id)
            .collect(Collectors.toSet());
    return id -> !accepting.contains(Long.toString(id));
  }

  private void addVoid(Exchange exchange) throws IOException, InterruptedException {
    OpenVoids.OpenVoid openVoid = openVoids.addVoid(QueryRoutes.readRequest(exchange));
    exchange.addAuditDetail("void", openVoid);
    DocumentCopies.uploadDocuments(openVoids.environment(), openVoids.documents(), "The open void");
    exchange.sendJson(200, openVoid);
  }

  private void trimVoid(Exchange exchange) throws IOException, InterruptedException {
    RequestValue request = QueryRoutes.readRequest(exchange);
    request.checkFields(List.of("from"));
    long fromMs = request.getField("from").asTimeMs(Zone.UTC);
    exchange.addAuditDetail("from", new Timestamp(fromMs));
    sendUpdate(exchange, openVoids.trimVoid(exchange.getPathParameter("id"), fromMs));
  }

  private void markAutomatic(Exchange exchange) throws IOException, InterruptedException {
    sendUpdate(exchange, openVoids.markAutomatic(exchange.getPathParameter("id")));
  }

  private void sendUpdate(Exchange exchange, boolean found)
      throws IOException, InterruptedException {
    exchange.addAuditDetail("found", found);
    DocumentCopies.uploadDocuments(openVoids.environment(), openVoids.documents(), "The change");
    exchange.sendJson(200, Map.of("found", found));
  }

  private void removeVoid(Exchange exchange) throws IOException, InterruptedException {
    boolean removed = openVoids.removeVoid(exchange.getPathParameter("id"));
    exchange.addAuditDetail("removed", removed);
    // A repeated request removes nothing, but the first one may have failed before its copy.
    DocumentCopies.uploadDocuments(openVoids.environment(), openVoids.documents(), "The removal");
    exchange.sendJson(200, Map.of("removed", removed));
  }
}
