package com.caravel.adrollup.export.changes;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.LogPosition;

/**
 * The result of waiting for a log position that includes all rows of a comparison.
 *
 * @param isConfirmed whether position includes them, except for those of unconfirmedGroups
 */
record Confirmation(
    boolean isConfirmed, LogPosition position, UnconfirmedGroups unconfirmedGroups) {
  static final Confirmation FAILED =
      new Confirmation(false, LogPosition.EMPTY, UnconfirmedGroups.NONE);

  static Confirmation of(Coverage coverage) {
    return new Confirmation(true, LogPosition.of(coverage), UnconfirmedGroups.NONE);
  }
}
