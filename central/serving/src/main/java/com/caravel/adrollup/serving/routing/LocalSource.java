package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.PlanProfile;
import com.caravel.adrollup.engine.result.ScanStats;
import com.caravel.adrollup.model.query.ReportQuery;
import java.util.concurrent.CompletableFuture;

/** A source that is the coordinator's own {@code groups}, which are sums of real events. */
record LocalSource(ReportRoute route, ReportQuery query, PartialResult groups) {
  /**
   * Returns {@code groups} with their profile. No round divides them, so only their signs matter.
   */
  static PartialResult describeGroups(PartialResult groups) {
    return groups
        .withProfile(new PlanProfile(groups.getRowCount(), 0, !groups.hasNegativeSums()))
        .withStats(ScanStats.NONE);
  }

  /** Returns the groups of {@code selection}, however many they are. Call it on the event loop. */
  CompletableFuture<PartialResult> fetchGroups(GroupSelection selection) {
    return route.runTask(groups.getRowCount(), () -> selection.filterGroups(query, groups));
  }
}
