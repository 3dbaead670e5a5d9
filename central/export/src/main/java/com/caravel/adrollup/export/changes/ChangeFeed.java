package com.caravel.adrollup.export.changes;

import com.caravel.adrollup.export.changes.ChangeOperations.AdvertiserRequest;
import com.caravel.adrollup.export.changes.ChangeOperations.Advertisers;
import com.caravel.adrollup.export.changes.ChangeOperations.Cutoffs;
import com.caravel.adrollup.export.changes.ChangeOperations.StoreProgress;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.LogPosition;
import com.caravel.adrollup.model.query.CompletenessRequirement;
import com.caravel.adrollup.model.query.ReportOptions;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.query.coordinator.QueryAttempt;
import com.caravel.adrollup.query.coordinator.QueryKind;
import com.caravel.adrollup.query.result.Completeness;
import com.caravel.adrollup.query.result.SnapshotWatermarks;
import com.caravel.adrollup.query.result.Timestamp;
import com.caravel.adrollup.query.session.ClusterSession;
import com.caravel.adrollup.query.session.ShardRequest;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Lists the (advertiser, hour) pairs whose figures may have changed since a cursor. It keeps no
 * state, and clocks affect only how many pairs it repeats; see journal/change-feed.md. Thread-safe.
 */
public final class ChangeFeed {
  public static final int MAX_PAGE_PAIRS = 100_000;

  /** The usual upper bound of the time from a batch's time of saving to its acknowledgement. */
  private static final long CUTOFF_MARGIN_MS = 2_000;

  /** The usual upper bound of the age of a reachable site's watermark. */
  private static final long WATERMARK_DELAY_MS = 3_000;

  /** The result of the {@link ProcessProbe}, and the batches of each shard's snapshot. */
  private record Sources(int processChecksum, LogPosition position) {}

  private record Comparison(
      ChangeListing listing,
      ChangeListing.Pairs pairs,
      StoreProgress progress,
      Sources sources,
      Completeness completeness,
      long pinnedAtMs) {}

  private final NodeEnvironment environment;
  private final QueryService queries;
  private final ChangeOperations operations;
  private final ProcessProbe processProbe;
  private final DivergenceProbe divergenceProbe;

  public ChangeFeed(NodeEnvironment environment, QueryService queries, ReadExchange reads) {
    this.environment = environment;
    this.queries = queries;
    operations = new ChangeOperations(environment, queries);
    processProbe = new ProcessProbe(environment, reads);
    divergenceProbe = new DivergenceProbe(environment, queries);
  }

  /** Returns one page. Throws {@code invalid_query} or {@code cursor_expired} for a bad cursor. */
  public CompletableFuture<ChangePage> listChanges(ChangeRequest request) {
    Topology topology = environment.topology();
    long nowMs = environment.clock().getWallTimeMs();
    ChangeCursor cursor =
        request.cursor() == null
            ? null
            : ChangeCursor.decode(request.cursor(), topology, nowMs)
                .addListedDays(request.readData());
    ReportQuery query = createQuery(request, nowMs, request.requirement());
    CompletableFuture<Comparison> comparison =
        queries.runQuery(
            query,
            QueryKind.MULTIPLE_CALLS,
            attempt ->
                fetchDivergentCells(cursor)
                    .thenCompose(
                        divergentCells ->
                            readProgress(query, attempt, /* listsAdvertisers= */ true)
                                .thenCompose(
                                    progress ->
                                        compareSnapshots(
                                            request,
                                            cursor == null
                                                ? null
                                                : cursor.checkCoverage(
                                                    topology, progress.coverage()),
                                            query,
                                            attempt,
                                            progress,
                                            divergentCells))));

    CompletableFuture<ChangePage> page =
        comparison.thenCompose(
            result ->
                confirmComparison(request, result)
                    .thenApply(confirmation -> createPage(result, confirmation, topology, nowMs)));
    var _ = page.whenComplete((_, _) -> comparison.cancel(false));
    return page;
  }

  /** Precedes the first call, so the snapshots have all rows on which the replicas agree. */
  private CompletableFuture<BitSet> fetchDivergentCells(@Nullable ChangeCursor cursor) {
    FetchedHours fetchedHours = cursor == null ? null : cursor.previous().fetchedHours();
    return cursor == null || fetchedHours == null || fetchedHours.cells().isEmpty()
        ? CompletableFuture.completedFuture(new BitSet())
        : divergenceProbe.fetchDivergentCells(cursor.previous().sketch().getCutoffMs());
  }

  private CompletableFuture<StoreProgress> readProgress(
      ReportQuery query, QueryAttempt attempt, boolean listsAdvertisers) {
    return operations.progress.gatherResult(
        new ShardRequest<>(query, listsAdvertisers), attempt.getSession());
  }

  private CompletableFuture<Comparison> compareSnapshots(
      ChangeRequest request,
      @Nullable ChangeCursor cursor,
      ReportQuery query,
      QueryAttempt attempt,
      StoreProgress progress,
      BitSet divergentCells) {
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
    CompletableFuture<Sources> sources = readSources(query, attempt);
    return sources
        .thenCompose(
            _ -> operations.savedTimes.gatherResult(new ShardRequest<>(query, cutoffs), session))
        .thenCompose(
            scan ->
                runOnWorker(
                    () ->
                        new ChangeListing(
                            request,
                            cursor,
                            progress,
                            cutoffs,
                            scan.hoursByStart(),
                            sources.resultNow().processChecksum(),
                            divergentCells,
                            pinnedAtMs)))
        .thenCompose(
            listing ->
                readAdvertisers(listing, query, session)
                    .thenCompose(advertisers -> runOnWorker(() -> listing.listPairs(advertisers)))
                    .thenApply(
                        pairs ->
                            new Comparison(
                                listing,
                                pairs,
                                progress,
                                sources.resultNow(),
                                completeness,
                                pinnedAtMs)));
  }

