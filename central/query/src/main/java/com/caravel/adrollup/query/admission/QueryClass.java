package com.caravel.adrollup.query.admission;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** A class of shard tasks with its own queue and slots, so that no class delays another's start. */
public enum QueryClass {
  /** The planning of any query, which yields its estimated cost. */
  PLANNING,
  /** Queries whose estimated cost is at most {@code large_query_cost}. */
  SMALL,
  LARGE,
  /** Queries that may wait for object storage, and their planning. */
  ARCHIVE,
  /** Steps of asynchronous reports and other work for which no client waits. */
  BACKGROUND;

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
