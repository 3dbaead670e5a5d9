package com.caravel.adrollup.replica;

import com.caravel.adrollup.model.query.TimeRange;
import java.util.List;

/**
 * One replica's finding that its wall clock is behind the clock that made the times of range.
 * Either that former clock was fast, or the wall clock is slow.
 *
 * @param formerClockMs a reading of the former clock, which advances with monotonic time
 * @param survivesReboot whether range counts as corrected once a reboot has invalidated
 *     formerClockMs. It does if its times were in the future.
 */
record SuspectedCorrection(TimeRange range, long formerClockMs, boolean survivesReboot) {
  /** Returns corrections with the readings that their former clocks have durationMs later. */
  static List<SuspectedCorrection> advanceClocks(
      List<SuspectedCorrection> corrections, long durationMs) {
    return corrections.stream().map(correction -> correction.advanceClock(durationMs)).toList();
  }

  SuspectedCorrection advanceClock(long durationMs) {
    return new SuspectedCorrection(range, formerClockMs + durationMs, survivesReboot);
  }
}
