package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.serving.exchange.ChunkStore;
import com.caravel.adrollup.serving.lifecycle.LayoutCatalog;
import com.caravel.adrollup.serving.lifecycle.TableStore;
import com.caravel.adrollup.serving.shard.SealIndex;
import com.caravel.adrollup.transport.NodeEnvironment;

/**
 * Lets a node's reports read tables, and serves its own tables and uncovered rows to the reports of
 * all nodes. Confined to the event loop.
 */
public final class TableRouter {
  private final RoutingContext context;

  /** Registers the node's endpoints and operations. */
  public TableRouter(
      QueryService queries, LayoutCatalog catalog, TableStore store, SealIndex index) {
    NodeEnvironment environment = queries.getEnvironment();
    RoutingState state = new RoutingState(environment.clock());
    ChunkStore chunks = new ChunkStore(environment, queries.getEngine());
    context =
        new RoutingContext(
            queries,
            catalog,
            state,
            new TableDirectory(environment, state),
            chunks,
            new ConfirmOperation(queries, index),
            new PartOperation(queries, index, chunks));
    chunks.registerEndpoints();
    new TableServer(queries, store, chunks).registerEndpoints();
    queries.registerOperation(context.confirmOperation());
    queries.registerOperation(context.partOperation());
    queries.setServingPlannerFactory(() -> new ServingPlanner(context));
  }

  public RoutingStatus getStatus() {
    return new RoutingStatus(
        context.state().getReportCount(),
        context.state().getRestartCount(),
        context.chunks().getSentChunkCount(),
        context.chunks().getOutputCount());
  }
}
