package com.caravel.adrollup.cli.load;

import com.caravel.adrollup.ingest.EventField;
import com.caravel.adrollup.ingest.EventRecord;
import com.caravel.adrollup.ingest.EventRules;
import com.caravel.adrollup.ingest.EventSink;
import com.caravel.adrollup.ingest.LineError;
import com.caravel.adrollup.model.batch.EventBatchBuilder;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.schema.EventJson;
import com.caravel.adrollup.model.schema.FieldState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * Converts the records of a file to events, and rejects those that fail rules. A failed visit
 * throws UncheckedIOException.
 */
final class RowSink implements EventSink {
  interface Visitor {
    void visitRow(long line, Event event) throws IOException, InterruptedException;
  }

  private final EventRules rules;
  private final Visitor visitor;
  private final BiConsumer<LineError, Supplier<String>> rejectionListener;
  private final EventBatchBuilder builder = new EventBatchBuilder();
  private LongPredicate timeFilter = _ -> true;

  RowSink(
      EventRules rules,
      Visitor visitor,
      BiConsumer<LineError, Supplier<String>> rejectionListener) {
    this.rules = rules;
    this.visitor = visitor;
    this.rejectionListener = rejectionListener;
  }

  /** Makes this sink skip the rows whose event time, in epoch milliseconds, fails timeFilter. */
  RowSink selectTimes(LongPredicate timeFilter) {
    this.timeFilter = timeFilter;
    return this;
  }

  @Override
  public void acceptEvent(long line, EventRecord row) {
    if (!timeFilter.test(row.getLong(EventField.EVENT_TIME))) {
      return;
    }
    builder.clear();
    row.appendTo(builder);
    Event event = builder.build().getEvent(0);
    LineError error = rules.findError(line, event);
    if (error != null) {
      rejectRecord(
          error,
          () ->
              new EventJson(row.getSchema().getSchema().activateFields(FieldState.RETIRED))
                  .writeEvent(event)
                  .toString());
      return;
    }
    try {
      visitor.visitRow(line, event);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new UncheckedIOException(new IOException("The command was interrupted", e));
    }
  }

  @Override
  public void rejectRecord(LineError error, Supplier<String> recordText) {
    rejectionListener.accept(error, recordText);
  }
}
