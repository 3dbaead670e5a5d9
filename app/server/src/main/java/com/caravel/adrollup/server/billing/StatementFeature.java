package com.caravel.adrollup.server.billing;

import com.caravel.adrollup.billing.BilledCurrencies;
import com.caravel.adrollup.billing.BillingSettings;
import com.caravel.adrollup.billing.PendingCorrections;
import com.caravel.adrollup.billing.RepeatChecks;
import com.caravel.adrollup.billing.StatementService;
import com.caravel.adrollup.billing.StatementStore;
import com.caravel.adrollup.billing.UnbilledAmounts;
import com.caravel.adrollup.control.TopologyService;
import com.caravel.adrollup.export.raw.RawEventService;
import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.metadata.Ledger;
import com.caravel.adrollup.metadata.catalog.AdvertiserCatalog;
import com.caravel.adrollup.metadata.catalog.CurrencyHistory;
import com.caravel.adrollup.model.settings.Setting;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.reconcile.OpenVoids;
import com.caravel.adrollup.reconcile.StatementGate;
import com.caravel.adrollup.reconcile.repeats.RepeatFinder;
import com.caravel.adrollup.server.node.Feature;
import com.caravel.adrollup.server.node.NodeContext;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.List;

/** Adds statements, and the application of open voids, to central nodes. */
public final class StatementFeature implements Feature {
  @Override
  public List<Setting<?>> getSettings() {
    return BillingSettings.ALL;
  }

  @Override
  public void install(NodeContext node) {
    if (node.getRole() != NodeRole.CENTRAL) {
      return;
    }
    NodeEnvironment environment = node.getEnvironment();
    DocumentStore documents = node.getComponent(DocumentStore.class);
    AdvertiserCatalog catalog = node.getComponent(AdvertiserCatalog.class);
    Ledger ledger = new Ledger(documents);
    node.getComponent(CurrencyHistory.class).setReader(new BilledCurrencies(documents, ledger));
    StatementStore store = new StatementStore(documents, ledger, environment.clock());
    RepeatChecks repeatChecks = new RepeatChecks(documents);
    StatementService statements =
        new StatementService(
            environment,
            store,
            catalog,
            node.getComponent(StatementGate.class),
            node.getComponent(OpenVoids.class),
            node.getComponent(RepeatFinder.class),
            repeatChecks,
            node.getComponent(RawEventService.class)::countConflicts);
    UnbilledAmounts unbilled =
        new UnbilledAmounts(environment, node.getComponent(QueryService.class), store, catalog);
    PendingCorrections corrections =
        new PendingCorrections(
            environment,
            node.getComponent(QueryService.class),
            node.getComponent(OpenVoids.class),
            node.getComponent(RepeatFinder.class),
            repeatChecks,
            store,
            catalog);
    new StatementRoutes(
            statements,
            store,
            unbilled,
            corrections,
            documents,
            node.getComponent(TopologyService.class),
            environment)
        .addRoutes(node.getRouter());
    OpenVoidApplier applier =
        new OpenVoidApplier(
            environment,
            node.getComponent(OpenVoids.class),
            node.getComponent(TopologyService.class),
            node.getComponent(QueryService.class),
            node.getComponent(RawEventService.class));
    node.addResource(applier);
    applier.start();
  }
}
