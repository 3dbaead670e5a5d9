package com.caravel.adrollup.server.billing;

import com.caravel.adrollup.billing.SavedTotalsReader;
import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.metadata.catalog.AdvertiserCatalog;
import com.caravel.adrollup.mirror.Mirror;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.ReportQueryParser;
import com.caravel.adrollup.model.query.RequestValue;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.settings.Setting;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.reconcile.BatchSummer;
import com.caravel.adrollup.reconcile.OpenVoids;
import com.caravel.adrollup.reconcile.ReconcileSettings;
import com.caravel.adrollup.reconcile.Reconciler;
import com.caravel.adrollup.reconcile.RunKind;
import com.caravel.adrollup.reconcile.RunStatus;
import com.caravel.adrollup.reconcile.StatementGate;
import com.caravel.adrollup.reconcile.repeats.RepeatFinder;
import com.caravel.adrollup.reconcile.repeats.SearchLimits;
import com.caravel.adrollup.replica.Replica;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.http.Exchange;
import com.caravel.adrollup.server.node.Feature;
import com.caravel.adrollup.server.node.NodeContext;
import com.caravel.adrollup.server.query.QueryRoutes;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.IOException;
import java.util.List;

/** Adds reconciliation to central nodes, and the sums of its log audit to site nodes. */
public final class BillingFeature implements Feature {
  private static final long RETRY_AFTER_MS = 2_000;

  @Override
  public List<Setting<?>> getSettings() {
    return ReconcileSettings.ALL;
  }

  @Override
  public void install(NodeContext node) throws IOException {
    if (node.getRole() != NodeRole.CENTRAL) {
      BatchSummer.registerHandler(node.getEnvironment());
      return;
    }
    NodeEnvironment environment = node.getEnvironment();
    Replica replica = node.getComponent(Replica.class);
    DocumentStore documents = node.getComponent(DocumentStore.class);
    Reconciler reconciler = new Reconciler(environment, replica, documents);
    RepeatFinder repeats =
        new RepeatFinder(
            environment, node.getComponent(QueryService.class), documents, SearchLimits.DEFAULT);
    node.addComponent(RepeatFinder.class, repeats);
    node.addResource(repeats);
    OpenVoids openVoids = new OpenVoids(environment, documents);
    node.addComponent(OpenVoids.class, openVoids);
    new CorrectionRoutes(repeats, openVoids, node.getComponent(AdvertiserCatalog.class))
        .addRoutes(node.getRouter());
    reconciler.start(repeats);
    node.addResource(reconciler);
    node.getRouter()
        .addRoute(
            "POST", "/v1/reconciliation", Scope.ADMIN, exchange -> startRun(exchange, reconciler));
    node.getRouter()
        .addRoute(
            "GET",
            "/v1/reconciliation",
            Scope.BILLING,
            exchange -> exchange.sendJson(200, reconciler.readStatus()));
    node.getMetrics()
        .addSource(
            sink -> {
              sink.addGauge(
                  "adrollup_reconciliation_differences",
                  "Differences that the last reconciliation run found.",
                  reconciler.getLastDifferenceCount());
              if (reconciler.getLastSuccessTimeMs() > 0) {
                sink.addGauge(
                    "adrollup_reconciliation_last_success_timestamp_seconds",
                    "End of the last complete reconciliation run.",
                    reconciler.getLastSuccessTimeMs() / 1000.0);
              }
            });
    StatementGate gate =
        new StatementGate(
            environment,
            reconciler,
            node.getComponent(QueryService.class),
            node.getComponent(Mirror.class).getDiskRegistry());
    node.addComponent(StatementGate.class, gate);
    new SavedTotalsReader(node.getComponent(QueryService.class)).registerOperation();
  }

  private static void startRun(Exchange exchange, Reconciler reconciler)
      throws IOException, InterruptedException {
    RequestValue request = QueryRoutes.readRequest(exchange);
    request.checkFields(List.of("from", "to", "time_zone", "full"));
    TimeRange range = Reconciler.ALL_TIME;
    if (request.getField("from").isPresent() || request.getField("to").isPresent()) {
      ReportQuery selection = ReportQueryParser.parseSelection(request, List.of("full"));
      range = new TimeRange(selection.fromMs(), selection.toMs());
    }
    RunStatus run =
        reconciler.startRun(
            range, request.getField("full").asFlag() ? RunKind.FULL : RunKind.INCREMENTAL);
    if (run == null) {
      throw ServiceException.unavailable(
          "reconciliation_running", "This node is already coordinating a run", RETRY_AFTER_MS);
    }
    exchange.sendJson(202, run);
  }
}
