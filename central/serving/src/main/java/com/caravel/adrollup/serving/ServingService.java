package com.caravel.adrollup.serving;

import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.serving.lifecycle.LayoutCatalog;
import com.caravel.adrollup.serving.lifecycle.TableMaintainer;
import com.caravel.adrollup.serving.lifecycle.TableRecounter;
import com.caravel.adrollup.serving.lifecycle.TableStore;
import com.caravel.adrollup.serving.placement.ServingSettings;
import com.caravel.adrollup.serving.routing.TableRouter;
import com.caravel.adrollup.serving.shard.SealExporter;
import com.caravel.adrollup.serving.shard.SealIndex;
import com.caravel.adrollup.store.AdvertiserZones;
import com.caravel.adrollup.store.StoreSettings;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The serving tables of a central node: it builds and holds its share of them, confirms them for
 * its shard, and lets its reports read them. Create it on the event loop; its methods are
 * thread-safe.
 */
public final class ServingService {
  private static final Logger LOGGER = LoggerFactory.getLogger(ServingService.class);
  private static final long MIN_ROUND_INTERVAL_MS = 250;
  private static final long MAX_ROUND_INTERVAL_MS = 10_000;

  /** A round polls every node, so a larger cluster has proportionally fewer rounds. */
  private static final int NODES_PER_INTERVAL = 64;

  private final NodeEnvironment environment;
  private final SealIndex index;
  private final LayoutCatalog catalog;
  private final TableStore store;
  private final TableMaintainer maintainer;
  private final TableRecounter recounter;
  private final TableRouter router;

  /** {@code storeBytes} supplies the size of the shard's store, on any thread. */
  public ServingService(QueryService queries, LongSupplier storeBytes) {
    environment = queries.getEnvironment();
    index = new SealIndex(environment, queries::pinSnapshot);
    catalog = new LayoutCatalog(environment);
    store = new TableStore(environment);
    maintainer = new TableMaintainer(environment, catalog, store, storeBytes, queries::hasBacklog);
    recounter = new TableRecounter(environment, catalog, store, maintainer);
    router = new TableRouter(queries, catalog, store, index);
    queries.setRebuildCheck(maintainer::isBuildingSealedTable);
    new SealExporter(environment, index, queries::hasBacklog).registerEndpoints();
  }

  /**
   * Loads the node's tables, and then maintains them in rounds. Call it once, on the event loop.
   */
  public void start() {
    var _ =
        store
            .loadTables()
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    LOGGER.warn(
                        "Loading the serving tables failed, and will be tried again", failure);
                    environment.loop().schedule(getRoundIntervalMs(), this::start);
                    return;
                  }
                  environment.topologyStore().addListener(_ -> maintainer.applySettings());
                  maintainer.applySettings();
                  environment.loop().execute(this::runRound);
                });
  }

  /** Sets the zones whose days later tables sum. Call it on the event loop. */
  public void setAdvertiserZones(AdvertiserZones zones) {
    catalog.setZones(zones);
  }

  /** Runs reports on this node's tables for some seconds, and completes with their number. */
  public CompletableFuture<Integer> warmUpScans() {
    return Futures.composeOn(environment.loop(), router::warmUpScans);
  }

  /** See {@link TableRecounter#recountTables}. */
  public CompletableFuture<List<String>> recountTables(TimeRange range) {
    return Futures.composeOn(environment.loop(), () -> recounter.recountTables(range));
  }

  public CompletableFuture<ServingStatus> fetchStatus() {
    return CompletableFuture.supplyAsync(this::createStatus, environment.loop());
  }

  private ServingStatus createStatus() {
    return new ServingStatus(
        isEnabled()
            ? maintainer.countPendingTables() + catalog.countUnplannedDays(index.listCurrentSeals())
            : 0,
        store.countTables(),
        store.sumTableBytes(),
        maintainer.getBuildCount(),
        recounter.getRecountCount(),
        store.getCorruptCount(),
        maintainer.getDiskRefusalCount(),
        router.getStatus());
  }

  private void runRound() {
    if (!isEnabled()) {
      index.clearIndex();
      scheduleRound();
      return;
    }
    index.updateIndex();
    environment
        .loop()
        .haltOnFailure(
            catalog
                .updateCatalog()
                .thenRun(
                    () -> {
                      maintainer.startRound();
                      recounter.startRound();
                      scheduleRound();
                    }));
  }

  private void scheduleRound() {
    environment.loop().schedule(getRoundIntervalMs(), this::runRound);
  }

  /** Seals change with flushes, so rounds follow the flush interval. */
  private long getRoundIntervalMs() {
    return Math.clamp(
            environment.settings().getMillis(StoreSettings.FLUSH_INTERVAL),
            MIN_ROUND_INTERVAL_MS,
            MAX_ROUND_INTERVAL_MS)
        * Math.ceilDiv(environment.topology().getCentralNodes().size(), NODES_PER_INTERVAL);
  }

  private boolean isEnabled() {
    return environment.settings().get(ServingSettings.ENABLED);
  }
}
