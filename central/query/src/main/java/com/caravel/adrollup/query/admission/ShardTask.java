package com.caravel.adrollup.query.admission;

import com.caravel.adrollup.engine.schedule.Cancellation;
import com.caravel.adrollup.engine.schedule.JobControl;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * A planned read of one snapshot.
 *
 * @param costMicros the estimated thread time
 * @param maySkipRows whether the real cost can be far lower. The action must then announce its work
 *     to its {@link JobControl}.
 * @param action starts the read. Its future completes on the event loop, and only after the last
 *     access to the snapshot, even when it is cancelled.
 * @param release frees the plan. It is called when the session ends, whether or not the read ran.
 */
public record ShardTask<R>(
    long costMicros,
    boolean maySkipRows,
    BiFunction<Cancellation, JobControl, CompletableFuture<R>> action,
    Runnable release) {
  public ShardTask(long costMicros, Function<Cancellation, CompletableFuture<R>> action) {
    this(costMicros, false, (cancellation, _) -> action.apply(cancellation), () -> {});
  }
}
