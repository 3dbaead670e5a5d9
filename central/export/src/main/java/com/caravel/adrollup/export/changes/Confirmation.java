package com.caravel.adrollup.export.changes;

import com.caravel.adrollup.model.coverage.Coverage;

/**
 * The result of waiting for a log position that includes all rows of a comparison.
 *
 * @param isConfirmed whether coverage includes them, except for those of unconfirmedGroups
 */
record Confirmation(boolean isConfirmed, Coverage coverage, UnconfirmedGroups unconfirmedGroups) {
  static final Confirmation FAILED =
      new Confirmation(false, Coverage.EMPTY, UnconfirmedGroups.NONE);

  static Confirmation of(Coverage coverage) {
    return new Confirmation(true, coverage, UnconfirmedGroups.NONE);
  }
}
