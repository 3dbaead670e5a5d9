package com.caravel.adrollup.server.billing;

import com.caravel.adrollup.billing.Statement;
import com.caravel.adrollup.billing.StatementPeriod;
import com.caravel.adrollup.billing.StatementRow;
import com.caravel.adrollup.billing.StatementService;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.query.RequestValue;
import com.caravel.adrollup.model.time.Zone;
import com.caravel.adrollup.query.output.ReportHeaders;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.http.Exchange;
import com.caravel.adrollup.server.http.Router;
import com.caravel.adrollup.server.query.QueryRoutes;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The routes under {@code /v1/statements}. */
record StatementRoutes(StatementService statements) {
  private static final String CSV = "text/csv";

  void addRoutes(Router router) {
    router.addRoute("POST", "/v1/statements", Scope.BILLING, this::createStatement);
    router.addRoute("GET", "/v1/statements", Scope.BILLING, this::listStatements);
    router.addRoute(
        "GET",
        "/v1/statements/{id}",
        Scope.BILLING,
        exchange -> sendStatement(exchange, exchange.getPathParameter("id")));
    router.addRoute("GET", "/v1/statements/{id}/adjustments", Scope.BILLING, this::sendAdjustments);
  }

  private void createStatement(Exchange exchange) throws IOException, InterruptedException {
    StatementPeriod period = StatementPeriod.parse(QueryRoutes.readRequest(exchange));
    exchange.addAuditDetail("period", period);
    String id = statements.createStatement(period);
    exchange.addAuditDetail("statement", id);
    sendStatement(exchange, id);
  }

  private void listStatements(Exchange exchange) throws IOException, InterruptedException {
    exchange.checkQueryParameters();
    exchange.sendJson(
        200,
        Map.of(
            "statements",
            statements.listStatements().stream()
                .map(entry -> describePeriod(entry.getKey(), entry.getValue()))
                .toList()));
  }

  private void sendStatement(Exchange exchange, String id)
      throws IOException, InterruptedException {
    Statement statement = statements.getStatement(id);
    exchange.setHeader("Content-Location", "/v1/statements/" + id);
    if (prefersCsv(exchange)) {
      ReportHeaders.createDataLossHeaders(statement.dataLoss()).forEach(exchange::setHeader);
      sendCsv(exchange, statement.rows(), statement.adjustments());
      return;
    }
    ObjectNode body =
        describePeriod(id, statement.period())
            .putPOJO("rows", statement.rows())
            .putPOJO("adjustments", statement.adjustments());
    exchange.sendJson(
        200,
        statement.dataLoss().isEmpty() ? body : body.putPOJO("data_loss", statement.dataLoss()));
  }

  private void sendAdjustments(Exchange exchange) throws IOException, InterruptedException {
    exchange.checkQueryParameters("min_watermark");
    RequestValue minWatermark = QueryRoutes.readParameter(exchange, "min_watermark");
    StatementService.Adjustments adjustments =
        statements.computeAdjustments(
            exchange.getPathParameter("id"),
            minWatermark.isPresent() ? minWatermark.asTimeMs(Zone.UTC) : null);
    if (prefersCsv(exchange)) {
      ReportHeaders.createCompletenessHeaders(adjustments.completeness())
          .forEach(exchange::setHeader);
      sendCsv(exchange, List.of(), adjustments.rows());
    } else {
      exchange.sendJson(200, adjustments);
    }
  }

  private static ObjectNode describePeriod(String id, StatementPeriod period) {
    return Json.MAPPER
        .createObjectNode()
        .put("id", id)
        .setAll(Json.MAPPER.<ObjectNode>valueToTree(period));
  }

  private static boolean prefersCsv(Exchange exchange) {
    return exchange.selectMediaType("application/json", CSV).equals(CSV);
  }

  /** Every field is an integer or a fixed word, so none needs quoting. */
  private static void sendCsv(
      Exchange exchange, List<StatementRow> rows, List<StatementRow> adjustments)
      throws IOException, InterruptedException {
    exchange.sendStream(
        200,
        CSV + "; charset=utf-8",
        output -> {
          Writer writer = new OutputStreamWriter(output, StandardCharsets.UTF_8);
          writer.write(
              "kind,advertiser,campaign,impressions,clicks,conversions,cost_micros,revenue_micros\r\n");
          writeCsvRows(writer, "period", rows);
          writeCsvRows(writer, "adjustment", adjustments);
          writer.flush();
        });
  }

  private static void writeCsvRows(Writer writer, String kind, List<StatementRow> rows)
      throws IOException {
    for (StatementRow row : rows) {
      writer.write(
          row.getSums().stream()
              .map(BigInteger::toString)
              .collect(
                  Collectors.joining(
                      ",", kind + ',' + row.advertiser() + ',' + row.campaign() + ',', "\r\n")));
    }
  }
}
