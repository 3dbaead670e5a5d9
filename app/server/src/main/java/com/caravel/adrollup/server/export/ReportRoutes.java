package com.caravel.adrollup.server.export;

import com.caravel.adrollup.export.format.ExportFormat;
import com.caravel.adrollup.export.report.AsyncReportService;
import com.caravel.adrollup.export.report.ReportDescriptor;
import com.caravel.adrollup.export.report.ReportStatus;
import com.caravel.adrollup.export.report.ResultSummary;
import com.caravel.adrollup.export.spill.ExternalSorter;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.query.FieldNames;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.RequestValue;
import com.caravel.adrollup.query.output.JsonReportWriter;
import com.caravel.adrollup.query.output.ReportHeaders;
import com.caravel.adrollup.query.output.ReportMetadata;
import com.caravel.adrollup.query.output.RowWriter;
import com.caravel.adrollup.query.result.ReportRow;
import com.caravel.adrollup.query.result.Timestamp;
import com.caravel.adrollup.server.auth.Principal;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.http.Exchange;
import com.caravel.adrollup.server.http.Router;
import com.caravel.adrollup.server.query.CatalogNames;
import com.caravel.adrollup.server.query.QueryRoutes;
import com.caravel.adrollup.server.query.ReportRequests;
import com.caravel.adrollup.server.query.ResponseMemory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The routes under {@code /v1/reports}. */
final class ReportRoutes {
  private static final int DEFAULT_PAGE_ROWS = 1_000;
  private static final int MAX_PAGE_ROWS = 50_000;
  private static final long TEXT_DOWNLOAD_BYTES = 128 << 10;
  private static final Pattern CURSOR_PATTERN = Pattern.compile("([0-9a-f]{16})-(\\d{1,18})");
  private static final Map<String, ExportFormat> FORMATS_BY_NAME =
      FieldNames.indexByName(List.of(ExportFormat.values()), ExportFormat::getExtension);
  private static final Map<String, ExportFormat> FORMATS_BY_MEDIA_TYPE =
      FieldNames.indexByName(List.of(ExportFormat.values()), ExportFormat::getMediaType);

  private final AsyncReportService service;
  private final ReportRequests requests;
  private final ResponseMemory responseMemory;

  /** A position in the rows of the run {@code runId}, or of any run if that is null. */
  private record Cursor(@Nullable String runId, long rowIndex) {}

  ReportRoutes(AsyncReportService service, ReportRequests requests, ResponseMemory responseMemory) {
    this.requests = requests;
    this.service = service;
    this.responseMemory = responseMemory;
  }

  void addRoutes(Router router) {
    router.addRoute("POST", "/v1/reports", Scope.REPORT, this::submitReport);
    router.addRoute(
        "GET",
        "/v1/reports/{id}",
        Scope.REPORT,
        exchange -> exchange.sendJson(200, createDocument(findReport(exchange, null))));
    router.addRoute("DELETE", "/v1/reports/{id}", Scope.REPORT, this::cancelReport);
    router.addRoute("GET", "/v1/reports/{id}/rows", Scope.REPORT, this::sendPage);
    router.addRoute("GET", "/v1/reports/{id}/download", Scope.REPORT, this::sendFile);
  }

  private void submitReport(Exchange exchange) throws IOException, InterruptedException {
    ReportQuery query =
        requests.parseReport(exchange.getPrincipal(), QueryRoutes.readRequest(exchange));
    Principal caller = exchange.getPrincipal();
    // An identity provider's token may have no id.
    String submitter = caller.subject() + ' ' + caller.tokenId();
    ReportStatus status = exchange.awaitResult(service.submitReport(query, submitter));
    exchange.setHeader("Location", "/v1/reports/" + status.descriptor().id());
    exchange.sendJson(202, createDocument(status));
  }

  private void cancelReport(Exchange exchange) throws IOException, InterruptedException {
    ReportStatus status =
        exchange.awaitResult(
            service.cancelReport(
                exchange.getPathParameter("id"), exchange.getPrincipal()::canReadAdvertiser));
    exchange.sendJson(200, createDocument(status));
  }

