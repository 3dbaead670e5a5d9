package com.caravel.adrollup.server.auth;

import java.util.Arrays;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A permission that a token grants and a route requires. */
public enum Scope {
  /** Sends events. */
  INGEST,
  /** Sends events without the lateness limit, and corrections. */
  BACKFILL,
  /** Reads the reports and statement rows of the token's advertisers. */
  REPORT,
  /** Reads the reports of all advertisers, and creates statements. */
  BILLING,
  /** Reads metrics and node status. */
  MONITOR,
  /** Operates a cut-off site. Site nodes receive such tokens, so it reads nothing. */
  SITE,
  /** Includes {@link #BILLING} and {@link #MONITOR}, and runs operations. */
  ADMIN;

  /** Returns whether a token with this scope may call a route that requires requiredScope. */
  public boolean implies(Scope requiredScope) {
    return this == requiredScope
        || switch (this) {
          case BACKFILL -> requiredScope == INGEST;
          case BILLING -> requiredScope == REPORT;
          case ADMIN -> BILLING.implies(requiredScope) || requiredScope == MONITOR;
          case INGEST, REPORT, MONITOR, SITE -> false;
        };
  }

  /** Returns the scope whose name in tokens is name, or null. */
  public static @Nullable Scope findByName(String name) {
    return Arrays.stream(values())
        .filter(scope -> scope.toString().equals(name))
        .findFirst()
        .orElse(null);
  }

  /** Returns the scope whose name in tokens is name, or throws IllegalArgumentException. */
  public static Scope parse(String name) {
    Scope scope = findByName(name);
    if (scope == null) {
      throw new IllegalArgumentException(
          "Unknown scope '%s': expected one of %s".formatted(name, Arrays.toString(values())));
    }
    return scope;
  }

  /** Returns the name in tokens and on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
