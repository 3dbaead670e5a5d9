package com.caravel.adrollup.metadata;

import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An acceptor's highest promise, and the entry that it has accepted but not seen committed. */
record Vote(Ballot promisedBallot, Ballot acceptedBallot, @Nullable LogHead accepted) {
  static final Vote NONE = new Vote(Ballot.NONE, Ballot.NONE, null);

  /** Returns the higher promise together with the more recently accepted entry. */
  Vote mergeWith(Vote other) {
    Vote latest = acceptedBallot.compareTo(other.acceptedBallot) >= 0 ? this : other;
    return new Vote(
        Collections.max(List.of(promisedBallot, other.promisedBallot)),
        latest.acceptedBallot,
        latest.accepted);
  }

  /** Returns this vote without an accepted entry whose index is at most committedIndex. */
  Vote dropDecided(long committedIndex) {
    return acceptedBallot.index() > committedIndex ? this : dropAccepted();
  }

  Vote dropAccepted() {
    return new Vote(promisedBallot, Ballot.NONE, null);
  }

  List<SegmentId> listSegments() {
    return accepted == null ? List.of() : accepted.segments();
  }
}
