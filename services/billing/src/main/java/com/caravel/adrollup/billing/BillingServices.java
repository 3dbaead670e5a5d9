package com.caravel.adrollup.billing;

import com.caravel.adrollup.control.TopologyService;
import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.metadata.Ledger;
import com.caravel.adrollup.metadata.catalog.AdvertiserCatalog;
import com.caravel.adrollup.mirror.DiskRegistry;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.reconcile.OpenVoids;
import com.caravel.adrollup.reconcile.Reconciler;
import com.caravel.adrollup.reconcile.StatementGate;
import com.caravel.adrollup.reconcile.repeats.RepeatFinder;
import com.caravel.adrollup.reconcile.repeats.SearchLimits;
import com.caravel.adrollup.replica.Replica;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.IOException;

/** The reconciliation and billing of one central node, in production and in simulation. */
public record BillingServices(
    Reconciler reconciler,
    RepeatFinder repeats,
    OpenVoids openVoids,
    StatementGate gate,
    StatementStore store,
    StatementService statements,
    UnbilledAmounts unbilled,
    DeletionGate deletions)
    implements AutoCloseable {

  /** Creates the services, and starts their schedules. Event loop only. */
  public static BillingServices startServices(
      Replica replica,
      DiskRegistry disks,
      QueryService queries,
      TopologyService topologyService,
      DocumentStore documents,
      AdvertiserCatalog catalog,
      StatementService.ConflictCounter conflicts)
      throws IOException {
    NodeEnvironment environment = queries.getEnvironment();
    Reconciler reconciler = new Reconciler(environment, replica, documents);
    RepeatFinder repeats = new RepeatFinder(environment, queries, documents, SearchLimits.DEFAULT);
    reconciler.start(repeats);
    OpenVoids openVoids = new OpenVoids(environment, documents);
    StatementGate gate = new StatementGate(environment, reconciler, queries, disks);
    new SavedTotalsReader(queries).registerOperation();
    StatementStore store =
        new StatementStore(documents, new Ledger(documents), environment.clock());
    RepeatChecks repeatChecks = new RepeatChecks(documents);
    UnbilledAmounts unbilled = new UnbilledAmounts(environment, queries, store, catalog);
    return new BillingServices(
        reconciler,
        repeats,
        openVoids,
        gate,
        store,
        new StatementService(
            environment, store, catalog, gate, openVoids, repeats, repeatChecks, conflicts),
        unbilled,
        new DeletionGate(
            topologyService,
            unbilled,
            new PendingCorrections(
                environment, queries, openVoids, repeats, repeatChecks, store, catalog)));
  }

  @Override
  public void close() {
    reconciler.close();
    repeats.close();
  }
}
