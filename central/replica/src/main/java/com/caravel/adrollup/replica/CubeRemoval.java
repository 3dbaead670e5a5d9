package com.caravel.adrollup.replica;

import java.util.concurrent.CompletableFuture;

/** Removes a day's corrupt cubes, which compaction builds again from the raw rows. */
final class CubeRemoval extends Repair {
  private final long dayStartMs;

  CubeRemoval(ReplicaContext context, long dayStartMs) {
    super(context, context.environment().nodeName(), "bytes");
    this.dayStartMs = dayStartMs;
  }

  @Override
  CompletableFuture<Result> run() {
    return context
        .store()
        .removeCorruptCubes(dayStartMs)
        .thenApply(removed -> removed ? Result.COMPLETED : Result.REJECTED);
  }
}
