package com.caravel.adrollup.server.query;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.RequestValue;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.query.output.CsvRowWriter;
import com.caravel.adrollup.query.output.JsonReportWriter;
import com.caravel.adrollup.query.output.ReportHeaders;
import com.caravel.adrollup.query.output.ReportMetadata;
import com.caravel.adrollup.query.output.RowWriter;
import com.caravel.adrollup.query.report.SuggestionParser;
import com.caravel.adrollup.query.result.Report;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.http.Exchange;
import com.caravel.adrollup.server.http.Router;
import java.io.IOException;
import java.util.Map;

/** The routes for reports, value suggestions and running queries. */
public final class QueryRoutes {
  private static final String JSON = "application/json";
  private static final String CSV = "text/csv";

  private final QueryService service;
  private final ResponseMemory responseMemory;
  private final ReportRequests requests;

  QueryRoutes(QueryService service, ResponseMemory responseMemory, ReportRequests requests) {
    this.requests = requests;
    this.service = service;
    this.responseMemory = responseMemory;
  }

  /**
   * Reads the JSON body of a request that selects events, and may have only the query {@code
   * parameters}.
   */
  public static RequestValue readRequest(Exchange exchange, String... parameters)
      throws IOException {
    exchange.checkQueryParameters(parameters);
    return RequestValue.parseBody(RequestBodies.readBody(exchange));
  }

  /** Reads a query parameter, which is then validated like a field of a body. */
  public static RequestValue readParameter(Exchange exchange, String name) {
    return new RequestValue(name, Json.MAPPER.valueToTree(exchange.getQueryParameter(name)));
  }

  void addRoutes(Router router) {
    router.addRoute("POST", "/v1/query", Scope.REPORT, this::answerQuery);
    router.addRoute("POST", "/v1/suggestions", Scope.REPORT, this::suggestValues);
    router.addRoute(
        "GET",
        "/v1/queries",
        Scope.ADMIN,
        exchange ->
            exchange.sendJson(200, Map.of("queries", exchange.awaitResult(service.listQueries()))));
    router.addRoute("DELETE", "/v1/queries/{id}", Scope.ADMIN, this::cancelQuery);
  }

  private void answerQuery(Exchange exchange) throws IOException, InterruptedException {
    ReportQuery query =
        requests.parseReport(
            exchange.getPrincipal(), readRequest(exchange, ReportRequests.ALLOW_PARTIAL));
    boolean allowsPartial = ReportRequests.allowsPartial(exchange);
    boolean isJson = exchange.selectMediaType(JSON, CSV).equals(JSON);
    try (CatalogNames names = requests.openNames(exchange.getPrincipal(), query)) {
      Report report =
          exchange.awaitResult(
              responseMemory.executeReport(service, exchange.getPrincipal(), query));
      ReportMetadata metadata = ReportMetadata.of(report, names, allowsPartial);
      if (!isJson) {
        ReportHeaders.createHeaders(metadata).forEach(exchange::setHeader);
      }
      responseMemory.sendReport(
          exchange,
          query.advertiser(),
          report.heapBytes(),
          isJson ? JSON : CSV + "; charset=utf-8",
          output -> {
            RowWriter writer =
                isJson
                    ? JsonReportWriter.createWriter(metadata, Map.of(), output)
                    : new CsvRowWriter(metadata, output);
            names.writeRows(report.rows(), writer);
            writer.finishOutput();
          });
    }
  }

  private void suggestValues(Exchange exchange) throws IOException, InterruptedException {
    ReportQuery query =
        SuggestionParser.parseRequest(
            readRequest(exchange), requests.createContext(exchange.getPrincipal()));
    ReportRequests.checkAccess(exchange.getPrincipal(), query);
    Report report = exchange.awaitResult(service.execute(query));
    exchange.sendStream(200, JSON, output -> JsonReportWriter.writeValues(report, output));
  }

  private void cancelQuery(Exchange exchange) throws IOException, InterruptedException {
    String queryId = exchange.getPathParameter("id");
    if (!exchange.awaitResult(service.cancelQuery(queryId))) {
      throw new ServiceException(
          ErrorCategory.NOT_FOUND,
          "query_not_found",
          "This node is not running a query with id=" + queryId);
    }
    exchange.sendJson(200, Map.of("id", queryId));
  }
}
