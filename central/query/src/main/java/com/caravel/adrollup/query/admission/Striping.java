package com.caravel.adrollup.query.admission;

/** Whether a session divides each shard's days among its replicas; see {@link DayStripe}. */
public enum Striping {
  /** One replica reads all days. */
  DISABLED,

  /** One replica reads all days, unless it asks for a striped session because of a large scan. */
  ON_DEMAND,

  /** Each live replica reads one stripe. */
  ENABLED
}
