package com.caravel.adrollup.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.caravel.adrollup.model.error.ServiceException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import org.apache.fory.json.ForyJsonException;
import org.apache.fory.json.reader.Utf8JsonReader;

/**
 * Reads arrays of events, or bare events, of any total size. A record's line number is its position
 * among them. Not thread-safe.
 */
final class JsonDocumentReader {
  /** An error this close to the buffer's end is first assumed to be a truncated element. */
  private static final int LOOKAHEAD_BYTES = 4 << 10;

  private enum State {
    OUTSIDE_ARRAY,
    AFTER_BRACKET,
    AFTER_COMMA,
    AFTER_ELEMENT
  }

  private final JsonEventParser parser;
  private final EventRecord event;
  private final Utf8Buffer text;
  private final EventSink sink;
  private State state = State.OUTSIDE_ARRAY;
  private long elementCount;

  JsonDocumentReader(JsonEventParser parser, EventRecord event, Utf8Buffer text, EventSink sink) {
    this.parser = parser;
    this.event = event;
    this.text = text;
    this.sink = sink;
  }

  void readElements() throws IOException {
    while (text.start < text.end || !text.isInputEnded()) {
      try {
        parser.readRange(text.bytes, text.start, text.end, this::readBufferedElements);
        if (!text.isInputEnded()) {
          readMoreText("the element is too long");
        }
      } catch (ForyJsonException e) {
        handleError(e);
      }
    }
    if (state != State.OUTSIDE_ARRAY) {
      throw createRefusal("the text ends inside an array");
    }
  }

  private void readBufferedElements(Utf8JsonReader reader) {
    do {
      reader.skipWhitespace();
      text.start = reader.position();
    } while (text.start < text.end && readToken(reader));
  }

  /** Reads a bracket, a comma or an element. Returns false if the element may be incomplete. */
  private boolean readToken(Utf8JsonReader reader) {
    if (state == State.AFTER_ELEMENT) {
      state = reader.consumeNextCommaOrEndArray() ? State.AFTER_COMMA : State.OUTSIDE_ARRAY;
    } else if (state == State.OUTSIDE_ARRAY && reader.consumeToken('[')) {
      state = State.AFTER_BRACKET;
    } else if (state == State.AFTER_BRACKET && reader.consumeToken(']')) {
      state = State.OUTSIDE_ARRAY;
    } else {
      parser.readEvent(reader);
      if (mayContinue(reader.position())) {
        return false;
      }
      finishElement();
    }
    return true;
  }

  /** Rejects the current element alone if its end is known, as it is for an invalid value. */
  private void handleError(ForyJsonException error) throws IOException {
    int elementEnd =
        state == State.AFTER_ELEMENT || mayContinue(text.start + LOOKAHEAD_BYTES)
            ? -1
            : findElementEnd();
    if (elementEnd < 0 || mayContinue(elementEnd)) {
      readMoreText(JsonEventParser.describeError(error));
    } else {
      parser.rejectEvent(error, elementEnd);
      finishElement();
      text.start = elementEnd;
    }
  }

  /**
   * Returns the end of the element at text.start, or -1 if its syntax is invalid. Fory cannot
   * resume after invalid text or an inexact integer; as Latin-1, every byte is one valid character.
   */
  private int findElementEnd() throws IOException {
    try (JsonParser tokens =
        JsonEventParser.JACKSON_FACTORY.createParser(
            new InputStreamReader(
                new ByteArrayInputStream(text.bytes, text.start, text.end - text.start),
                ISO_8859_1))) {
      tokens.nextToken();
      tokens.skipChildren().finishToken();
      return text.start + (int) tokens.currentLocation().getCharOffset();
    } catch (JsonProcessingException e) {
      return -1;
    }
  }

  private boolean mayContinue(int offset) {
    return offset >= text.end && !text.isInputEnded();
  }

  private void finishElement() {
    event.finishRecord(++elementCount, sink, () -> "");
    state = state == State.OUTSIDE_ARRAY ? state : State.AFTER_ELEMENT;
  }

  /** Prepares to read the current element again, or refuses the input with reason. */
  private void readMoreText(String reason) throws IOException {
    if (text.isInputEnded()) {
      throw createRefusal(reason);
    }
    if (text.isFull()) {
      throw createRefusal(
          "%s, within the limit of %d bytes for an event"
              .formatted(reason, IngestLimits.MAX_RECORD_LENGTH));
    }
    event.clear();
    text.fillBuffer();
  }

  private ServiceException createRefusal(String reason) {
    return ServiceException.invalidRequest(
        "malformed_json", "Invalid JSON at event %d: %s".formatted(elementCount + 1, reason));
  }
}
