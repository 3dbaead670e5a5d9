package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.PlanProfile;
import com.caravel.adrollup.engine.result.RowScope;
import com.caravel.adrollup.engine.result.ScanStats;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.query.session.ShardRequest;
import com.caravel.adrollup.serving.exchange.Partitioner;
import com.caravel.adrollup.serving.exchange.SourceOutput;
import com.caravel.adrollup.serving.shard.DigestMap;
import com.caravel.adrollup.transport.Futures;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The ordinary groups of the shards. The coordinator has those of the targets whose first result
 * was complete. The other targets are <i>kept</i>: their snapshots stay pinned for further calls.
 * Create it on any thread, and use it on the event loop.
 */
final class ShardParts {
  /** The sums of all targets' digests, deltas and statistics. */
  final Confirmation sum;

  /** The sum of the complete targets' groups, with the keys of the plan's query. */
  final PartialResult localGroups;

  private final ReportRoute route;
  private final TablePlan plan;
  private final GroupSelection firstSelection;
  private final List<Integer> keptTargets = new ArrayList<>();
  private final List<PartialResult> firstResults = new ArrayList<>();
  private @Nullable ShardRequest<PartOperation.Parameters> latestRequest;

  private ShardParts(
      ReportRoute route,
      TablePlan plan,
      ConfirmOperation.Parameters parameters,
      List<Confirmation> confirmations) {
    sum =
        Confirmation.sumConfirmations(
            confirmations.stream()
                .map(part -> part.groups().isTruncated() ? part.removeGroups() : part)
                .toList());
    this.route = route;
    this.plan = plan;
    firstSelection = parameters.selection();
    for (int target = 0; target < confirmations.size(); target++) {
      if (confirmations.get(target).groups().isTruncated()) {
        keptTargets.add(target);
        firstResults.add(confirmations.get(target).groups().withStats(ScanStats.NONE));
      }
    }
    localGroups = LocalSource.describeGroups(sum.groups());
  }

  /**
   * Makes the first call to every target, and applies {@code consumer} to their parts on any
   * thread. The report starts again if a shard cannot leave the plan's spans to the tables.
   */
  static <T> CompletableFuture<T> fetchParts(
      ReportRoute route, TablePlan plan, Function<ShardParts, T> consumer) {
    RoutingContext context = route.context();
    SealStatusCache.Request sealRequest = route.context().seals().createRequest(route.session());
    ShardRequest<ConfirmOperation.Parameters> request =
        createFirstRequest(route, plan, sealRequest == null ? null : sealRequest.days());
    IntFunction<ShardRequest<ConfirmOperation.Parameters>> requests =
        target ->
            plan.hasRevertedTargets()
                ? new ShardRequest<>(
                    request.query(), request.parameters().withSpans(plan.listSpansByLayer(target)))
                : request;
    return Futures.collectAll(
            IntStream.range(0, route.session().getTargetCount())
                .mapToObj(
                    target ->
                        route
                            .session()
                            .callTarget(target, context.confirmOperation(), requests.apply(target)))
                .toList())
        .thenCompose(
            confirmations -> {
              if (sealRequest != null) {
                context
                    .seals()
                    .putEntry(
                        new SealStatusCache.Entry(
                            sealRequest,
                            SealStatus.sumStatuses(
                                confirmations.stream().map(Confirmation::seals).toList()),
                            route.session().getWatermarks()));
              }
              checkConfirmations(route, plan, confirmations);
              return route.runTask(
                  confirmations.stream().mapToLong(Confirmation::countRows).sum(),
                  () ->
                      consumer.apply(
                          new ShardParts(route, plan, request.parameters(), confirmations)));
            });
  }

  /** Returns the parts of shards that leave all events to tables with {@code digestsByDay}. */
  static ShardParts createEmpty(ReportRoute route, TablePlan plan, DigestMap digestsByDay) {
    ConfirmOperation.Parameters parameters = createFirstRequest(route, plan, null).parameters();

    return new ShardParts(
        route,
        plan,
        parameters,
        List.of(
            new Confirmation(
                new Confirmation.Digests(digestsByDay, List.of(), List.of()),
                Collections.nCopies(plan.layers.size(), ShardRows.NO_DELTA),
                parameters.createEmptyGroups(plan.keyedQuery),
                SealStatus.EMPTY)));
  }

