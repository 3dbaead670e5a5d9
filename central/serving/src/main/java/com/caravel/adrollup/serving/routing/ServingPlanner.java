package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.query.report.GroupSources;
import com.caravel.adrollup.query.report.SourcePlanner;
import com.caravel.adrollup.query.session.ClusterSession;
import com.caravel.adrollup.query.session.ShardRequest;
import com.caravel.adrollup.serving.placement.ServingSettings;
import com.caravel.adrollup.serving.scan.TableEngine;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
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
    return (mayReadTables(query)
            ? new TableLocator(context, query, exclusions).findLayers()
            : CompletableFuture.completedFuture(List.<TableLayer>of()))
        .thenCompose(
            layers ->
                layers.isEmpty()
                    ? CompletableFuture.completedFuture(
                        context.queries().getGroupOperation().createShardSources(query, session))
                    : confirmPlan(
                        new TablePlan(query, layers),
                        new ReportRoute(context, session, exclusions)));
  }

  private boolean mayReadTables(ReportQuery query) {
    TimeRange range = TablePlan.getWholeCells(query);
    return ServingSettings.areTablesEnabled(context.environment().topology())
        && !exclusions.allTables
        && exclusions.restartCount < MAX_TABLE_ATTEMPTS
        && query.advertiser() != null
        && !query.usesDeclaredFields()
        && range.fromMs() < range.toMs()
        && TableEngine.supportsQuery(query);
  }

  /** No holder is called before every shard's snapshot has said what it leaves to the tables. */
  private CompletableFuture<GroupSources> confirmPlan(TablePlan plan, ReportRoute route) {
    ShardRequest<ConfirmOperation.Parameters> request =
        plan.createFirstRequest(
            context.getLimits(), context.getMaxDeltaRowCount(), route.session().getShardCount());
    return route
        .session()
        .callAllTargets(context.confirmOperation(), request)
        .thenCompose(
            confirmations -> {
              checkConfirmations(plan, route, confirmations);
              return route.runTask(
                  confirmations.stream().mapToLong(Confirmation::countRows).sum(),
                  () -> new ServingSources(route, plan, request.parameters(), confirmations));
            });
  }

  private void checkConfirmations(TablePlan plan, ReportRoute route, List<Confirmation> parts) {
    Set<Long> unconfirmedDays = new TreeSet<>();
    Set<Long> overflowedDays = new TreeSet<>();
    for (Confirmation part : parts) {
      unconfirmedDays.addAll(part.digests().unconfirmedDays());
      if (part.deltas().stream().anyMatch(PartialResult::isTruncated)) {
        overflowedDays.addAll(part.digests().changedDays());
      }
    }
    if (!unconfirmedDays.isEmpty()) {
      throw route.rejectDays(
          Objects.requireNonNull(plan.query.advertiser()),
          plan.listSpansByLayer().stream().flatMap(List::stream).toList(),
          unconfirmedDays);
    }
    if (!overflowedDays.isEmpty()) {
      exclusions.days.addAll(overflowedDays);
      throw route.restartReport("a delta has too many groups");
    }
  }
}
