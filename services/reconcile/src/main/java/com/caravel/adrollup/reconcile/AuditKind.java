package com.caravel.adrollup.reconcile;

/** What a log audit may do with the batches whose sums do not confirm them. */
enum AuditKind {
  /** A statement waits. It leaves those batches to a run. */
  SUMS_ONLY,
  /**
   * Looks their events up, unless a site has deleted unaudited batches, which a run must report.
   */
  BACKGROUND,
  /** Also records the batches that their sites have deleted. */
  INCREMENTAL,
  /** Uses no sums, and also looks up the events of earlier audits. */
  FULL
}