  private void sendPage(Exchange exchange) throws IOException, InterruptedException {
    exchange.checkQueryParameters("cursor", "limit");
    int limit =
        QueryRoutes.readParameter(exchange, "limit").asCount(DEFAULT_PAGE_ROWS, MAX_PAGE_ROWS);
    Cursor cursor = parseCursor(QueryRoutes.readParameter(exchange, "cursor"));
    ReportStatus status = findReport(exchange, cursor.runId());
    long rowCount = status.requireResult(cursor.runId()).rowCount();
    long endRow = Math.min(rowCount, cursor.rowIndex() + limit);
    Map<String, @Nullable String> extraFields = new HashMap<>();
    extraFields.put("next_cursor", endRow < rowCount ? status.runId() + "-" + endRow : null);
    try (CatalogNames names = openNames(exchange, status)) {
      ReportMetadata metadata = createMetadata(status, names, false);
      responseMemory.sendResponse(
          exchange,
          AsyncReportService.estimateReadBytes(status),
          "application/json",
          output ->
              writeRows(
                  exchange,
                  status,
                  cursor.rowIndex(),
                  endRow,
                  names,
                  JsonReportWriter.createWriter(metadata, extraFields, output)));
    }
  }

  private void sendFile(Exchange exchange) throws IOException, InterruptedException {
    exchange.checkQueryParameters(
        "format",
        "run_id",
        ReportRequests.ALLOW_PARTIAL,
        NameOrder.PARAMETER,
        MissingDates.PARAMETER);
    ExportFormat format = selectFormat(exchange);
    String runId = exchange.getQueryParameter("run_id");
    ReportStatus status = findReport(exchange, runId);
    long rowCount = status.requireResult(runId).rowCount();
    format.checkRowCount(rowCount);
    try (CatalogNames names = openNames(exchange, status)) {
      ReportMetadata metadata =
          createMetadata(status, names, ReportRequests.allowsPartial(exchange));
      NameOrder order = NameOrder.parseOrder(exchange, metadata.query(), rowCount);
      RequestValue nullsMissingDates = QueryRoutes.readParameter(exchange, MissingDates.PARAMETER);
      UnaryOperator<ReportRow> rowMapper =
          nullsMissingDates.isPresent()
                  && nullsMissingDates.asChoice(Map.of("true", true, "false", false))
              ? MissingDates.createRemover(metadata.query())
              : row -> row;
      long blockCount =
          order == null ? 1 : Math.ceilDiv(rowCount, ExternalSorter.OUTPUT_BLOCK_ROWS) + 1;
      ReportHeaders.createHeaders(metadata).forEach(exchange::setHeader);
      exchange.setHeader("Adrollup-Row-Count", Long.toString(rowCount));
      exchange.setHeader(
          "Content-Disposition",
          "attachment; filename=\"report-%s.%s\""
              .formatted(status.descriptor().id(), format.getExtension()));
      boolean isBinary = format == ExportFormat.PARQUET || format == ExportFormat.XLSX;
      responseMemory.sendResponse(
          exchange,
          AsyncReportService.estimateReadBytes(status) * blockCount
              + (order == null ? 0 : rowCount * NameOrder.BYTES_PER_ROW)
              + (isBinary ? ExportFormat.BUFFER_HEAP_BYTES : TEXT_DOWNLOAD_BYTES),
          format.getContentType(),
          output -> {
            RowWriter writer = format.createWriter(metadata, output);
            List<ReportRow> unsortedRows = new ArrayList<>();
            for (long rowIndex = 0; rowIndex < rowCount; ) {
              List<ReportRow> rows =
                  exchange.awaitResult(service.readRows(status, rowIndex)).stream()
                      .map(rowMapper)
                      .toList();
              if (order == null) {
                names.writeRows(rows, writer);
              } else {
                unsortedRows.addAll(rows);
              }
              rowIndex += rows.size();
            }
            if (order != null) {
              names.writeRows(order.sortRows(unsortedRows, names), writer);
            }
            writer.finishOutput();
          });
    }
  }

