package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.serving.exchange.ChunkStore;
import com.caravel.adrollup.serving.lifecycle.LayoutCatalog;
import com.caravel.adrollup.serving.lifecycle.TablePreparer;
import com.caravel.adrollup.serving.lifecycle.TableStore;
import com.caravel.adrollup.serving.scan.TableEngine;
import com.caravel.adrollup.serving.scan.TableScanner;
import com.caravel.adrollup.serving.shard.SealIndex;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.concurrent.CompletableFuture;

/**
 * Lets a node's reports read tables, and serves its own tables and uncovered rows to the reports of
 * all nodes. Confined to the event loop.
 */
public final class TableRouter {
  private final RoutingContext context;
  private final TableStore store;
  private final TableScanner scanner;
  private final TableServer server;

  /** Registers the node's endpoints and operations. */
  public TableRouter(
      QueryService queries, LayoutCatalog catalog, TableStore store, SealIndex index) {
    NodeEnvironment environment = queries.getEnvironment();
    RoutingState state = new RoutingState(environment.clock());
    ChunkStore chunks = new ChunkStore(environment, queries.getEngine());
    RetainedGroups retainedGroups = new RetainedGroups(queries.getEngine());
    context =
        new RoutingContext(
            queries,
            catalog,
            state,
            new TableDirectory(environment, state),
            new SealStatusCache(environment, catalog),
            chunks,
            new DigestOperation(queries, index),
            new ConfirmOperation(queries, index, retainedGroups),
            new PartOperation(queries, index, chunks, retainedGroups));
    chunks.registerEndpoints();
    this.store = store;
    TableEngine engine =
        new TableEngine(
            queries.getEngine().getResources(),
            environment.loop().getParallelism(WorkerPool.QUERY));
    scanner = engine;
    store.setVerifiedListener(
        new TablePreparer(environment.loop(), store, engine::prepareTables)::addTable);
    server = new TableServer(queries, store, scanner, chunks);
    server.registerEndpoints();
    queries.registerOperation(context.digestOperation());
    queries.registerOperation(context.confirmOperation());
    queries.registerOperation(context.partOperation());
    queries.setServingPlannerFactory(() -> new ServingPlanner(context));
  }

  /** Runs reports on this node's tables for some seconds, and completes with their number. */
  public CompletableFuture<Integer> warmUpScans() {
    return TableWarmup.runQueries(context, store, scanner);
  }

  public RoutingStatus getStatus() {
    return new RoutingStatus(
        server.getScanCount(),
        context.state().getRestartCount(),
        context.state().getSkipCount(),
        context.chunks().getSentChunkCount(),
        context.chunks().getOutputCount());
  }
}
