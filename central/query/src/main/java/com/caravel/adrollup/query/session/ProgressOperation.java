package com.caravel.adrollup.query.session;

import com.caravel.adrollup.query.admission.SessionAdmission;
import com.caravel.adrollup.query.admission.ShardTask;
import com.caravel.adrollup.query.admission.WorkProgress;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.transport.Empty;
import java.util.concurrent.CompletableFuture;

/**
 * Reads how far the other calls of a session are. It needs no slot, so it never waits behind them.
 */
public final class ProgressOperation extends ShardOperation<Empty, WorkProgress> {
  public static final ProgressOperation INSTANCE = new ProgressOperation();

  private ProgressOperation() {
    super("progress", Empty.class, Codec.ofJson(WorkProgress.class));
  }

  @Override
  WorkProgress answerWithoutTask(SessionAdmission admission) {
    return admission.getProgress();
  }

  @Override
  public CompletableFuture<ShardTask<WorkProgress>> planTask(
      ShardRequest<Empty> request, StoreSnapshot snapshot) {
    throw new IllegalStateException("operation=progress has no task");
  }

  @Override
  public CompletableFuture<WorkProgress> gatherResult(
      ShardRequest<Empty> request, ClusterSession session) {
    return session
        .callAllTargets(this, request)
        .thenApply(parts -> parts.stream().reduce(WorkProgress.NONE, WorkProgress::plus));
  }

  @Override
  public long estimateResultBytes(WorkProgress result) {
    return 0;
  }
}
