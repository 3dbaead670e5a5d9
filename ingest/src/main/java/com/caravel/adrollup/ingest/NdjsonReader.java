package com.caravel.adrollup.ingest;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.Reader;
import java.nio.CharBuffer;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads one JSON object per line. A malformed line affects no other line. Not thread-safe.
 *
 * <p>One parser reads a run of well-formed lines, so the text is not searched for line ends first.
 * At any irregularity the line is parsed again alone, and a new run starts after it.
 */
final class NdjsonReader {
  private static final int CHUNK_CHARS = 32 << 10;

  private final JsonEventParser eventParser;
  private final EventRecord event;
  private final char[] chunkBuffer = new char[CHUNK_CHARS];
  private final Supplier<String> lineText = this::getLineText;

  /** The chunk buffer, or a larger one after a line that did not fit. */
  private char[] buffer = chunkBuffer;

  /** The number of the next line, which starts at buffer[lineStart]. */
  private long line;

  private int lineStart;

  /** The end of the complete lines in buffer. */
  private int chunkEnd;

  NdjsonReader(JsonEventParser eventParser, EventRecord event) {
    this.eventParser = eventParser;
    this.event = event;
  }

  void readLines(Reader text, EventSink sink) throws IOException {
    line = 1;
    int length = 0;
    int readCount;
    while ((readCount = text.read(buffer, length, buffer.length - length)) >= 0) {
      length += readCount;
      if (length == buffer.length) {
        length = drainFullBuffer(text, sink);
      }
    }
    parseChunk(length, sink);
    buffer = chunkBuffer;
  }

  /** Makes room in the full buffer, and returns the number of characters that remain in it. */
  private int drainFullBuffer(Reader text, EventSink sink) throws IOException {
    int length = buffer.length;
    int end = length;
    while (end > 0 && buffer[end - 1] != '\n') {
      end--;
    }
    if (end > 0) {
      parseChunk(end, sink);
      return moveToStart(end, length);
    }
    if (length < IngestLimits.MAX_RECORD_CHARS) {
      buffer = Arrays.copyOf(buffer, 2 * length);
      return length;
    }
    sink.rejectRecord(
        new LineError(
            line++,
            "line_too_long",
            "The line has "
                + IngestLimits.MAX_RECORD_CHARS
                + " characters or more; expected one event per line"),
        () -> "");
    return skipRestOfLine(text);
  }

  private int skipRestOfLine(Reader text) throws IOException {
    while ((chunkEnd = text.read(buffer)) >= 0) {
      int lineEnd = findLineEnd(0);
      if (lineEnd < chunkEnd) {
        return moveToStart(lineEnd + 1, chunkEnd);
      }
    }
    return 0;
  }

  private int moveToStart(int start, int end) {
    System.arraycopy(buffer, start, buffer, 0, end - start);
    return end - start;
  }

  private void parseChunk(int end, EventSink sink) throws IOException {
    lineStart = 0;
    chunkEnd = end;
    boolean isRunExpected = true;
    while (lineStart < chunkEnd) {
      if (isRunExpected) {
        parseRun(sink);
      }
      // Consecutive malformed lines are parsed once each, which bounds the cost of garbage.
      isRunExpected = lineStart < chunkEnd && parseSingleLine(sink);
    }
  }

  /** Consumes lines for as long as each holds exactly one JSON object. */
  private void parseRun(EventSink sink) throws IOException {
    int runStart = lineStart;
    long lineBeforeRun = line - 1;
    try (JsonParser parser =
        JsonEventParser.FACTORY.createParser(buffer, runStart, chunkEnd - runStart)) {
      while (parser.nextToken() == JsonToken.START_OBJECT) {
        eventParser.readEvent(parser);
        JsonLocation location = parser.currentLocation();
        int lineEnd = skipBlanks(runStart + (int) location.getCharOffset());
        if (lineBeforeRun + location.getLineNr() != line
            || (lineEnd < chunkEnd && buffer[lineEnd] != '\n')) {
          event.clear();
          return;
        }
        event.finishRecord(line, sink, lineText);
        advancePast(lineEnd);
      }
    } catch (JsonProcessingException e) {
      // The error may concern a later line that the parser ran into, so parseSingleLine reports it.
      event.clear();
    }
  }

  /** Consumes one line, and returns whether it was well-formed JSON. */
  private boolean parseSingleLine(EventSink sink) throws IOException {
    int start = skipBlanks(lineStart);
    int lineEnd = findLineEnd(start);
    String syntaxError = null;
    if (start < lineEnd) {
      syntaxError = parseObject(start, lineEnd);
      if (syntaxError != null) {
        event.clear();
        event.reject(new Rejection("malformed_json", syntaxError));
      }
      event.finishRecord(line, sink, lineText);
    }
    advancePast(lineEnd);
    return start < lineEnd && syntaxError == null;
  }

  /** Reads buffer[start, end) into the event, and returns its syntax error, or null. */
  private @Nullable String parseObject(int start, int end) throws IOException {
    if (buffer[start] != '{') {
      return "The line is "
          + ErrorText.quote(CharBuffer.wrap(buffer, start, end - start))
          + "; expected a JSON object";
    }
    try (JsonParser parser = JsonEventParser.FACTORY.createParser(buffer, start, end - start)) {
      parser.nextToken();
      eventParser.readEvent(parser);
      return parser.nextToken() == null
          ? null
          : "Text follows the JSON object; expected one event per line";
    } catch (JsonProcessingException e) {
      return "Invalid JSON: " + JsonEventParser.describeError(e);
    }
  }

  private void advancePast(int lineEnd) {
    line++;
    lineStart = lineEnd + 1;
  }

  private int skipBlanks(int start) {
    int position = start;
    while (position < chunkEnd
        && (buffer[position] == ' ' || buffer[position] == '\t' || buffer[position] == '\r')) {
      position++;
    }
    return position;
  }

  private int findLineEnd(int start) {
    int position = start;
    while (position < chunkEnd && buffer[position] != '\n') {
      position++;
    }
    return position;
  }

  private String getLineText() {
    return new String(buffer, lineStart, findLineEnd(lineStart) - lineStart).stripTrailing();
  }
}
