package com.caravel.adrollup.log;

/**
 * The inputs of the {@code max_outage} deadline that a group's nodes share, in epoch milliseconds.
 *
 * @param lastReleaseMs when a mirror last released a new batch, or 0
 * @param extendedUntilMs the deadline that an operator has set, or 0
 */
public record OutageTimes(long lastReleaseMs, long extendedUntilMs) {
  static final OutageTimes NONE = new OutageTimes(0, 0);
}
