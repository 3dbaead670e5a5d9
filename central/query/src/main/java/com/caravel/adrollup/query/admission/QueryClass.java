package com.caravel.adrollup.query.admission;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/**
 * A class of shard tasks with its own queue and slots, so that no class delays another's start. A
 * task whose cost grows moves from SMALL to LARGE to SPARE, and never to an earlier class.
 */
public enum QueryClass {
  /** The planning of any query, which yields its estimated cost. */
  PLANNING,
  /** Tasks whose cost so far is at most {@code large_query_cost}. */
  SMALL,
  LARGE,
  /** Queries that cost more than a second of all of the node's threads. They use idle cores. */
  SPARE,
  /** Queries that may wait for object storage, and their planning. */
  ARCHIVE,
  /** Steps of asynchronous reports and other work for which no client waits. */
  BACKGROUND;

  boolean isLarge() {
    return this == LARGE || this == SPARE || this == BACKGROUND;
  }

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
