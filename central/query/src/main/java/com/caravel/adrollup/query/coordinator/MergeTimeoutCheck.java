package com.caravel.adrollup.query.coordinator;

import com.caravel.adrollup.engine.gather.MergeProgress;
import com.caravel.adrollup.query.admission.AdmissionErrors;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Fails a query whose merge, at its measured speed, cannot end within the timeout. Confined to the
 * event loop.
 */
final class MergeTimeoutCheck implements Consumer<MergeProgress> {
  private static final long MIN_MEASUREMENT_MS = 500;

  /** A smaller merge is slow only because of a pause or a backlog, which can end. */
  private static final long MIN_REMAINING_CPU_NANOS = 1_000_000_000;

  private final LongSupplier elapsedMs;
  private final long timeoutMs;
  private long startMs;

  MergeTimeoutCheck(LongSupplier elapsedMs, long timeoutMs) {
    this.elapsedMs = elapsedMs;
    this.timeoutMs = timeoutMs;
  }

  @Override
  public void accept(MergeProgress progress) {
    long nowMs = elapsedMs.getAsLong();
    if (progress.completedShare() == 0) {
      startMs = nowMs;
    } else if (nowMs - startMs >= MIN_MEASUREMENT_MS
        && progress.estimateRemainingCpuNanos() >= MIN_REMAINING_CPU_NANOS) {
      long endMs = startMs + (long) ((double) (nowMs - startMs) / progress.completedShare());
      if (endMs > timeoutMs) {
        throw AdmissionErrors.createPredictedTimeoutError(endMs, timeoutMs);
      }
    }
  }
}
