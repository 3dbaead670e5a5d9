package com.caravel.adrollup.mirror;

/**
 * A leaky bucket of the bytes that one node fetches and splits. Its level is the <em>debt</em>: the
 * time in which the node's budgeted rate pays for its recent work. Not thread-safe.
 */
final class RateBudget {
  /** Limits how long a past overload counts. */
  private static final long MAX_DEBT_MS = 5_000;

  private double paidAtMs = Double.NEGATIVE_INFINITY;

  long getDebtMs(long nowMs) {
    return (long) Math.max(0, paidAtMs - nowMs);
  }

  void addWork(long nowMs, long byteCount, long bytesPerSecond) {
    double costMs = 1e3 * byteCount / bytesPerSecond;
    paidAtMs = nowMs + Math.min((double) MAX_DEBT_MS, Math.max(0, paidAtMs - nowMs) + costMs);
  }

  /** Accounts for the work that other mirrors have given to the node. */
  void raiseDebt(long nowMs, long debtMs) {
    paidAtMs = Math.max(paidAtMs, (double) (nowMs + debtMs));
  }
}
