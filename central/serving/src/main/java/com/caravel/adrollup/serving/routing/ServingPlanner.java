package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.query.report.GroupSources;
import com.caravel.adrollup.query.report.SourcePlanner;
import com.caravel.adrollup.query.session.ClusterSession;
import com.caravel.adrollup.serving.placement.ServingSettings;
import com.caravel.adrollup.serving.scan.TableEngine;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Gives one report's days to tables where they have them, and the rest to the shards. On any doubt
 * the report starts again without the days or the holder concerned, and at last without tables.
 */
final class ServingPlanner implements SourcePlanner {
  /** The number of attempts that may read tables. */
  private static final int MAX_TABLE_ATTEMPTS = 3;

  private final RoutingContext context;
  private final Exclusions exclusions = new Exclusions();

  ServingPlanner(RoutingContext context) {
    this.context = context;
  }

  @Override
  public CompletableFuture<GroupSources> planSources(ReportQuery query, ClusterSession session) {
    ReportRoute route = new ReportRoute(context, session, exclusions);
    if (exclusions.allTables || exclusions.restartCount >= MAX_TABLE_ATTEMPTS) {
      return CompletableFuture.completedFuture(
          context.queries().getGroupOperation().createShardSources(query, session));
    }
    CompletableFuture<Optional<GroupSources>> sources =
        CompletableFuture.completedFuture(Optional.empty());
    if (mayReadTables(query)) {
      sources =
          query.advertiser() == null
              ? MultiAdvertiserPlan.planSources(route, query)
              : planAdvertiser(query, route);
    }
    return sources.thenApply(found -> found.orElseGet(() -> new ShardSources(route, query)));
  }

  private boolean mayReadTables(ReportQuery query) {
    TimeRange range = TablePlan.getWholeCells(query);
    return context.environment().settings().get(ServingSettings.ENABLED)
        && (query.advertiser() != null || MultiAdvertiserPlan.supportsQuery(query))
        && range.fromMs() < range.toMs()
        && TableEngine.supportsQuery(query);
  }

  /** No holder is called before every shard's snapshot has said what it leaves to the tables. */
  private CompletableFuture<Optional<GroupSources>> planAdvertiser(
      ReportQuery query, ReportRoute route) {
    TableLocator locator = new TableLocator(context, query, exclusions);
    return (context.state().hasRecentMismatch()
            ? new TableNegotiation(route, query, locator.listSearches()).findLayers()
            : locator.findLayers())
        .thenCompose(
            layers -> {
              if (layers.isEmpty()) {
                return CompletableFuture.completedFuture(Optional.empty());
              }
              TablePlan plan = new TablePlan(query, layers);
              return ShardParts.fetchParts(
                  route, plan, shards -> Optional.of(new ServingSources(route, plan, shards)));
            });
  }
}
