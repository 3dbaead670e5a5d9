package com.caravel.adrollup.reconcile;

/** Why a reconciliation run was started. */
public enum RunKind {
  /** Postpones the recount of closed days that are still changing. */
  SCHEDULED,
  /** A statement waits, so the run soon continues without a node that answers nothing. */
  STATEMENT,
  /** One replica's pass outside a run. See {@link BackgroundVerification}. */
  BACKGROUND,
  /** An operator's run, which checks what has changed. */
  INCREMENTAL,
  /** An operator's run, which also repeats the checks that earlier runs completed. */
  FULL;

  long getNodeTimeoutMs() {
    return this == STATEMENT || this == BACKGROUND
        ? StatementGate.NODE_TIMEOUT_MS
        : ReconcileProtocol.TIMEOUT_MS;
  }
}
