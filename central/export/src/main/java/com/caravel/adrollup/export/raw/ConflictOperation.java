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
import java.util.Iterator;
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
        new ShardTask<>(COST_MICROS, _ -> engine.runTask(() -> findConflicts(request, snapshot))));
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

  private static Result findConflicts(ShardRequest<EventPageScan> request, StoreSnapshot snapshot) {
    EventPageScan page = request.parameters();
    BatchMatcher matcher = new BatchMatcher(request.query(), page.selector());
    TreeMap<EventIdentity, List<Conflict>> conflictsByIdentity =
        new TreeMap<>(EventPageScan.IDENTITY_ORDER);
    for (Iterator<EventBatch> batches = snapshot.streamConflicts().iterator();
        batches.hasNext(); ) {
      EventBatch batch = batches.next();
      for (int row :
          Arrays.stream(matcher.findRows(batch)).filter(index -> index % 2 == 0).toArray()) {
        EventIdentity identity = batch.getEvent(row).getIdentity();
        if (page.isOnPage(identity)) {
          List<Conflict> conflicts =
              conflictsByIdentity.computeIfAbsent(identity, _ -> new ArrayList<>());
          if (conflictsByIdentity.size() <= page.maxCount()
              || !conflictsByIdentity.pollLastEntry().getKey().equals(identity)) {
            conflicts.add(Conflict.fromRow(batch, row));
          }
        }
      }
    }
    return selectLeading(
        conflictsByIdentity.values().stream().flatMap(List::stream), page.maxCount());
  }
}
