package com.caravel.adrollup.server.billing;

import com.caravel.adrollup.backup.DocumentCopies;
import com.caravel.adrollup.billing.DeletionGate;
import com.caravel.adrollup.billing.Statement;
import com.caravel.adrollup.billing.StatementPeriod;
import com.caravel.adrollup.billing.StatementRequest;
import com.caravel.adrollup.billing.StatementService;
import com.caravel.adrollup.billing.StatementStore;
import com.caravel.adrollup.billing.UnbilledAmounts;
import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.model.query.CompletenessRequirement;
import com.caravel.adrollup.model.query.RequestValue;
import com.caravel.adrollup.model.time.Zone;
import com.caravel.adrollup.server.auth.Principal;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.http.Exchange;
import com.caravel.adrollup.server.http.Router;
import com.caravel.adrollup.server.query.QueryRoutes;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The routes under {@code /v1/statements}, and {@code /v1/unbilled}. */
record StatementRoutes(
    StatementService statements,
    StatementStore store,
    UnbilledAmounts unbilled,
    DeletionGate deletions,
    DocumentStore documents,
    NodeEnvironment environment) {
  void addRoutes(Router router) {
    router.addRoute("POST", "/v1/statements", Scope.BILLING, this::createStatement);
    router.addRoute("GET", "/v1/statements", Scope.REPORT, this::listStatements);
    router.addRoute("GET", "/v1/statements/{id}", Scope.REPORT, this::sendStatement);
    router.addRoute("GET", "/v1/statements/{id}/adjustments", Scope.BILLING, this::sendAdjustments);
    router.addRoute("GET", "/v1/unbilled", Scope.BILLING, this::sendUnbilled);
  }

  private void createStatement(Exchange exchange) throws IOException, InterruptedException {
    RequestValue body = QueryRoutes.readRequest(exchange);
    StatementRequest request = new StatementRequest(body);
    exchange.addAuditDetail("period", body.node());
    String id = statements.createStatement(request);
    exchange.addAuditDetail("statement", id);
    DocumentCopies.uploadDocuments(environment, documents, "The statement with id=" + id);
    StatementOutput.sendStatement(exchange, id, store.getStatement(id));
  }

  private void listStatements(Exchange exchange) throws IOException, InterruptedException {
    exchange.checkQueryParameters("advertiser", "from", "to", "replaced");
    Long advertiser = readAdvertiser(exchange);
    long fromMs = readTimeMs(exchange, "from").orElse(Long.MIN_VALUE);
    long toMs = readTimeMs(exchange, "to").orElse(Long.MAX_VALUE);
    RequestValue replacedParameter = QueryRoutes.readParameter(exchange, "replaced");
    Boolean replaced =
        replacedParameter.isPresent()
            ? replacedParameter.asChoice(Map.of("true", true, "false", false))
            : null;
    exchange.sendJson(
        200,
        Map.of(
            "statements",
            store.readIndex().listSummaries().stream()
                .filter(summary -> isVisible(exchange.getPrincipal(), summary.period(), advertiser))
                .filter(
                    summary ->
                        summary.period().to().epochMs() > fromMs
                            && summary.period().from().epochMs() < toMs)
                .filter(summary -> replaced == null || replaced == (summary.replacedBy() != null))
                .map(StatementOutput::describeSummary)
                .toList()));
  }

  private void sendStatement(Exchange exchange) throws IOException, InterruptedException {
    exchange.checkQueryParameters("advertiser");
    Long advertiser = readAdvertiser(exchange);
    Principal principal = exchange.getPrincipal();
    String id = exchange.getPathParameter("id");
    Statement statement = store.getStatement(id);
    if (!isVisible(principal, statement.period(), advertiser)) {
      throw StatementStore.createNotFoundError(id);
    }
    StatementOutput.sendStatement(
        exchange,
        id,
        statement.selectAdvertisers(
            other ->
                advertiser == null ? principal.canReadAdvertiser(other) : advertiser == other));
  }

  private void sendAdjustments(Exchange exchange) throws IOException, InterruptedException {
    exchange.checkQueryParameters("min_watermark");
    StatementOutput.sendAdjustments(
        exchange,
        unbilled.computeAdjustments(exchange.getPathParameter("id"), readRequirement(exchange)));
  }

  private void sendUnbilled(Exchange exchange) throws IOException, InterruptedException {
    exchange.checkQueryParameters("advertiser", "before", "raw_before");
    var deletion =
        new DeletionGate.Deletion(
            readAdvertiser(exchange),
            readTimeMs(exchange, "raw_before").orElse(null),
            readTimeMs(exchange, "before").orElse(null));
    exchange.sendJson(200, deletions.assessDeletion(deletion));
  }

  private static CompletenessRequirement readRequirement(Exchange exchange) {
    return CompletenessRequirement.NONE.withMinWatermark(
        QueryRoutes.readParameter(exchange, "min_watermark"), time -> time.asTimeMs(Zone.UTC));
  }

  /** A statement of all advertisers is visible to each of them, but only with its own rows. */
  private static boolean isVisible(
      Principal principal, StatementPeriod period, @Nullable Long advertiser) {
    return advertiser != null
        ? period.coversAdvertiser(advertiser)
        : period.advertiser() == null || principal.canReadAdvertiser(period.advertiser());
  }

  /** Returns the parameter advertiser, or throws unless the token covers it. */
  private static @Nullable Long readAdvertiser(Exchange exchange) {
    RequestValue parameter = QueryRoutes.readParameter(exchange, "advertiser");
    if (!parameter.isPresent()) {
      return null;
    }
    long advertiser = parameter.asInteger(0);
    exchange.getPrincipal().checkAdvertiser(advertiser);
    return advertiser;
  }

  private static Optional<Long> readTimeMs(Exchange exchange, String name) {
    return Optional.of(QueryRoutes.readParameter(exchange, name))
        .filter(RequestValue::isPresent)
        .map(value -> value.asTimeMs(Zone.UTC));
  }
}
