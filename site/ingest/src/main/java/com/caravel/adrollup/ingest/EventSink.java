package com.caravel.adrollup.ingest;

import com.caravel.adrollup.model.batch.EventBatch;
import java.util.function.Supplier;

/** Receives each input record, in order, on the reading thread. */
public interface EventSink {
  /** Receives the number of records before the first one, if the format states it. */
  default void setRecordCount(long recordCount) {}

  /**
   * Returns whether records only name stored events, so that {@code event_id} is their one required
   * field.
   */
  default boolean acceptsPartialRecords() {
    return false;
  }

  /** Receives the name of a field that is neither known nor ignored, before its rejection. */
  default void noteUnknownField(String name) {}

  /** Receives a valid event. The event object is reused after the call returns. */
  void acceptEvent(long line, EventRecord event);

  /**
   * Offers valid events that have no reason and no time of saving. After the result false, each is
   * passed to {@link #acceptEvent} instead.
   */
  default boolean tryAcceptBatch(EventBatch batch) {
    return false;
  }

  /**
   * Receives an invalid record.
   *
   * @param recordText during the call, returns the record's text, or "" if it is not retained
   */
  void rejectRecord(LineError error, Supplier<String> recordText);
}
