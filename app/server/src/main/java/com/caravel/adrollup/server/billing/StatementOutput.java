package com.caravel.adrollup.server.billing;

import com.caravel.adrollup.billing.Statement;
import com.caravel.adrollup.billing.StatementPeriod;
import com.caravel.adrollup.billing.StatementRow;
import com.caravel.adrollup.billing.StatementSummary;
import com.caravel.adrollup.billing.UnbilledAmounts;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.query.output.ReportHeaders;
import com.caravel.adrollup.server.http.Exchange;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.stream.Collectors;

/** Writes statements as JSON or CSV. One of format version 1 keeps the fields that it had. */
final class StatementOutput {
  private static final String CSV = "text/csv";

  private StatementOutput() {}

  static ObjectNode describeSummary(StatementSummary summary) {
    return describePeriod(summary.id(), summary.period())
        .put("replaces", summary.period().replaces())
        .put("created_at", Objects.toString(summary.createdAt(), null))
        .put("replaced_by", summary.replacedBy());
  }

  static void sendStatement(Exchange exchange, String id, Statement statement)
      throws IOException, InterruptedException {
    boolean hasCurrency = statement.formatVersion() > 1;
    exchange.setHeader("Content-Location", "/v1/statements/" + id);
    ObjectNode notes = Json.MAPPER.valueToTree(statement.notes());
    if (!notes.isEmpty()) {
      exchange.setHeader(
          "Adrollup-Notes",
          notes.propertyStream().map(Map.Entry::getKey).collect(Collectors.joining(", ")));
    }
    if (prefersCsv(exchange)) {
      ReportHeaders.createDataLossHeaders(statement.dataLoss()).forEach(exchange::setHeader);
      sendCsv(exchange, statement.rows(), statement.adjustments(), hasCurrency);
      return;
    }
    ObjectNode body =
        describePeriod(id, statement.period())
            .putPOJO("rows", hasCurrency ? statement.rows() : removeCurrency(statement.rows()))
            .putPOJO(
                "adjustments",
                hasCurrency ? statement.adjustments() : removeCurrency(statement.adjustments()));
    if (!statement.bounds().isEmpty()) {
      body.putPOJO("bounds", statement.bounds());
    }
    if (!statement.dataLoss().isEmpty()) {
      body.putPOJO("data_loss", statement.dataLoss());
    }
    exchange.sendJson(200, body.setAll(notes));
  }

  static void sendAdjustments(Exchange exchange, UnbilledAmounts.Adjustments adjustments)
      throws IOException, InterruptedException {
    if (prefersCsv(exchange)) {
      ReportHeaders.createCompletenessHeaders(adjustments.completeness())
          .forEach(exchange::setHeader);
      sendCsv(exchange, List.of(), adjustments.rows(), true);
    } else {
      exchange.sendJson(200, adjustments);
    }
  }

  private static List<ObjectNode> removeCurrency(List<StatementRow> rows) {
    return rows.stream()
        .map(row -> Json.MAPPER.<ObjectNode>valueToTree(row).remove(List.of("currency")))
        .toList();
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

  /** Every field is an integer, a time or a fixed word, so none needs quoting. */
  private static void sendCsv(
      Exchange exchange,
      List<StatementRow> rows,
      List<StatementRow> adjustments,
      boolean hasCurrency)
      throws IOException, InterruptedException {
    exchange.sendStream(
        200,
        CSV + "; charset=utf-8",
        output -> {
          Writer writer = new OutputStreamWriter(output, StandardCharsets.UTF_8);
          writer.write(
              "kind,advertiser,campaign,impressions,clicks,conversions,cost_micros,revenue_micros");
          writer.write(hasCurrency ? ",currency,period_from\r\n" : "\r\n");
          writeCsvRows(writer, "period", rows, hasCurrency);
          writeCsvRows(writer, "adjustment", adjustments, hasCurrency);
          writer.flush();
        });
  }

  private static void writeCsvRows(
      Writer writer, String kind, List<StatementRow> rows, boolean hasCurrency) throws IOException {
    for (StatementRow row : rows) {
      StringJoiner line =
          new StringJoiner(",", kind + ',' + row.advertiser() + ',' + row.campaign() + ',', "\r\n");
      row.getSums().forEach(sum -> line.add(sum.toString()));
      if (hasCurrency) {
        line.add(Objects.toString(row.currency(), "")).add(Objects.toString(row.periodFrom(), ""));
      }
      writer.write(line.toString());
    }
  }
}
