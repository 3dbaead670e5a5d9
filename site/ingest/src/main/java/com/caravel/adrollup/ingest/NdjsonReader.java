package com.caravel.adrollup.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.caravel.adrollup.model.ByteSlices;
import java.io.IOException;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.apache.fory.json.ForyJsonException;

/** Reads one JSON object per line. A malformed line affects no other line. Not thread-safe. */
final class NdjsonReader {
  private static final Pattern CR_BETWEEN_OBJECTS = Pattern.compile("}[ \\t]*\\r\\s*\\{");
  private static final String CR_ADVICE =
      "The line has several objects that a carriage return (CR) separates, but lines must end with"
          + " LF or CRLF. Convert them, or use --format json or Content-Type application/json";

  private static final int MAX_BACKOFF_SHIFT = 5;

  /** The buffer is refilled below this many bytes, so that few lines are cut off at its end. */
  private static final int MIN_BUFFERED_BYTES = 2 << 10;

  private final JsonEventParser parser;
  private final FlatLineParser flatParser;
  private final EventRecord event;
  private final Utf8Buffer text;
  private final Supplier<String> lineText = this::getLineText;
  private int lineEnd;

  // After consecutive lines that are not flat, an exponential backoff skips the fast path.
  private int failureCount;
  private long nextAttemptLine;

  NdjsonReader(
      JsonEventParser parser, FlatLineParser flatParser, EventRecord event, Utf8Buffer text) {
    this.parser = parser;
    this.flatParser = flatParser;
    this.event = event;
    this.text = text;
  }

  void readLines(EventSink sink) throws IOException {
    for (long line = 1; text.start < text.end || !text.isInputEnded(); line++) {
      if (line < nextAttemptLine || !tryReadFlatLine(line, sink)) {
        readLine(line, sink);
      }
    }
  }

  private boolean tryReadFlatLine(long line, EventSink sink) throws IOException {
    if (text.end - text.start < MIN_BUFFERED_BYTES && !text.isInputEnded()) {
      text.fillBuffer();
    }
    lineEnd = flatParser.parseObject(text.bytes, text.start, text.end);
    if (lineEnd == FlatLineParser.UNSUPPORTED
        || !(lineEnd < text.end ? text.bytes[lineEnd] == '\n' : text.isInputEnded())) {
      event.clear();
      nextAttemptLine = line + (1 << Math.min(failureCount++ / 2, MAX_BACKOFF_SHIFT));
      return false;
    }
    failureCount = 0;
    event.finishRecord(line, sink, lineText);
    text.start = Math.min(lineEnd + 1, text.end);
    return true;
  }

  private void readLine(long line, EventSink sink) throws IOException {
    if (!findLineEnd()) {
      sink.rejectRecord(
          new LineError(
              line,
              "line_too_long",
              "The line has %d bytes or more; expected one event per line"
                  .formatted(IngestLimits.MAX_RECORD_LENGTH)),
          () -> "");
      text.skipLine();
      return;
    }
    int start = text.findNonWhitespace(text.start, lineEnd);
    if (start < lineEnd) {
      parseObject(start);
      event.finishRecord(line, sink, lineText);
    }
    text.start = Math.min(lineEnd + 1, text.end);
  }

  /** Buffers the next line and sets lineEnd, or returns false if the line is too long. */
  private boolean findLineEnd() throws IOException {
    while ((lineEnd = ByteSlices.findByte(text.bytes, text.start, text.end, '\n')) == text.end
        && !text.isInputEnded()) {
      if (text.isFull()) {
        return false;
      }
      text.fillBuffer();
    }
    return true;
  }

  private void parseObject(int start) {
    if (text.bytes[start] != '{') {
      parser.rejectLine(getLineText().stripLeading());
      return;
    }
    try {
      parser.readRange(text.bytes, start, lineEnd, parser::readEvent);
    } catch (ForyJsonException e) {
      if (parser.tryEnableDecimals(e)) {
        parseObject(start);
      } else if (CR_BETWEEN_OBJECTS.matcher(getLineText()).find()) {
        event.clear();
        event.reject(new Rejection("malformed_json", CR_ADVICE));
      } else {
        parser.rejectEvent(e, lineEnd);
      }
    }
  }

  private String getLineText() {
    return new String(text.bytes, text.start, lineEnd - text.start, UTF_8).stripTrailing();
  }
}
