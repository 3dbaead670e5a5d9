package com.caravel.adrollup.serving.lifecycle;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.serving.build.TableTooLargeException;
import com.caravel.adrollup.serving.lifecycle.TableTransfer.Copy;
import com.caravel.adrollup.serving.placement.TableKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A table that this node should hold, and the history of its attempts. Confined to the event loop.
 */
final class Assignment {
  private static final int MAX_BACKOFF_EXPONENT = 8;

  final TableKey key;
  final DayLayout.Goal goal;

  /** The peers' tables of the key, or null until they have been listed since the last attempt. */
  @Nullable List<Copy> peerCopies;

  private final List<Dimension> omittedDimensions = new ArrayList<>();
  private boolean needsWholeBudget;
  private long firstWaitingRound = Long.MAX_VALUE;
  private long nextAttemptRound;
  private int failureCount;
  private boolean isAbandoned;

  Assignment(TableKey key, DayLayout.Goal goal) {
    this.key = key;
    this.goal = goal;
  }

  /** Returns whether {@code table} has the rows of the goal. */
  boolean isMetBy(@Nullable StoredTable table) {
    return table != null && table.getId().version() == goal.version();
  }

  boolean isDue(long round) {
    return round >= nextAttemptRound;
  }

  /**
   * Records that no node had the table in {@code round}, and returns for how many rounds none has.
   */
  long recordWait(long round) {
    firstWaitingRound = Math.min(firstWaitingRound, round);
    return round - firstWaitingRound;
  }

  /** Delays the next attempt by a number of rounds that doubles with each failure. */
  void recordFailure(long round) {
    nextAttemptRound = round + (1L << Math.min(failureCount++, MAX_BACKOFF_EXPONENT));
  }

  /** Forgets the failures, so that a later loss of the table is repaired at once. */
  void recordSuccess() {
    firstWaitingRound = Long.MAX_VALUE;
    failureCount = 0;
  }

  int getFailureCount() {
    return failureCount;
  }

  /**
   * Makes the next attempt take more heap, or else omit a dimension, or else gives up until the
   * goal changes. Returns what the shards will then answer for, if that has grown.
   */
  Optional<String> recordTooLarge(TableTooLargeException cause) {
    needsWholeBudget = cause.needsMemory() && !needsWholeBudget;
    if (needsWholeBudget) {
      return Optional.empty();
    }
    if (key.isMultiDay()) {
      // The tables of its days answer.
      isAbandoned = true;
      return Optional.empty();
    }
    cause.getOmittableDimension().ifPresentOrElse(omittedDimensions::add, () -> isAbandoned = true);
    return Optional.of(isAbandoned ? "all reports" : "reports that read " + omittedDimensions);
  }

  List<Dimension> listOmittedDimensions() {
    return List.copyOf(omittedDimensions);
  }

  boolean needsWholeBudget() {
    return needsWholeBudget;
  }

  /** Gives up until the goal changes. The shards answer for the table. */
  void abandon() {
    isAbandoned = true;
  }

  boolean isAbandoned() {
    return isAbandoned;
  }
}
