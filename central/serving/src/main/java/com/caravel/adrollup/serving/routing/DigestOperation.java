package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.engine.ShardEngine;
import com.caravel.adrollup.engine.schedule.JobControl;
import com.caravel.adrollup.engine.schedule.Priority;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.query.admission.ShardTask;
import com.caravel.adrollup.query.session.ClusterSession;
import com.caravel.adrollup.query.session.Codec;
import com.caravel.adrollup.query.session.DayStripe;
import com.caravel.adrollup.query.session.ShardOperation;
import com.caravel.adrollup.query.session.ShardRequest;
import com.caravel.adrollup.serving.shard.DigestMap;
import com.caravel.adrollup.serving.shard.SealIndex;
import com.caravel.adrollup.serving.shard.TableSpan;
import com.caravel.adrollup.serving.shard.UncoveredRows;
import com.caravel.adrollup.store.RowDigest;
import com.caravel.adrollup.store.StoreSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Returns a snapshot's digest for each of some spans, without a scan, and keeps the snapshot. The
 * keys of its result are the spans' indexes, since several may be of one day.
 */
final class DigestOperation
    extends ShardOperation<DigestOperation.Parameters, Confirmation.Digests> {
  record Parameters(List<TableSpan> spans) {}

  private final ShardEngine engine;
  private final SealIndex index;

  DigestOperation(QueryService queries, SealIndex index) {
    super(
        "span_digests",
        Codec.ofBinary(Parameters.class),
        Codec.ofBinary(Confirmation.Digests.class));
    engine = queries.getEngine();
    this.index = index;
  }

  @Override
  public CompletableFuture<ShardTask<Confirmation.Digests>> planTask(
      ShardRequest<Parameters> request, StoreSnapshot snapshot) {
    return planStripeTask(request, snapshot, DayStripe.ALL, Priority.NORMAL);
  }

  @Override
  public CompletableFuture<ShardTask<Confirmation.Digests>> planStripeTask(
      ShardRequest<Parameters> request,
      StoreSnapshot snapshot,
      DayStripe stripe,
      JobControl planningControl) {
    return new ShardRows(engine, index, request.query(), snapshot, stripe)
        .selectUncoveredRows(
            request.parameters().spans().stream().map(List::of).toList(), planningControl)
        .thenApply(
            uncovered -> {
              Confirmation.Digests digests = indexDigests(uncovered);
              return new ShardTask<>(
                  0, true, (_, _) -> CompletableFuture.completedFuture(digests), () -> {});
            });
  }

  @Override
  public boolean isPreemptible() {
    return true;
  }

  @Override
  public CompletableFuture<Confirmation.Digests> gatherResult(
      ShardRequest<Parameters> request, ClusterSession subtree) {
    return subtree.callAllTargets(this, request).thenApply(Confirmation.Digests::sumDigests);
  }

  @Override
  public boolean needsFurtherCalls(ShardRequest<Parameters> request, Confirmation.Digests result) {
    return true;
  }

  @Override
  public long estimateResultBytes(Confirmation.Digests result) {
    return 0;
  }

  private static Confirmation.Digests indexDigests(List<UncoveredRows> uncovered) {
    SortedMap<Long, RowDigest> digestsByIndex = new TreeMap<>();
    List<Long> unconfirmedIndexes = new ArrayList<>();
    for (int position = 0; position < uncovered.size(); position++) {
      digestsByIndex.put((long) position, uncovered.get(position).digestsByDay().sumDigests());
      if (!uncovered.get(position).unconfirmedDays().isEmpty()) {
        unconfirmedIndexes.add((long) position);
      }
    }
    return new Confirmation.Digests(DigestMap.of(digestsByIndex), unconfirmedIndexes, List.of());
  }
}
