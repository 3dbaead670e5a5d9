package com.caravel.adrollup.ingest;

import com.caravel.adrollup.model.ObjectPool;
import com.caravel.adrollup.model.error.ServiceException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PushbackReader;
import java.io.Reader;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;

/** Streams the records of a text of any size to a sink, in bounded memory. Thread-safe. */
public final class EventReader {
  /**
   * Stands for undecodable bytes. Valid text has no lone surrogate, so {@link EventRecord} rejects
   * exactly the record that holds it.
   */
  private static final String MALFORMED_INPUT_MARKER = String.valueOf(Character.MIN_LOW_SURROGATE);

  private static final int BYTE_ORDER_MARK = 0xFEFF;
  private static final ObjectPool<EventReader> POOL = new ObjectPool<>(EventReader::new);

  private final EventRecord event = new EventRecord(ReadOptions.DEFAULTS, EventRules.UNRESTRICTED);
  private final JsonEventParser jsonParser = new JsonEventParser(event);
  private final Utf8Buffer jsonText = new Utf8Buffer();

  private EventReader() {}

  /**
   * Reads input to its end, without closing it.
   *
   * @throws ServiceException if the boundaries of the remaining records cannot be determined
   */
  public static void readEvents(
      InputStream input,
      InputFormat format,
      Charset charset,
      ReadOptions options,
      EventRules rules,
      EventSink sink)
      throws IOException {
    EventReader reader = POOL.acquire();
    reader.event.configure(options, rules, format == InputFormat.CSV);
    reader.jsonParser.configure(options);
    switch (format) {
      case NDJSON ->
          new NdjsonReader(reader.jsonParser, reader.event, reader.jsonText.open(input, charset))
              .readLines(sink);
      case JSON ->
          new JsonDocumentReader(
                  reader.jsonParser, reader.event, reader.jsonText.open(input, charset), sink)
              .readElements();
      case CSV ->
          CsvEventReader.readRecords(decodeText(input, charset), options, reader.event, sink);
    }
    reader.jsonText.releaseInput();
    POOL.release(reader);
  }

  static CharsetDecoder createDecoder(Charset charset) {
    return charset
        .newDecoder()
        .onMalformedInput(CodingErrorAction.REPLACE)
        .onUnmappableCharacter(CodingErrorAction.REPLACE)
        .replaceWith(MALFORMED_INPUT_MARKER);
  }

  private static Reader decodeText(InputStream input, Charset charset) throws IOException {
    PushbackReader text = new PushbackReader(new InputStreamReader(input, createDecoder(charset)));
    int firstChar = text.read();
    if (firstChar >= 0 && firstChar != BYTE_ORDER_MARK) {
      text.unread(firstChar);
    }
    return text;
  }
}
