package com.caravel.adrollup.export.changes;

import com.caravel.adrollup.export.changes.ChangeOperations.AdvertiserRequest;
import com.caravel.adrollup.export.changes.ChangeOperations.Advertisers;
import com.caravel.adrollup.export.changes.ChangeOperations.Cutoffs;
import com.caravel.adrollup.export.changes.ChangeOperations.StoreProgress;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.query.CompletenessRequirement;
import com.caravel.adrollup.model.query.ReportOptions;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.query.coordinator.QueryAttempt;
import com.caravel.adrollup.query.coordinator.QueryKind;
import com.caravel.adrollup.query.result.Completeness;
import com.caravel.adrollup.query.result.SnapshotWatermarks;
import com.caravel.adrollup.query.result.Timestamp;
import com.caravel.adrollup.query.session.ClusterSession;
import com.caravel.adrollup.query.session.ShardRequest;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Lists the (advertiser, hour) pairs whose figures may have changed since a cursor. It keeps no
 * state, and clocks affect only how many pairs it repeats; see journal/change-feed.md. Thread-safe.
 */
public final class ChangeFeed {
  public static final int MAX_PAGE_PAIRS = 100_000;

  /** The usual upper bound of the time from a batch's time of saving to its acknowledgement. */
  private static final long CUTOFF_MARGIN_MS = 2_000;

  private record Comparison(
      ChangeListing listing,
      ChangeListing.Pairs pairs,
      StoreProgress progress,
      Completeness completeness,
      long pinnedAtMs) {}

  private final NodeEnvironment environment;
  private final QueryService queries;
  private final ChangeOperations operations;

  public ChangeFeed(NodeEnvironment environment, QueryService queries) {
    this.environment = environment;
    this.queries = queries;
    operations = new ChangeOperations(environment, queries);
  }

  /** Returns one page. Throws {@code invalid_query} or {@code cursor_expired} for a bad cursor. */
  public CompletableFuture<ChangePage> listChanges(ChangeRequest request) {
    Topology topology = environment.topology();
    long nowMs = environment.clock().getWallTimeMs();
    ChangeCursor cursor =
        request.cursor() == null ? null : ChangeCursor.decode(request.cursor(), topology, nowMs);
    ReportQuery query = createQuery(request, nowMs, request.requirement());
    CompletableFuture<Comparison> comparison =
        queries.runQuery(
            query,
            QueryKind.MULTIPLE_CALLS,
            attempt ->
                readProgress(query, attempt)
                    .thenCompose(
                        progress -> compareSnapshots(request, cursor, query, attempt, progress)));
    CompletableFuture<ChangePage> page =
        comparison.thenCompose(
            result ->
                (cursor == null || result.listing().hasUntimedChanges()
                        ? fetchLaterCoverage(request, result)
                        : CompletableFuture.completedFuture(Optional.of(Coverage.EMPTY)))
                    .thenApply(
                        laterCoverage -> createPage(result, laterCoverage, topology, nowMs)));
    var _ = page.whenComplete((_, _) -> comparison.cancel(false));
    return page;
  }

  private CompletableFuture<StoreProgress> readProgress(ReportQuery query, QueryAttempt attempt) {
    return operations.progress.gatherResult(new ShardRequest<>(query, true), attempt.getSession());
  }

  private CompletableFuture<Comparison> compareSnapshots(
      ChangeRequest request,
      @Nullable ChangeCursor cursor,
      ReportQuery query,
      QueryAttempt attempt,
      StoreProgress progress) {
    ClusterSession session = attempt.getSession();
    Completeness completeness = attempt.checkCompleteness();
    long pinnedAtMs =
        session.getWatermarks().stream()
            .mapToLong(SnapshotWatermarks::pinnedAtMs)
            .reduce(environment.clock().getWallTimeMs(), Math::max);
    long nextCutoffMs =
        completeness.sites().stream()
                .map(Completeness.Site::watermark)
                .filter(Objects::nonNull)
                .mapToLong(Timestamp::epochMs)
                .min()
                .orElse(pinnedAtMs)
            - CUTOFF_MARGIN_MS;
    Cutoffs cutoffs =
        new Cutoffs(
            cursor == null ? nextCutoffMs : cursor.previous().sketch().getCutoffMs(),
            cursor == null || cursor.next() == null
                ? nextCutoffMs
                : cursor.next().sketch().getCutoffMs());
    return operations
        .savedTimes
        .gatherResult(new ShardRequest<>(query, cutoffs), session)
        .thenCompose(
            scan ->
                runOnWorker(
                    () ->
                        new ChangeListing(
                            request, cursor, progress, cutoffs, scan.hoursByStart(), pinnedAtMs)))
        .thenCompose(
            listing ->
                readAdvertisers(listing, query, session)
                    .thenCompose(advertisers -> runOnWorker(() -> listing.listPairs(advertisers)))
                    .thenApply(
                        pairs ->
                            new Comparison(listing, pairs, progress, completeness, pinnedAtMs)));
  }

  private CompletableFuture<Advertisers> readAdvertisers(
      ChangeListing listing, ReportQuery query, ClusterSession session) {
    return listing.hasUntimedChanges()
        ? operations.advertisers.gatherResult(
            new ShardRequest<>(
                query, new AdvertiserRequest(listing.listAlteredHours(), MAX_PAGE_PAIRS)),
            session)
        : CompletableFuture.completedFuture(Advertisers.NONE);
  }

  /**
   * A replica that is copying a peer's rows holds some that its coverage does not name yet, so a
   * query at that position could miss them on another replica. Snapshots whose watermarks have
   * passed the comparison do name them. The result is empty if there are no such snapshots soon.
   */
  private CompletableFuture<Optional<Coverage>> fetchLaterCoverage(
      ChangeRequest request, Comparison comparison) {
    if (comparison.completeness().status() == Completeness.Status.PARTIAL) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    ReportQuery query =
        createQuery(
            request,
            comparison.pinnedAtMs(),
            new CompletenessRequirement(false, false, comparison.pinnedAtMs()));
    return queries
        .runQuery(query, QueryKind.SINGLE_CALL, attempt -> readProgress(query, attempt))
        .handle(
            (progress, failure) ->
                failure == null ? Optional.of(progress.coverage()) : Optional.empty());
  }

  private static ChangePage createPage(
      Comparison comparison, Optional<Coverage> laterCoverage, Topology topology, long nowMs) {
    ChangeListing.Pairs pairs = comparison.pairs();
    return new ChangePage(
        pairs.advertisersByHour(),
        comparison.listing().listPurgedAdvertisers(),
        comparison.progress().retention().rawFloorMs(),
        comparison.progress().retention().rollupFloorMs(),
        comparison
            .listing()
            .createNextCursor(pairs, laterCoverage.isPresent(), nowMs)
            .encode(topology),
        pairs.hasMore(),
        comparison.progress().coverage().union(laterCoverage.orElse(Coverage.EMPTY)),
        comparison.completeness());
  }

  private <T> CompletableFuture<T> runOnWorker(Callable<T> task) {
    return environment.loop().offload(WorkerPool.QUERY, task);
  }

  /** The operations ignore the query's range, which only determines the completeness status. */
  private static ReportQuery createQuery(
      ChangeRequest request, long nowMs, CompletenessRequirement requirement) {
    return ReportQuery.builder(nowMs, nowMs + ChangeListing.HOUR_MS)
        .advertiser(request.callerAdvertiser())
        .options(new ReportOptions(requirement, false, null, false))
        .build();
  }
}
