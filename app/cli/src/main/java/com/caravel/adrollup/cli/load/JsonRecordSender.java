package com.caravel.adrollup.cli.load;

import com.caravel.adrollup.cli.input.InputOptions;
import com.caravel.adrollup.cli.input.LoadInputs;
import com.caravel.adrollup.client.AdEvent;
import com.caravel.adrollup.client.EventProducer;
import com.caravel.adrollup.client.SendResult;
import com.caravel.adrollup.ingest.EventReader;
import com.caravel.adrollup.ingest.EventRecord;
import com.caravel.adrollup.ingest.EventRules;
import com.caravel.adrollup.ingest.EventSink;
import com.caravel.adrollup.ingest.InputFormat;
import com.caravel.adrollup.ingest.LineError;
import com.caravel.adrollup.ingest.ReadOptions;
import com.caravel.adrollup.model.error.ServiceException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Parses JSON records in this process, so that the site receives columnar batches. */
final class JsonRecordSender {
  private final ReadOptions options;

  /** Whether the site, which knows only the ignored fields, would read a record in the same way. */
  private final boolean isStandardReading;

  private final LongAdder rejectedCount = new LongAdder();

  JsonRecordSender(ReadOptions options) {
    this.options = options;
    isStandardReading =
        options.equals(
            ReadOptions.fromParameters(
                name ->
                    name.equals("ignore_fields") && !options.ignoredFields().isEmpty()
                        ? String.join(",", options.ignoredFields())
                        : null));
  }

  /**
   * Sends json as an event. Any other record goes to the site unchanged under the standard reading,
   * and is otherwise rejected here.
   */
  CompletableFuture<SendResult> sendRecord(EventProducer producer, byte[] json) {
    ParsedRecord record = parseRecord(json);
    AdEvent event = record.getEvent();
    if (event != null) {
      return producer.send(event);
    }
    if (isStandardReading) {
      return producer.sendJson(json);
    }
    rejectedCount.increment();
    return CompletableFuture.completedFuture(record.getRejection());
  }

  /** Returns the number of records that were rejected without reaching the producer. */
  long getRejectedCount() {
    return rejectedCount.sum();
  }

  ParsedRecord parseRecord(byte[] json) {
    ParsedRecord record = new ParsedRecord();
    try {
      EventReader.readEvents(
          new ByteArrayInputStream(json),
          isStandardReading ? InputFormat.NDJSON : InputFormat.JSON,
          StandardCharsets.UTF_8,
          options,
          EventRules.UNRESTRICTED,
          record,
          _ -> {});
    } catch (ServiceException e) {
      record.rejectRecord(new LineError(1, e.getCode(), e.getDetail()), () -> "");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return record;
  }

  /** The events and errors of one record. */
  static final class ParsedRecord implements EventSink {
    private @Nullable AdEvent event;
    private @Nullable LineError error;
    private int itemCount;

    /** Returns the event, or null unless the record is exactly one valid event. */
    @Nullable AdEvent getEvent() {
      return itemCount == 1 ? event : null;
    }

    SendResult getRejection() {
      return error == null
          ? new SendResult(
              SendResult.Status.REJECTED,
              "malformed_json",
              "The record has " + itemCount + " events; expected one")
          : new SendResult(
              SendResult.Status.REJECTED, error.code(), InputOptions.nameOptions(error.detail()));
    }

    @Override
    public void acceptEvent(long line, EventRecord record) {
      event = LoadInputs.convertEvent(record);
      itemCount++;
    }

    @Override
    public void rejectRecord(LineError error, Supplier<String> recordText) {
      this.error = error;
      itemCount++;
    }
  }
}
