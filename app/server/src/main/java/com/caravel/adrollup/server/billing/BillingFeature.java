package com.caravel.adrollup.server.billing;

import com.caravel.adrollup.backup.DocumentCopies;
import com.caravel.adrollup.billing.BilledCurrencies;
import com.caravel.adrollup.billing.BillingServices;
import com.caravel.adrollup.billing.BillingSettings;
import com.caravel.adrollup.billing.DeletionGate;
import com.caravel.adrollup.billing.DeletionMonitor;
import com.caravel.adrollup.control.TopologyService;
import com.caravel.adrollup.export.raw.RawEventService;
import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.metadata.Ledger;
import com.caravel.adrollup.metadata.catalog.AdvertiserCatalog;
import com.caravel.adrollup.metadata.catalog.CurrencyHistory;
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
import com.caravel.adrollup.replica.Replica;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.http.Exchange;
import com.caravel.adrollup.server.node.Feature;
import com.caravel.adrollup.server.node.NodeContext;
import com.caravel.adrollup.server.query.QueryRoutes;
import com.caravel.adrollup.serving.ServingService;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/**
 * Adds reconciliation, statements and open voids to central nodes, and the sums of the log audit to
 * site nodes.
 */
public final class BillingFeature implements Feature {
  private static final long RETRY_AFTER_MS = 2_000;

  @Override
  public List<Setting<?>> getSettings() {
    return Stream.concat(ReconcileSettings.ALL.stream(), BillingSettings.ALL.stream()).toList();
  }

  @Override
  public void install(NodeContext node) throws IOException {
    if (node.getRole() != NodeRole.CENTRAL) {
      BatchSummer.registerHandler(node.getEnvironment());
      return;
    }
    NodeEnvironment environment = node.getEnvironment();
    DocumentStore documents = node.getComponent(DocumentStore.class);
    AdvertiserCatalog catalog = node.getComponent(AdvertiserCatalog.class);
    QueryService queries = node.getComponent(QueryService.class);
    TopologyService topologyService = node.getComponent(TopologyService.class);
    RawEventService rawEvents = node.getComponent(RawEventService.class);
    BillingServices services =
        BillingServices.startServices(
            node.getComponent(Replica.class),
            node.getComponent(Mirror.class).getDiskRegistry(),
            queries,
            topologyService,
            documents,
            catalog,
            rawEvents::countConflicts);
    node.addResource(services);
    services
        .reconciler()
        .setServingTableCheck(node.getComponent(ServingService.class)::recountTables);
    node.addComponent(RepeatFinder.class, services.repeats());
    node.addComponent(OpenVoids.class, services.openVoids());
    node.addComponent(StatementGate.class, services.gate());
    node.addComponent(DeletionGate.class, services.deletions());
    node.getComponent(CurrencyHistory.class)
        .setReader(new BilledCurrencies(documents, new Ledger(documents)));
    new CorrectionRoutes(services.repeats(), services.openVoids(), catalog)
        .addRoutes(node.getRouter());
    new StatementRoutes(
            services.statements(),
            services.store(),
            services.unbilled(),
            services.deletions(),
            documents,
            environment)
        .addRoutes(node.getRouter());
    addReconciliation(node, services.reconciler());
    DeletionMonitor deletionMonitor =
        new DeletionMonitor(
            topologyService,
            services.openVoids(),
            () -> DocumentCopies.uploadDocuments(environment, documents, "A trimmed void"));
    node.addResource(deletionMonitor);
    node.addComponent(DeletionMonitor.class, deletionMonitor);
    OpenVoidApplier applier =
        new OpenVoidApplier(environment, services.openVoids(), topologyService, queries, rawEvents);
    node.addResource(applier);
    applier.start();
  }

  private static void addReconciliation(NodeContext node, Reconciler reconciler) {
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