  /** A call follows the probe, so the attempt fails if a snapshot's process ended before it. */
  private CompletableFuture<Sources> readSources(ReportQuery query, QueryAttempt attempt) {
    return processProbe
        .fetchChecksum()
        .thenCompose(
            checksum ->
                readPosition(query, attempt)
                    .thenApply(position -> new Sources(checksum, position)));
  }

  private CompletableFuture<LogPosition> readPosition(ReportQuery query, QueryAttempt attempt) {
    return operations.position.gatherResult(new ShardRequest<>(query, true), attempt.getSession());
  }

  private CompletableFuture<Advertisers> readAdvertisers(
      ChangeListing listing, ReportQuery query, ClusterSession session) {
    return !listing.listAlteredHours().isEmpty()
        ? operations.advertisers.gatherResult(
            new ShardRequest<>(
                query, new AdvertiserRequest(listing.listAlteredHours(), MAX_PAGE_PAIRS)),
            session)
        : CompletableFuture.completedFuture(Advertisers.NONE);
  }

  /**
   * A replica that is copying a peer's rows holds some that its coverage does not name yet, so a
   * query at that position could miss them on another replica. Snapshots whose watermarks have
   * passed the comparison do name them.
   */
  private CompletableFuture<Confirmation> confirmComparison(
      ChangeRequest request, Comparison comparison) {
    if (!comparison.listing().needsConfirmation()) {
      return CompletableFuture.completedFuture(Confirmation.of(Coverage.EMPTY));
    }
    return confirmAllGroups(request, comparison)
        .thenCompose(
            confirmation ->
                confirmation.isConfirmed() || request.cursor() != null
                    ? CompletableFuture.completedFuture(confirmation)
                    : confirmReachableGroups(request, comparison));
  }

  private CompletableFuture<Confirmation> confirmAllGroups(
      ChangeRequest request, Comparison comparison) {
    if (comparison.completeness().status() == Completeness.Status.PARTIAL) {
      return CompletableFuture.completedFuture(Confirmation.FAILED);
    }
    ReportQuery query =
        createQuery(
            request,
            comparison.pinnedAtMs(),
            new CompletenessRequirement(false, false, comparison.pinnedAtMs()));
    return queries
        .runQuery(query, QueryKind.SINGLE_CALL, attempt -> readPosition(query, attempt))
        .handle(
            (position, failure) ->
                failure == null ? Confirmation.of(position.common()) : Confirmation.FAILED);
  }

  /** Without this, a first cursor would list everything on each call while a site is cut off. */
  private CompletableFuture<Confirmation> confirmReachableGroups(
      ChangeRequest request, Comparison comparison) {
    long pinnedAtMs = comparison.pinnedAtMs();
    ReportQuery query = createQuery(request, pinnedAtMs, CompletenessRequirement.NONE);
    CompletableFuture<Boolean> delay = new CompletableFuture<>();
    EventLoop loop = environment.loop();
    loop.execute(() -> loop.schedule(WATERMARK_DELAY_MS, () -> delay.complete(true)));
    return delay.thenCompose(
        _ ->
            queries.runQuery(
                query,
                QueryKind.SINGLE_CALL,
                attempt ->
                    readPosition(query, attempt)
                        .thenApply(
                            position ->
                                createConfirmation(position, attempt.getSession(), pinnedAtMs))));
  }

  private Confirmation createConfirmation(
      LogPosition position, ClusterSession session, long pinnedAtMs) {
    Predicate<SiteGroup> isUnconfirmed =
        group ->
            session.getWatermarks().stream()
                .anyMatch(watermarks -> watermarks.getWatermarkMs(group) < pinnedAtMs);
    Coverage coverage = position.getRequiredCoverage(HashRange.FULL);
    // The checksum of the unconfirmed groups includes the batches of single shards.
    Coverage unconfirmedBatches =
        environment.topology().groups().stream()
            .filter(isUnconfirmed)
            .map(group -> coverage.filterByGroup(group.name()))
            .reduce(Coverage.EMPTY, Coverage::union);
    List<LogPosition.Addition> additions =
        position.additions().stream()
            .map(
                addition ->
                    new LogPosition.Addition(
                        addition.range(), addition.coverage().intersection(unconfirmedBatches)))
            .toList();
    return new Confirmation(
        true,
        new LogPosition(position.common(), additions),
        UnconfirmedGroups.of(environment.topology(), isUnconfirmed, coverage));
  }

  private static ChangePage createPage(
      Comparison comparison, Confirmation confirmation, Topology topology, long nowMs) {
    ChangeListing.Pairs pairs = comparison.pairs();
    return new ChangePage(
        pairs.advertisersByHour(),
        comparison.listing().listPurgedAdvertisers(),
        comparison.progress().retention().rawFloorMs(),
        comparison.progress().retention().rollupFloorMs(),
        comparison.listing().createNextCursor(pairs, confirmation, nowMs).encode(topology),
        pairs.hasMore(),
        computePosition(comparison, confirmation),
        comparison.completeness(),
        comparison.progress().knownAdvertisers(),
        comparison.listing().dependsOnReadData(),
        comparison.listing().createListedData(pairs));
  }

  /**
   * Names batches of single shards only if the next cursor describes their rows and another shard
   * still lacks them after the confirmation. The next listing repeats all other pairs anyway.
   */
  private static LogPosition computePosition(Comparison comparison, Confirmation confirmation) {
    LogPosition position = comparison.sources().position();
    return comparison.listing().needsConfirmation() && confirmation.isConfirmed()
        ? position.union(confirmation.position())
        : LogPosition.of(position.common());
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
