package com.caravel.adrollup.cli.correct;

import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventIdentity;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Saves corrections, and confirms that they took effect. Not thread-safe; methods block.
 *
 * <p>Commands that read one revision send the same next one, of which only one body counts. Each
 * command reads its events again after its own are acknowledged, so at least the last of them sees
 * both bodies, and saves their merge as a further revision.
 */
public final class CorrectionWriter implements AutoCloseable {
  private static final int MAX_ROUND_COUNT = 10;

  /** The time for a lookup of histories grows with the square of this count. */
  private static final int LOOKUP_EVENT_COUNT = 1_000;

  private static final int MAX_LISTED_EVENT_COUNT = 20;

  private final EventSender sender;
  private final StoredEvents stored;
  private final CorrectionTotals totals;
  private final List<EventKey> listedFailures = new ArrayList<>();
  private EventSpool<UnconfirmedCorrection> unconfirmed;
  private long failureCount;

  /**
   * Creates a writer that owns sender.
   *
   * @param totals has the caller's corrections, and is adjusted for those that lose a conflict
   */
  public CorrectionWriter(EventSender sender, StoredEvents stored, CorrectionTotals totals)
      throws IOException {
    this.sender = sender;
    this.stored = stored;
    this.totals = totals;
    unconfirmed = new EventSpool<>(UnconfirmedCorrection.class);
  }

  public void sendCorrection(Correction correction) throws IOException {
    sendBody(new UnconfirmedCorrection(correction, null));
  }

  /** Waits until each correction so far has either taken effect or counts as a failure. */
  public void confirmCorrections() throws IOException, InterruptedException {
    for (int round = 0; unconfirmed.getCount() > 0; round++) {
      sender.flush();
      stored.resetMinWatermark();
      try (EventSpool<UnconfirmedCorrection> sent = unconfirmed) {
        unconfirmed = new EventSpool<>(UnconfirmedCorrection.class);
        confirmRound(sent, round);
      }
    }
  }

  public long getFailureCount() {
    return failureCount;
  }

  /** Throws if {@link #confirmCorrections} has found a correction that did not take effect. */
  public void checkEffective() throws IOException {
    if (failureCount > 0) {
      throw new IOException(
          "%,d corrections did not take effect or may have displaced another, because their events were changed or deleted concurrently. Check them with 'adrollup raw revisions', and run the command again to overwrite them.%n%s"
              .formatted(
                  failureCount,
                  listedFailures.stream()
                      .map(key -> key.formatKey(stored.getEventJson().getSchema()))
                      .collect(Collectors.joining(System.lineSeparator()))));
    }
  }

  @Override
  public void close() throws IOException {
    try (sender) {
      unconfirmed.close();
    }
  }

  private void sendBody(UnconfirmedCorrection pending) throws IOException {
    unconfirmed.addEvent(pending);
    if (!pending.correction().isUnchanged()) {
      sender.sendEvent(stored.getEventJson().writeEvent(pending.getBody()));
    }
  }

  private void confirmRound(EventSpool<UnconfirmedCorrection> sent, int round)
      throws IOException, InterruptedException {
    List<UnconfirmedCorrection> batch = new ArrayList<>();
    sent.visitEvents(
        correction -> {
          batch.add(correction);
          if (batch.size() == LOOKUP_EVENT_COUNT) {
            confirmBatch(batch, round);
            batch.clear();
          }
        });
    confirmBatch(batch, round);
  }

  private void confirmBatch(List<UnconfirmedCorrection> batch, int round)
      throws IOException, InterruptedException {
    Map<EventIdentity, List<Event>> bodiesByIdentity;
    try {
      bodiesByIdentity =
          stored.lookUpBodies(
              batch.stream().map(pending -> pending.getBody().getIdentity()).toList());
    } catch (IOException e) {
      throw new IOException(
          "The corrections are saved, but their effect is not confirmed. The command can be run again. "
              + e.getMessage(),
          e);
    }
    for (UnconfirmedCorrection pending : batch) {
      Correction correction = pending.correction();
      List<Event> bodies = bodiesByIdentity.get(correction.corrected().getIdentity());
      // Only a new or unchanged event can have a single body.
      if (bodies == null
          ? correction.base() != null && !correction.isUnchanged()
          : !mergeBodies(pending, bodies, round)) {
        if (++failureCount <= MAX_LISTED_EVENT_COUNT) {
          listedFailures.add(EventKey.of(correction.corrected().getIdentity()));
        }
      }
    }
  }

  /** Sends the merge of bodies unless it is current, and returns whether pending is effective. */
  private boolean mergeBodies(UnconfirmedCorrection pending, List<Event> bodies, int round)
      throws IOException {
    Correction correction = pending.correction();
    Event current = bodies.getFirst();
    UnconfirmedCorrection.Outcome outcome = pending.checkBodies(bodies);
    UnconfirmedCorrection next = outcome.next();
    if (round == 0 && !correction.isAppliedIn(current)) {
      totals.removeChange(correction.base(), correction.corrected());
      totals.addChange(current, outcome.isEffective() && next != null ? next.getBody() : current);
    }
    if (next != null) {
      if (round == MAX_ROUND_COUNT) {
        return false;
      }
      sendBody(next);
    }
    return outcome.isEffective();
  }
}
