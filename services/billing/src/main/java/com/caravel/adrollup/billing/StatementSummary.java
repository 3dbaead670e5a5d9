package com.caravel.adrollup.billing;

import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.query.result.Timestamp;
import org.jspecify.annotations.Nullable;

/**
 * A statement's entry in the list.
 *
 * @param createdAt null for format version 1, which did not record it
 * @param replacedBy the id of the statement that cancels this one
 */
public record StatementSummary(
    String id, StatementPeriod period, @Nullable Timestamp createdAt, @Nullable String replacedBy) {
  /** Returns a time before which the statement's events were saved. */
  long getSavedBeforeMs() {
    // Neither a statement nor an event of release 0.1.0 has a time.
    return createdAt == null ? Event.UNKNOWN_SAVE_TIME + 1 : createdAt.epochMs();
  }
}
