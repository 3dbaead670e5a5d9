package com.caravel.adrollup.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.caravel.adrollup.model.ByteSlices;
import java.io.IOException;
import java.util.function.Supplier;
import org.apache.fory.json.ForyJsonException;

/** Reads one JSON object per line. A malformed line affects no other line. Not thread-safe. */
final class NdjsonReader {
  private final JsonEventParser parser;
  private final EventRecord event;
  private final Utf8Buffer text;
  private final Supplier<String> lineText = this::getLineText;
  private int lineEnd;

  NdjsonReader(JsonEventParser parser, EventRecord event, Utf8Buffer text) {
    this.parser = parser;
    this.event = event;
    this.text = text;
  }

  void readLines(EventSink sink) throws IOException {
    for (long line = 1; text.start < text.end || !text.isInputEnded(); line++) {
      readLine(line, sink);
    }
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
      do {
        text.start = text.end;
      } while (!findLineEnd());
    } else {
      int start = skipBlanks();
      if (start < lineEnd) {
        parseObject(start);
        event.finishRecord(line, sink, lineText);
      }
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
      event.reject(
          new Rejection(
              "malformed_json",
              "The line is "
                  + ErrorText.quote(getLineText().stripLeading())
                  + "; expected a JSON object"));
      return;
    }
    try {
      parser.readRange(text.bytes, start, lineEnd, parser::readEvent);
    } catch (ForyJsonException e) {
      parser.rejectEvent(e, lineEnd);
    }
  }

  private int skipBlanks() {
    int offset = text.start;
    while (offset < lineEnd
        && (text.bytes[offset] == ' '
            || text.bytes[offset] == '\t'
            || text.bytes[offset] == '\r')) {
      offset++;
    }
    return offset;
  }

  private String getLineText() {
    return new String(text.bytes, text.start, lineEnd - text.start, UTF_8).stripTrailing();
  }
}
