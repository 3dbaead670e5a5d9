package com.caravel.adrollup.query.session;

import com.caravel.adrollup.query.result.SnapshotWatermarks;
import com.caravel.adrollup.query.session.ShardProtocol.Activity;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;

/** Several shards, for which this node is an inner node of a merge tree. */
record SubtreeSource(ClusterSession subtree) implements SessionSource {
  @Override
  public <P, R> CompletableFuture<R> runOperation(
      ShardOperation<P, R> operation, ShardRequest<P> request) {
    return operation
        .gatherResult(request, subtree)
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    Objects.requireNonNullElse(subtree.getCloseCause(), failure)));
  }

  @Override
  public List<SnapshotWatermarks> getWatermarks() {
    return subtree.getWatermarks();
  }

  @Override
  public Activity getActivity() {
    return subtree.hasPendingCalls() ? Activity.WAITING : Activity.NONE;
  }

  @Override
  public void close() {
    // The caller may still wait, if its lease expired. This failure lets it start again.
    subtree.closeTargets(new CancellationException());
  }
}
