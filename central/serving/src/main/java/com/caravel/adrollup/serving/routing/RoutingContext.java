package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.engine.gather.ReportGatherer;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.query.settings.QuerySettings;
import com.caravel.adrollup.serving.exchange.ChunkStore;
import com.caravel.adrollup.serving.lifecycle.LayoutCatalog;
import com.caravel.adrollup.transport.NodeEnvironment;

/** The components of a node that its reports use to read tables. */
record RoutingContext(
    QueryService queries,
    LayoutCatalog catalog,
    RoutingState state,
    TableDirectory directory,
    SealStatusCache seals,
    ChunkStore chunks,
    DigestOperation digestOperation,
    ConfirmOperation confirmOperation,
    PartOperation partOperation) {
  private static final int MAX_DELTA_ROW_COUNT = 250_000;
  private static final int RESULT_ROWS_PER_DELTA_ROW = 4;

  /** Returns the most groups in the deltas of all shards for one layer, which is positive. */
  int getMaxDeltaRowCount() {
    return Math.clamp(
        environment().settings().get(QuerySettings.MAX_RESULT_ROWS) / RESULT_ROWS_PER_DELTA_ROW,
        1,
        MAX_DELTA_ROW_COUNT);
  }

  ReportGatherer getLimits() {
    return queries.getEngine().getGatherer();
  }

  /** Returns whether a node is probably down. */
  boolean isSuspect(String nodeName) {
    return state.wasUnresponsive(nodeName) || !catalog.isReachable(nodeName);
  }

  NodeEnvironment environment() {
    return queries.getEnvironment();
  }
}
