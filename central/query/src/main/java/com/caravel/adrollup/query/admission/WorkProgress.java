package com.caravel.adrollup.query.admission;

/** The work that is done, and the work that is known to remain, in estimated thread time. */
public record WorkProgress(long completedNanos, long remainingNanos) {
  public static final WorkProgress NONE = new WorkProgress(0, 0);

  public WorkProgress plus(WorkProgress other) {
    return new WorkProgress(
        completedNanos + other.completedNanos, remainingNanos + other.remainingNanos);
  }
}
