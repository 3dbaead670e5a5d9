package com.caravel.adrollup.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.caravel.adrollup.model.ByteSlices;
import com.caravel.adrollup.model.error.ServiceException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import org.apache.fory.json.ForyJsonException;
import org.apache.fory.json.reader.Utf8JsonReader;

/**
 * Reads arrays of events, or bare events, of any total size. A record's line number is its position
 * among them. Not thread-safe.
 *
 * <p>Log shippers send one event per line as application/json, and repeat a refused request
 * forever. So outside an array, a syntax error rejects only the rest of its line.
 */
final class JsonDocumentReader {
  /** An error this close to the buffer's end is first assumed to be a truncated element. */
  private static final int LOOKAHEAD_BYTES = 4 << 10;

  /** Where the syntax of a JSON value ends: after the value if isValid, or else at its error. */
  private record SyntaxEnd(int offset, boolean isValid) {}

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
  private boolean hasBareElement;
  private boolean isAtStrayLine;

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
    if (state == State.OUTSIDE_ARRAY && text.bytes[text.start] != '{' && !isArrayStart()) {
      isAtStrayLine = true;
      throw new ForyJsonException("Expected an object or an array");
    } else if (state == State.AFTER_ELEMENT) {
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

  /** Distinguishes an array at text.start from a log line such as "[2027-01-08] INFO". */
  private boolean isArrayStart() {
    if (text.bytes[text.start] != '[') {
      return false;
    }
    int next = text.findNonWhitespace(text.start + 1, text.end);
    if (next < text.end
        && (text.bytes[next] == ']'
            || ((text.bytes[next] == '{' || text.bytes[next] == '[')
                && !hasBareElement
                && !isNextLineBareObject()))) {
      return true;
    }
    SyntaxEnd end = findSyntaxEnd();
    return end.isValid() || mayContinue(end.offset() + LOOKAHEAD_BYTES);
  }

  /** Returns whether the next line ends an object that no comma or bracket follows. */
  private boolean isNextLineBareObject() {
    int limit = Math.min(text.end, text.start + LOOKAHEAD_BYTES);
    int lineStart = Math.min(limit, ByteSlices.findByte(text.bytes, text.start, limit, '\n') + 1);
    int lineEnd = ByteSlices.findByte(text.bytes, lineStart, limit, '\n');
    int next = text.findNonWhitespace(lineEnd, limit);
    return (next == text.end || text.bytes[next] == '{')
        && new String(text.bytes, lineStart, lineEnd - lineStart, ISO_8859_1).strip().endsWith("}");
  }

  /** Rejects the current element alone if its end is known, as it is for an invalid value. */
  private void handleError(ForyJsonException error) throws IOException {
    if (isAtStrayLine) {
      isAtStrayLine = false;
      parser.rejectLine(new String(text.bytes, text.start, findLineEnd() - text.start, UTF_8));
      finishElement();
      text.skipLine();
      return;
    }
    if (parser.tryEnableDecimals(error)) {
      return;
    }
    String reason = JsonEventParser.describeError(error);
    if (state == State.AFTER_ELEMENT || mayContinue(text.start + LOOKAHEAD_BYTES)) {
      readMoreText(reason);
      return;
    }
    SyntaxEnd end = findSyntaxEnd();
    if (end.isValid() && !mayContinue(end.offset())) {
      parser.rejectEvent(error, end.offset());
      finishElement();
      text.start = end.offset();
    } else if (state == State.OUTSIDE_ARRAY
        && (text.isFull() || !mayContinue(end.offset() + LOOKAHEAD_BYTES))) {
      parser.rejectEvent(error, findLineEnd());
      finishElement();
      text.skipLine();
    } else {
      readMoreText(reason);
    }
  }

  private int findLineEnd() {
    return ByteSlices.findByte(text.bytes, text.start, text.end, '\n');
  }

  /**
   * Scans the value at text.start. Fory cannot resume after invalid text; as Latin-1, every byte is
   * one valid character.
   */
  private SyntaxEnd findSyntaxEnd() {
    try (JsonParser tokens =
        JsonEventParser.JACKSON_FACTORY.createParser(
            new InputStreamReader(
                new ByteArrayInputStream(text.bytes, text.start, text.end - text.start),
                ISO_8859_1))) {
      boolean isValid = true;
      try {
        tokens.nextToken();
        tokens.skipChildren().finishToken();
      } catch (JsonProcessingException e) {
        isValid = false;
      }
      return new SyntaxEnd(text.start + (int) tokens.currentLocation().getCharOffset(), isValid);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean mayContinue(int offset) {
    return offset >= text.end && !text.isInputEnded();
  }

  private void finishElement() {
    event.finishRecord(++elementCount, sink, () -> "");
    hasBareElement |= state == State.OUTSIDE_ARRAY;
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
