package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.model.query.CompletenessRequirement;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.query.report.GroupSources;
import com.caravel.adrollup.query.report.SourcePlanner;
import com.caravel.adrollup.query.session.ClusterSession;
import com.caravel.adrollup.serving.placement.ServingSettings;
import com.caravel.adrollup.serving.scan.TableEngine;
import com.caravel.adrollup.serving.shard.DigestMap;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Gives one report's days to tables where they have them, and the rest to the shards. On any doubt
 * the report starts again without the days or the holder concerned, and at last without tables.
 */
final class ServingPlanner implements SourcePlanner {
  /** The number of attempts that may read tables. */
  private static final int MAX_TABLE_ATTEMPTS = 3;

  private final RoutingContext context;
  private final Exclusions exclusions = new Exclusions();

  /** Only this session may skip the shards. */
  private @Nullable ClusterSession firstSession;

  /** What all queries of the first session use in place of the shards' snapshots. */
  private SealStatusCache.@Nullable Entry adoptedSeals;

  ServingPlanner(RoutingContext context) {
    this.context = context;
  }

  @Override
  public CompletableFuture<GroupSources> planSources(ReportQuery query, ClusterSession session) {
    ReportRoute route = new ReportRoute(context, session, exclusions);
    firstSession = Objects.requireNonNullElse(firstSession, session);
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
    SealStatusCache.Entry seals = findSeals(query, route.session());
    return (seals == null && context.state().hasRecentMismatch()
            ? new TableNegotiation(route, query, locator.listSearches()).findLayers()
            : locator.findLayers())
        .thenCompose(
            layers -> {
              if (layers.isEmpty()) {
                return CompletableFuture.completedFuture(Optional.empty());
              }
              TablePlan plan = new TablePlan(query, layers);
              Function<ShardParts, Optional<GroupSources>> factory =
                  shards -> Optional.of(new ServingSources(route, plan, shards));
              Optional<DigestMap> digests =
                  seals == null ? Optional.empty() : skipShards(route, plan, seals);
              return digests.isPresent()
                  ? CompletableFuture.completedFuture(
                      factory.apply(ShardParts.createEmpty(route, plan, digests.get())))
                  : ShardParts.fetchParts(route, plan, factory);
            });
  }

  /** A comparison's other range, or a condition on completeness, mostly needs the shards. */
  private SealStatusCache.@Nullable Entry findSeals(ReportQuery query, ClusterSession session) {
    if (!session.equals(firstSession)
        || query.shift() != null
        || query.options().comparisonRange() != null
        || !query.options().requirement().equals(CompletenessRequirement.NONE)) {
      return null;
    }
    return adoptedSeals != null ? adoptedSeals : context.seals().findConfirmingEntry(query);
  }

  /**
   * Returns the digests of the plan's tables, if its session may stand for those of {@code seals}.
   */
  private Optional<DigestMap> skipShards(
      ReportRoute route, TablePlan plan, SealStatusCache.Entry seals) {
    SealStatusCache.Entry entry = Objects.requireNonNullElse(adoptedSeals, seals);
    Optional<DigestMap> digests =
        context
            .seals()
            .findDigests(entry, plan)
            .filter(_ -> route.session().tryAdoptWatermarks(entry.watermarks()));
    if (digests.isPresent() && adoptedSeals == null) {
      adoptedSeals = entry;
      context.state().countSkip();
    }
    return digests;
  }
}
