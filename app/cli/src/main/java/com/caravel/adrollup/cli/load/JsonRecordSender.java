package com.caravel.adrollup.cli.load;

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
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Parses JSON records in this process, so that the site receives columnar batches. */
final class JsonRecordSender {
  private final ReadOptions options;

  JsonRecordSender(List<String> ignoredFields) {
    options =
        ReadOptions.fromParameters(Map.of("ignore_fields", String.join(",", ignoredFields))::get);
  }

  /** Sends json as an event, or unchanged unless it is one line with one valid event. */
  CompletableFuture<SendResult> sendRecord(EventProducer producer, byte[] json) {
    AdEvent event = parseRecord(json);
    return event == null ? producer.sendJson(json) : producer.send(event);
  }

  @Nullable AdEvent parseRecord(byte[] json) {
    SingleEventSink sink = new SingleEventSink();
    try {
      EventReader.readEvents(
          new ByteArrayInputStream(json),
          InputFormat.NDJSON,
          StandardCharsets.UTF_8,
          options,
          EventRules.UNRESTRICTED,
          sink,
          _ -> {});
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return sink.recordCount == 1 ? sink.event : null;
  }

  private static final class SingleEventSink implements EventSink {
    @Nullable AdEvent event;
    int recordCount;

    @Override
    public void acceptEvent(long line, EventRecord record) {
      event = LoadInputs.convertEvent(record);
      recordCount++;
    }

    @Override
    public void rejectRecord(LineError error, Supplier<String> recordText) {
      recordCount++;
    }
  }
}
