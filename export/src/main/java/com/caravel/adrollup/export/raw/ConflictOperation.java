package com.caravel.adrollup.export.raw;

import com.caravel.adrollup.engine.ShardEngine;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.event.EventIdentity;
import com.caravel.adrollup.query.session.ClusterSession;
import com.caravel.adrollup.query.session.Codec;
import com.caravel.adrollup.query.session.ShardOperation;
import com.caravel.adrollup.query.session.ShardRequest;
import com.caravel.adrollup.query.session.ShardTask;
import com.caravel.adrollup.store.Conflict;
import com.caravel.adrollup.store.StoreSnapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Lists the recorded conflicts of the first {@code maxCount} identities of an {@link
 * EventPageScan}.
 */
final class ConflictOperation extends ShardOperation<EventPageScan, ConflictOperation.Result> {
  private static final long COST_MICROS = 10_000;

  /** Ordered by identity; an identity may have several conflicts. */
  record Result(List<Conflict> conflicts) {}

  private final ShardEngine engine;

  ConflictOperation(ShardEngine engine) {
    super("conflicts", EventPageScan.class, Codec.ofJson(Result.class));
    this.engine = engine;
  }

  @Override
  public CompletableFuture<ShardTask<Result>> planTask(
      ShardRequest<EventPageScan> request, StoreSnapshot snapshot) {
    return CompletableFuture.completedFuture(
        new ShardTask<>(
            COST_MICROS,
            _ -> engine.runTask(() -> findConflicts(request, snapshot.getConflicts()))));
  }

  @Override
  public CompletableFuture<Result> gatherResult(
      ShardRequest<EventPageScan> request, ClusterSession session) {
    return session
        .callAllTargets(this, request)
        .thenCompose(
            results ->
                engine.runTask(
                    () ->
                        selectLeading(
                            results.stream().flatMap(result -> result.conflicts().stream()),
                            request.parameters().maxCount())));
  }

  static Result selectLeading(Stream<Conflict> conflicts, int identityCount) {
    Map<EventIdentity, List<Conflict>> conflictsByIdentity =
        new TreeMap<>(EventPageScan.IDENTITY_ORDER);
    conflicts
        .distinct()
        .forEach(
            conflict ->
                conflictsByIdentity
                    .computeIfAbsent(conflict.winner().getIdentity(), _ -> new ArrayList<>())
                    .add(conflict));
    return new Result(
        conflictsByIdentity.values().stream().limit(identityCount).flatMap(List::stream).toList());
  }

  private static Result findConflicts(
      ShardRequest<EventPageScan> request, List<Conflict> conflicts) {
    EventPageScan page = request.parameters();
    EventBatch winners = EventBatch.of(conflicts.stream().map(Conflict::winner).toList());
    int[] rows = new BatchMatcher(request.query(), page.selector()).findRows(winners);
    return selectLeading(
        Arrays.stream(rows)
            .mapToObj(conflicts::get)
            .filter(conflict -> page.isOnPage(conflict.winner().getIdentity())),
        page.maxCount());
  }
}
