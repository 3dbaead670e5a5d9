package com.caravel.adrollup.server.events;

import com.caravel.adrollup.log.ClockReading;
import com.caravel.adrollup.log.ClockReading.Agreement;
import com.caravel.adrollup.model.error.ServiceException;
import java.time.Instant;
import java.util.Collections;
import java.util.Set;

/**
 * Keeps one wrong clock from deciding which events a site accepts, because a rejection is final.
 */
final class ClockCheck {
  private static final long RETRY_AFTER_MS = 1_000;
  private static final Set<String> CLOCK_DEPENDENT_CODES =
      Set.of("event_too_late", "event_in_future");

  private ClockCheck() {}

  /**
   * Throws {@code clock_skew} if the peers contradict the time at which a request was validated, or
   * if none confirms it and one of rejectionCodes depends on it.
   */
  static void checkClock(String nodeName, ClockReading time, Set<String> rejectionCodes) {
    if (time.agreement() == Agreement.WRONG
        || (time.agreement() == Agreement.UNCONFIRMED
            && !Collections.disjoint(CLOCK_DEPENDENT_CODES, rejectionCodes))) {
      throw ServiceException.unavailable(
          "clock_skew",
          "The clock of node=%s reads %s, which no peer confirms; send the request to another node"
              .formatted(nodeName, Instant.ofEpochMilli(time.wallTimeMs())),
          RETRY_AFTER_MS);
    }
  }
}
