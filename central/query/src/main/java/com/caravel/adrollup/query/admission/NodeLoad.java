package com.caravel.adrollup.query.admission;

import java.util.Map;

/**
 * The backlog that a replica publishes, from which coordinators admit and route queries.
 *
 * @param shared what a query of a flow without tasks would wait for
 * @param backlogsByFlow what a query of one of the busiest flows would wait for in addition
 * @param complexOverShare whether complex queries have lately held over an eighth of the threads
 * @param toleranceMs the extra backlog that a node accepts while its code is being compiled
 */
public record NodeLoad(
    Backlog shared, Map<Long, Backlog> backlogsByFlow, boolean complexOverShare, long toleranceMs) {
  public static final NodeLoad IDLE = new NodeLoad(Backlog.NONE, Map.of(), false, 0);

  private static final long MIN_BACKLOG_MS = 100;

  /** The time in which the node can finish its small tasks, and its large ones. */
  public record Backlog(long smallMs, long largeMs) {
    static final Backlog NONE = new Backlog(0, 0);
  }

  /** Returns whether small tasks wait so long that background work should yield to them. */
  public boolean hasBacklog() {
    return shared.smallMs() >= MIN_BACKLOG_MS
        || backlogsByFlow.values().stream().anyMatch(flow -> flow.smallMs() >= MIN_BACKLOG_MS);
  }

  public Backlog getFlowBacklog(long flowKey) {
    return backlogsByFlow.getOrDefault(flowKey, Backlog.NONE);
  }
}