  private static ShardRequest<ConfirmOperation.Parameters> createFirstRequest(
      ReportRoute route, TablePlan plan, @Nullable TimeRange sealDays) {
    return plan.createFirstRequest(
        route.context().getLimits(),
        route.context().getMaxDeltaRowCount(),
        route.session().getShardCount(),
        sealDays);
  }

  /** Returns the work of the first calls. */
  ScanStats getFirstStats() {
    return ScanStats.sumStats(sum.deltas()).plus(sum.groups().getStats());
  }

  int getKeptCount() {
    return keptTargets.size();
  }

  /** Returns about how many stored rows the kept targets read in a round. */
  long countKeptRows() {
    return PlanProfile.combineProfiles(firstResults).rowCount();
  }

  /** Returns {@code selection} of the groups of the kept target at {@code index}. */
  @SuppressWarnings("ReferenceEquality") // One request of a round is encoded once.
  CompletableFuture<PartialResult> fetchGroups(int index, GroupSelection selection) {
    PartialResult first = firstResults.get(index);
    if (first.getRowCount() > 0 && repeatsFirstSelection(selection)) {
      return CompletableFuture.completedFuture(
          first.withSums(selection.adaptQuery(plan.query).getRequiredSums(), first::getSums));
    }
    if (latestRequest == null || latestRequest.parameters().selection() != selection) {
      latestRequest = createRequest(plan.query, selection, null);
    }
    return callTarget(index, latestRequest).thenApply(SourceOutput::groups);
  }

  /** Has every kept target store {@code selection} of the groups of {@code query} as chunks. */
  List<CompletableFuture<SourceOutput>> storeGroups(
      ReportQuery query, GroupSelection selection, Partitioner partitioner) {
    ShardRequest<PartOperation.Parameters> request = createRequest(query, selection, partitioner);
    return IntStream.range(0, getKeptCount())
        .mapToObj(index -> callTarget(index, request))
        .toList();
  }

  /** More leading groups than {@code selection} asks for only tighten the search's bounds. */
  private boolean repeatsFirstSelection(GroupSelection selection) {
    if (selection.kind() != GroupSelection.Kind.LEADING
        || firstSelection.kind() != GroupSelection.Kind.LEADING
        || selection.maxRowCount() > firstSelection.maxRowCount()
        || selection.restrictsHashes()
        || !selection.scope().equals(RowScope.ALL)) {
      return false;
    }
    ReportQuery requested = selection.adaptQuery(plan.query);
    return requested.having().isEmpty()
        && requested.getTotalOrder().equals(plan.query.getTotalOrder());
  }

  private ShardRequest<PartOperation.Parameters> createRequest(
      ReportQuery query, GroupSelection selection, @Nullable Partitioner partitioner) {
    return new ShardRequest<>(
        query, new PartOperation.Parameters(plan.listSpansByLayer(), selection, partitioner));
  }

  private CompletableFuture<SourceOutput> callTarget(
      int index, ShardRequest<PartOperation.Parameters> request) {
    int target = keptTargets.get(index);
    return route
        .session()
        .callTarget(
            target,
            route.context().partOperation(),
            plan.hasRevertedTargets()
                ? new ShardRequest<>(
                    request.query(), request.parameters().withSpans(plan.listSpansByLayer(target)))
                : request);
  }

  private static void checkConfirmations(
      ReportRoute route, TablePlan plan, List<Confirmation> parts) {
    Set<Long> unconfirmedDays = new TreeSet<>();
    Set<Long> overflowedDays = new TreeSet<>();
    for (Confirmation part : parts) {
      unconfirmedDays.addAll(part.digests().unconfirmedDays());
      if (part.deltas().stream().anyMatch(PartialResult::isTruncated)) {
        overflowedDays.addAll(part.digests().changedDays());
      }
    }
    if (!unconfirmedDays.isEmpty()) {
      throw route.rejectDays(plan.query, unconfirmedDays);
    }
    if (!overflowedDays.isEmpty()) {
      route.exclusions().days.addAll(overflowedDays);
      throw route.restartReport("a delta has too many groups");
    }
  }
}
