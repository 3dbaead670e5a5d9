package com.caravel.adrollup.replica;

import com.caravel.adrollup.store.DaySealer.Build;
import com.caravel.adrollup.store.DaySealer.DayState;
import com.caravel.adrollup.store.RowDigest;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a replica builds a sealed day, adopts a peer's, or waits. No decision needs
 * agreement: if two replicas build the same rows, all adopt the build with the lower id. Times are
 * in polls.
 */
final class SealPlanner {
  /** A replica waits this long for each one that ranks before it to start a build. */
  private static final int RANK_DELAY_POLL_COUNT = 3;

  /**
   * Replicas that have sealed different parts of equal rows seal all of them after the time that an
   * adoption may take.
   */
  private static final int ROWS_PER_DIVERGENCE_POLL = 1_000_000;

  private static final int MIN_DIVERGENCE_POLL_COUNT = 6;
  private static final int MAX_DIVERGENCE_POLL_COUNT = 30;

  /** The longest wait for a peer's build, and for another attempt after a failure. */
  private static final int MAX_WAIT_POLL_COUNT = 360;

  /** After this many failed adoptions of a build, the replica builds the day itself. */
  private static final int MAX_ADOPTION_COUNT = 3;

  private final LongToIntFunction rankOfDay;
  private final Map<Task, Attempts> attemptsByTask = new HashMap<>();
  private final Set<Task> consideredTasks = new HashSet<>();
  private long pollIndex;

  /** A build of the day's rows, or if adopted is not null, the adoption of that build. */
  record Task(long dayStartMs, RowDigest rows, @Nullable Build adopted) {}

  /** What a peer that answered the last poll has of one day. */
  record PeerDay(DayState state, @Nullable RowDigest buildingRows) {}

  private static final class Attempts {
    final long firstPollIndex;
    long nextPollIndex;
    int failureCount;

    Attempts(long pollIndex) {
      firstPollIndex = pollIndex;
    }
  }

  /** Takes a function that returns the number of peers that should build a day sooner. */
  SealPlanner(LongToIntFunction rankOfDay) {
    this.rankOfDay = rankOfDay;
  }

  /** Forgets the tasks that no call of {@link #selectTask} has considered since the last poll. */
  void startPoll() {
    pollIndex++;
    attemptsByTask.keySet().retainAll(consideredTasks);
    consideredTasks.clear();
  }

  /** Returns the task that day needs now, if any. */
  Optional<Task> selectTask(DayState day, List<PeerDay> peers) {
    List<Task> adoptions =
        peers.stream()
            .flatMap(peer -> Stream.ofNullable(peer.state().build()))
            .filter(build -> isImprovement(build, day))
            .sorted(
                Comparator.comparing((Build build) -> !build.rows().equals(day.rows()))
                    .thenComparingLong(Build::id))
            .map(build -> new Task(day.dayStartMs(), build.rows(), build))
            .toList();
    boolean expectsAdoption =
        adoptions.stream()
                .filter(task -> getAttempts(task).failureCount < MAX_ADOPTION_COUNT)
                .count()
            > 0;
    return Stream.concat(
            adoptions.stream(), expectsAdoption ? Stream.empty() : selectBuild(day, peers).stream())
        .filter(task -> getAttempts(task).nextPollIndex <= pollIndex)
        .findFirst();
  }

  /** Delays the next attempt of task, which has failed after running for pollCount polls. */
  void recordFailure(Task task, long pollCount) {
    Attempts attempts = getAttempts(task);
    attempts.nextPollIndex =
        pollIndex
            + Math.min(
                MAX_WAIT_POLL_COUNT,
                (pollCount + 1) << Math.min(Integer.SIZE, ++attempts.failureCount));
  }

  /** Ends the attempts to adopt a build that is invalid. */
  void rejectBuild(Task task) {
    getAttempts(task).failureCount = MAX_ADOPTION_COUNT;
    getAttempts(task).nextPollIndex = Long.MAX_VALUE;
  }

  private Optional<Task> selectBuild(DayState day, List<PeerDay> peers) {
    boolean isDue = day.reservedRows() != null;
    if (day.hasSealed(day.rows())
        || (!isDue && peers.stream().noneMatch(peer -> hasDiverged(day, peer.state())))) {
      return Optional.empty();
    }
    boolean isPeerBuilding =
        peers.stream()
            .anyMatch(peer -> peer.buildingRows() != null && day.canAdopt(peer.buildingRows()));
    int delay =
        isPeerBuilding
            ? MAX_WAIT_POLL_COUNT
            : (isDue
                    ? 0
                    : Math.clamp(
                        day.rows().rowCount() / ROWS_PER_DIVERGENCE_POLL,
                        MIN_DIVERGENCE_POLL_COUNT,
                        MAX_DIVERGENCE_POLL_COUNT))
                + RANK_DELAY_POLL_COUNT * rankOfDay.applyAsInt(day.dayStartMs());
    // Rows that follow a reservation do not restart the delay.
    Task task =
        new Task(
            day.dayStartMs(), Objects.requireNonNullElse(day.reservedRows(), day.rows()), null);
    return pollIndex - getAttempts(task).firstPollIndex >= delay
        ? Optional.of(task)
        : Optional.empty();
  }

  private static boolean isImprovement(Build build, DayState day) {
    Build own = day.build();
    return (own != null && own.rows().equals(build.rows()))
        ? build.id() < own.id()
        : day.canAdopt(build.rows());
  }

  private static boolean hasDiverged(DayState day, DayState peer) {
    return peer.rows().equals(day.rows())
        && peer.build() != null
        && !day.hasSealed(peer.build().rows());
  }

  private Attempts getAttempts(Task task) {
    consideredTasks.add(task);
    return attemptsByTask.computeIfAbsent(task, _ -> new Attempts(pollIndex));
  }
}
