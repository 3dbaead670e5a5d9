package com.caravel.adrollup.cli.correct;

import com.caravel.adrollup.model.event.Event;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A correction whose effect has yet to be read back.
 *
 * @param restoration a further revision that only restores changes which correction displaced
 */
record UnconfirmedCorrection(Correction correction, @Nullable Event restoration) {
  /**
   * The result of reading a correction back.
   *
   * @param isEffective false if the command must report the event
   * @param next the revision to save and confirm next, or null if none is needed
   */
  record Outcome(boolean isEffective, @Nullable UnconfirmedCorrection next) {}

  /** Returns the body whose saving this object confirms. */
  Event getBody() {
    return restoration == null ? correction.corrected() : restoration;
  }

  /** Takes the stored bodies of the identity in order of precedence, the current one first. */
  Outcome checkBodies(List<Event> bodies) {
    Event current = bodies.getFirst();
    if (correction.isUnchanged()) {
      return checkUnchangedEvent(bodies);
    }
    List<Event> mergedBodies = bodies;
    if (restoration != null && !listCompetingBodies(bodies, restoration).isEmpty()) {
      if (current.revision() > restoration.revision()) {
        // The later revision may derive from the restoration, and lack the competing change.
        return new Outcome(false, null);
      }
      // A competing body is a newer decision than the restored ones, whichever has won.
      mergedBodies =
          bodies.stream()
              .filter(
                  body ->
                      body.revision() != current.revision()
                          || !Correction.haveEqualValues(body, getBody()))
              .toList();
    }
    Event merged = correction.mergeBodies(mergedBodies);
    boolean isEffective = merged != null && correction.isAppliedIn(merged);
    if (merged == null || Correction.haveEqualValues(merged, current)) {
      return new Outcome(isEffective, null);
    }
    Event body = createNextRevision(current, merged);
    return new Outcome(
        isEffective,
        isEffective && correction.isAppliedIn(current)
            ? new UnconfirmedCorrection(correction, body)
            : new UnconfirmedCorrection(
                new Correction(current, body, isEffective ? correction.assignedFields() : Set.of()),
                null));
  }

  /**
   * Saves the values of an event that was already correct only if a body of its revision has
   * others, which the command that displaced it may be about to restore.
   */
  private Outcome checkUnchangedEvent(List<Event> bodies) {
    Event current = bodies.getFirst();
    if (listCompetingBodies(bodies, correction.corrected()).stream()
        .allMatch(correction::isAppliedIn)) {
      return new Outcome(true, null);
    }
    if (!correction.isAppliedIn(current) || current.revision() > getBody().revision()) {
      return new Outcome(correction.isAppliedIn(current), null);
    }
    Correction repetition =
        new Correction(current, createNextRevision(current, current), correction.assignedFields());
    return new Outcome(true, new UnconfirmedCorrection(repetition, null));
  }

  private Event createNextRevision(Event current, Event values) {
    return values.getBody().toBuilder()
        .setRevision(current.revision() + 1)
        .setReason(current.isVoid() ? current.reason() : correction.corrected().reason())
        .build();
  }

  private static List<Event> listCompetingBodies(List<Event> bodies, Event own) {
    return bodies.stream()
        .filter(body -> body.revision() == own.revision() && !Correction.haveEqualValues(body, own))
        .toList();
  }
}
