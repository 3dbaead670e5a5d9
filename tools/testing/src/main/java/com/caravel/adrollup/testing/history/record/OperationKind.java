package com.caravel.adrollup.testing.history.record;

import org.jspecify.annotations.Nullable;

/** The requests that depend on the metadata log. */
public enum OperationKind {
  STATEMENT(null, true),
  CATALOG_UPLOAD(null, true),
  OPEN_VOID(null, true),
  DELETION_CHECK(null, true),
  STATEMENT_LIST(STATEMENT, true),
  /** Half of the central nodes can answer it without a quorum. */
  CATALOG_LIST(CATALOG_UPLOAD, false),
  OPEN_VOID_LIST(OPEN_VOID, true);

  private final @Nullable OperationKind listedKind;
  private final boolean needsQuorum;

  OperationKind(@Nullable OperationKind listedKind, boolean needsQuorum) {
    this.listedKind = listedKind;
    this.needsQuorum = needsQuorum;
  }

  /** Returns the kind whose confirmed keys a response must list, or null if it is not a list. */
  public @Nullable OperationKind getListedKind() {
    return listedKind;
  }

  public boolean needsQuorum() {
    return needsQuorum;
  }
}
