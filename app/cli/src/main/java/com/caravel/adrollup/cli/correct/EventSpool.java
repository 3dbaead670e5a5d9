package com.caravel.adrollup.cli.correct;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.Event;
import com.fasterxml.jackson.databind.MappingIterator;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;

/** Holds events in a temporary file until a command has validated all of them. Not thread-safe. */
public final class EventSpool implements AutoCloseable {
  private final FileChannel file;
  private final OutputStream output;

  public EventSpool() throws IOException {
    file =
        FileChannel.open(
            Files.createTempFile("adrollup-events", ".ndjson"),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
    output = new BufferedOutputStream(Channels.newOutputStream(file));
  }

  public void addEvent(Event event) throws IOException {
    output.write(Json.toBytes(event));
    output.write('\n');
  }

  /** Visits the events in their order. It can be called once, after the last {@link #addEvent}. */
  public void visitEvents(StoredEvents.Visitor visitor) throws IOException {
    output.flush();
    try (MappingIterator<Event> events =
        Json.MAPPER.readerFor(Event.class).readValues(Channels.newInputStream(file.position(0)))) {
      while (events.hasNextValue()) {
        visitor.visitEvent(events.nextValue());
      }
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
