package com.caravel.adrollup.query.session;

import com.caravel.adrollup.engine.schedule.JobControl;
import com.caravel.adrollup.query.admission.SessionAdmission;
import com.caravel.adrollup.query.admission.ShardTask;
import com.caravel.adrollup.store.StoreSnapshot;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A read that runs on every shard. Methods are called on the event loop. Parameters of type {@code
 * P} and results of type {@code R} must not be modified, because the local replica shares them
 * unencoded.
 */
public abstract class ShardOperation<P, R> {
  private final String name;
  private final Codec<ShardRequest<P>> requestCodec;
  private final Codec<R> resultCodec;

  /**
   * Creates an operation that {@code name} identifies between nodes. A new format needs a new name.
   */
  protected ShardOperation(String name, Class<P> parameterType, Codec<R> resultCodec) {
    this(name, Codec.ofJson(parameterType), resultCodec);
  }

  protected ShardOperation(String name, Codec<P> parameterCodec, Codec<R> resultCodec) {
    this.name = name;
    this.requestCodec = ShardRequest.createCodec(parameterCodec);
    this.resultCodec = resultCodec;
  }

  /** Plans {@code request} on one shard. Scanning waits until the task has been admitted. */
  public abstract CompletableFuture<ShardTask<R>> planTask(
      ShardRequest<P> request, StoreSnapshot snapshot);

  /**
   * Works like {@link #planTask} on the days of {@code stripe}, under {@code control}. Operations
   * of striped sessions override it.
   */
  public CompletableFuture<ShardTask<R>> planStripeTask(
      ShardRequest<P> request, StoreSnapshot snapshot, DayStripe stripe, JobControl control) {
    if (!stripe.equals(DayStripe.ALL)) {
      throw new IllegalStateException("operation=%s cannot read %s".formatted(name, stripe));
    }
    return planTask(request, snapshot);
  }

  /**
   * Answers {@code request} as a single shard would that held the events of all of {@code session}.
   */
  public abstract CompletableFuture<R> gatherResult(
      ShardRequest<P> request, ClusterSession session);

  /**
   * Returns whether planning and the task run as engine jobs under their {@link JobControl}. The
   * engine then orders them; other operations wait for a slot.
   */
  public boolean isPreemptible() {
    return false;
  }

  /** Returns whether further calls on the same snapshot may follow the first {@code result}. */
  public boolean needsFurtherCalls(ShardRequest<P> request, R result) {
    return false;
  }

  /**
   * Estimates the size of {@code result} in constant time. A small result is encoded on the event
   * loop, and a large one counts against the coordinator's memory. The default is neither.
   */
  public long estimateResultBytes(R result) {
    return ShardProtocol.MAX_INLINE_BYTES + 1;
  }

  /** Returns the result if it needs no read of the snapshot, and otherwise null. */
  @Nullable R answerWithoutTask(SessionAdmission admission) {
    return null;
  }

  final String getName() {
    return name;
  }

  final Codec<ShardRequest<P>> getRequestCodec() {
    return requestCodec;
  }

  final Codec<R> getResultCodec() {
    return resultCodec;
  }
}
