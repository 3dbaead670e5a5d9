package com.caravel.adrollup.cli.load;

import com.caravel.adrollup.cli.input.InputOptions;
import com.caravel.adrollup.cli.input.LoadInputs;
import com.caravel.adrollup.cli.input.ValueOptions;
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
import com.caravel.adrollup.model.schema.Schema;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Parses JSON records in this process, so that the site receives columnar batches. */
final class JsonRecordSender {
  /** A declaration takes longer to reach a topic, because it needs two versions of the topology. */
  private static final long SCHEMA_MAX_AGE_NANOS = Duration.ofMillis(100).toNanos();

  /** The site reads a record with a new field itself, so the schema only saves it CPU time. */
  private static final long OPTIONAL_SCHEMA_MAX_AGE_NANOS = Duration.ofSeconds(10).toNanos();

  private final ValueOptions valueOptions;
  private final Supplier<Schema> schemaReader;

  /** Whether the site, which knows only the ignored fields, would read a record in the same way. */
  private final boolean isStandardReading;

  private final LongAdder rejectedCount = new LongAdder();

  private ReadOptions options;
  private long schemaTimeNanos;
  private @Nullable CompletableFuture<Schema> pendingSchema;

  /** Creates a sender that starts with schema, and calls schemaReader for a newer one. */
  JsonRecordSender(ValueOptions valueOptions, Schema schema, Supplier<Schema> schemaReader) {
    this.valueOptions = valueOptions;
    this.schemaReader = schemaReader;
    options = valueOptions.createReadOptions(schema);
    schemaTimeNanos = System.nanoTime() - OPTIONAL_SCHEMA_MAX_AGE_NANOS;
    isStandardReading =
        options.equals(
            ReadOptions.fromParameters(
                name ->
                    name.equals("ignore_fields") && !options.ignoredFields().isEmpty()
                        ? String.join(",", options.ignoredFields())
                        : null,
                options.schema()));
  }

  /**
   * Sends json as an event. Any other record goes to the site unchanged under the standard reading,
   * and is otherwise rejected here.
   */
  CompletableFuture<SendResult> sendRecord(EventProducer producer, byte[] json) {
    ParsedRecord record = parseRecord(json);
    if (!isStandardReading
        && record.hasUnknownName()
        && System.nanoTime() - schemaTimeNanos >= SCHEMA_MAX_AGE_NANOS) {
      schemaTimeNanos = System.nanoTime();
      options = valueOptions.createReadOptions(schemaReader.get());
      record = parseRecord(json);
    }
    AdEvent event = record.getEvent();
    if (event != null) {
      return producer.send(event);
    }
    if (isStandardReading) {
      if (record.hasUnknownName()) {
        refreshSchemaInBackground();
      }
      return producer.sendJson(json);
    }
    rejectedCount.increment();
    return CompletableFuture.completedFuture(record.getRejection());
  }

  /** Uses a schema that has arrived, or else asks for one. A failure changes nothing. */
  private void refreshSchemaInBackground() {
    if (pendingSchema != null && pendingSchema.isDone()) {
      if (!pendingSchema.isCompletedExceptionally()) {
        options = valueOptions.createReadOptions(pendingSchema.join());
      }
      pendingSchema = null;
    } else if (pendingSchema == null
        && System.nanoTime() - schemaTimeNanos >= OPTIONAL_SCHEMA_MAX_AGE_NANOS) {
      schemaTimeNanos = System.nanoTime();
      pendingSchema = CompletableFuture.supplyAsync(schemaReader, Thread::startVirtualThread);
    }
  }

  Set<String> getIgnoredFields() {
    return options.ignoredFields();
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

    boolean hasUnknownName() {
      return error != null && error.hasUnknownName();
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