  private CatalogNames openNames(Exchange exchange, ReportStatus status)
      throws IOException, InterruptedException {
    ReportQuery layout = status.descriptor().parseLayout();
    List<Long> nameIndex = status.requireResult(null).nameIndex();
    if (nameIndex == null) {
      return requests.openNames(exchange.getPrincipal(), layout);
    }
    RunNames source =
        new RunNames(
            nameIndex, blockIndex -> exchange.awaitResult(service.readNames(status, blockIndex)));
    return new CatalogNames(source, layout, responseMemory, exchange.getPrincipal());
  }

  /** Writes the rows [startRow, endRow) with one block in memory at a time, and finishes writer. */
  private void writeRows(
      Exchange exchange,
      ReportStatus status,
      long startRow,
      long endRow,
      CatalogNames names,
      RowWriter writer)
      throws IOException, InterruptedException {
    long rowIndex = startRow;
    while (rowIndex < endRow) {
      List<ReportRow> rows = exchange.awaitResult(service.readRows(status, rowIndex));
      names.writeRows(rows.subList(0, (int) Math.min(rows.size(), endRow - rowIndex)), writer);
      rowIndex += rows.size();
    }
    writer.finishOutput();
  }

  private ReportStatus findReport(Exchange exchange, @Nullable String runId)
      throws IOException, InterruptedException {
    return exchange.awaitResult(
        service.findReport(
            exchange.getPathParameter("id"), runId, exchange.getPrincipal()::canReadAdvertiser));
  }

  private static ExportFormat selectFormat(Exchange exchange) {
    RequestValue format = QueryRoutes.readParameter(exchange, "format");
    return format.isPresent()
        ? format.asChoice(FORMATS_BY_NAME)
        : Objects.requireNonNull(
            FORMATS_BY_MEDIA_TYPE.get(
                exchange.selectMediaType(FORMATS_BY_MEDIA_TYPE.keySet().toArray(String[]::new))));
  }

  private static Cursor parseCursor(RequestValue cursor) {
    if (!cursor.isPresent()) {
      return new Cursor(null, 0);
    }
    Matcher matcher = CURSOR_PATTERN.matcher(cursor.asText());
    if (!matcher.matches()) {
      throw cursor.createMismatchError("the next_cursor of the previous page");
    }
    return new Cursor(matcher.group(1), Long.parseLong(matcher.group(2)));
  }

  private static ReportMetadata createMetadata(
      ReportStatus status, CatalogNames names, boolean allowsPartial) {
    ResultSummary result = status.requireResult(null);
    ReportQuery layout = status.descriptor().parseLayout();
    return new ReportMetadata(
        layout,
        result.summary(),
        result.truncated(),
        result.completeness(),
        result.stats(),
        names,
        allowsPartial);
  }

  private static ObjectNode createDocument(ReportStatus status) {
    ReportDescriptor descriptor = status.descriptor();
    ObjectNode document =
        Json.MAPPER
            .createObjectNode()
            .put("id", descriptor.id())
            .putPOJO("state", status.state())
            .put("progress", status.progress())
            .put("run_id", status.runId())
            .putPOJO("submitted_at", new Timestamp(descriptor.submittedAtMs()))
            .putPOJO("expires_at", new Timestamp(descriptor.expiresAtMs()));
    ResultSummary result = status.result();
    if (result != null) {
      document.setAll(result.summary());
      result
          .summary()
          .optional("row_count")
          .ifPresent(count -> document.set("total_row_count", count));
      document
          .put("row_count", result.rowCount())
          .put("truncated", result.truncated())
          .putPOJO("completeness", result.completeness())
          .putPOJO("stats", result.stats());
    }
    return status.error() == null ? document : document.putPOJO("error", status.error());
  }
}
