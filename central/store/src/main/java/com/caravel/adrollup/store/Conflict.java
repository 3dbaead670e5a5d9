package com.caravel.adrollup.store;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.event.Event;
import java.util.List;
import java.util.stream.IntStream;

/** Two different bodies of one identity and revision. */
public record Conflict(Event winner, Event loser) {
  /**
   * Returns the conflict whose winner is in an even row of a batch from {@link
   * StoreSnapshot#streamConflicts}.
   */
  public static Conflict fromRow(EventBatch batch, int winnerRow) {
    return new Conflict(batch.getEvent(winnerRow), batch.getEvent(winnerRow + 1));
  }

  /** Returns all conflicts of such a batch. */
  public static List<Conflict> listConflicts(EventBatch batch) {
    return IntStream.range(0, batch.getRowCount() / 2)
        .mapToObj(index -> fromRow(batch, 2 * index))
        .toList();
  }
}
