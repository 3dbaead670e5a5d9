package com.caravel.adrollup.cli.correct;

import com.caravel.adrollup.client.EventProducer;
import com.caravel.adrollup.client.SendResult;
import com.caravel.adrollup.model.Json;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Sends corrections through a producer, and stops at the first one that is not saved. */
public final class EventSender implements AutoCloseable {
  private final EventProducer producer;
  private final AtomicReference<@Nullable SendResult> firstFailure = new AtomicReference<>();

  /** Creates a sender that owns producer. */
  public EventSender(EventProducer producer) {
    this.producer = producer;
  }

  public void sendEvent(JsonNode event) throws IOException {
    checkSaved();
    var _ =
        producer
            .sendJson(Json.toBytes(event))
            .thenAccept(
                result -> firstFailure.compareAndSet(null, result.isSaved() ? null : result));
  }

  /** Waits until all events so far are saved. */
  public void flush() throws IOException {
    producer.flush();
    checkSaved();
  }

  @Override
  public void close() {
    producer.close();
  }

  private void checkSaved() throws IOException {
    SendResult failure = firstFailure.get();
    if (failure != null) {
      throw new IOException(
          "A correction was not saved (%s: %s). The command can be run again."
              .formatted(failure.code(), failure.detail()));
    }
  }
}
