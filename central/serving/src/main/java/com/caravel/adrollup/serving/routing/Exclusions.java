package com.caravel.adrollup.serving.routing;

import java.util.HashSet;
import java.util.Set;

/** What the later attempts of one report avoid. Confined to the event loop. */
final class Exclusions {
  /** The starts of the UTC days that the shards answer. */
  final Set<Long> days = new HashSet<>();

  /** The holders that have failed. */
  final Set<String> nodes = new HashSet<>();

  boolean allTables;

  /** The number of attempts that could not use a table. */
  int restartCount;
}
