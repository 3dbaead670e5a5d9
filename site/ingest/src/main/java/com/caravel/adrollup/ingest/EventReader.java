package com.caravel.adrollup.ingest;

import com.caravel.adrollup.model.ObjectPool;
import com.caravel.adrollup.model.error.ServiceException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;
import java.util.function.Consumer;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;

/** Streams the records of a text of any size to a sink, in bounded memory. Thread-safe. */
public final class EventReader {
  /**
   * Stands for undecodable bytes. Valid text has no lone surrogate, so {@link EventRecord} rejects
   * exactly the record that holds it.
   */
  private static final String MALFORMED_INPUT_MARKER = String.valueOf(Character.MIN_LOW_SURROGATE);

  private static final ObjectPool<EventReader> POOL = new ObjectPool<>(EventReader::new);

  private final EventRecord event = new EventRecord(ReadOptions.DEFAULTS, EventRules.UNRESTRICTED);
  private final JsonEventParser jsonParser = new JsonEventParser(event);
  private final FlatLineParser flatParser = new FlatLineParser(jsonParser, event);
  private final Utf8Buffer jsonText = new Utf8Buffer();

  private EventReader() {}

  /**
   * Reads content to its end, without closing it. A byte order mark overrides statedCharset.
   *
   * @throws ServiceException if the boundaries of the remaining records cannot be determined
   */
  public static void readEvents(
      InputStream content,
      InputFormat format,
      Charset statedCharset,
      ReadOptions options,
      EventRules rules,
      EventSink sink,
      Consumer<String> warningHandler)
      throws IOException {
    readEvents(
        content,
        /* mayBeTruncated= */ false,
        format,
        statedCharset,
        options,
        rules,
        sink,
        warningHandler);
  }

  /** If mayBeTruncated, rejects a last CSV row that is not provably complete. */
  static void readEvents(
      InputStream content,
      boolean mayBeTruncated,
      InputFormat format,
      Charset statedCharset,
      ReadOptions options,
      EventRules rules,
      EventSink sink,
      Consumer<String> warningHandler)
      throws IOException {
    BOMInputStream input =
        BOMInputStream.builder()
            .setInputStream(content)
            .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
            .get();
    Charset charset = input.hasBOM() ? Charset.forName(input.getBOMCharsetName()) : statedCharset;
    EventReader reader = POOL.acquire();
    reader.event.configure(options, rules);
    reader.jsonParser.configure(options);
    reader.flatParser.configure(options);
    switch (format) {
      case NDJSON ->
          new NdjsonReader(
                  reader.jsonParser,
                  reader.flatParser,
                  reader.event,
                  reader.jsonText.open(input, charset))
              .readLines(sink);
      case JSON ->
          new JsonDocumentReader(
                  reader.jsonParser, reader.event, reader.jsonText.open(input, charset), sink)
              .readElements();
      case CSV ->
          CsvEventReader.readRecords(
              new InputStreamReader(input, createDecoder(charset)),
              mayBeTruncated,
              options,
              reader.event,
              sink,
              warningHandler);
      case COLUMNAR ->
          new ColumnarEventReader(ColumnarEventReader.readBatch(input, options), reader.event)
              .readRows(rules, sink);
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
}
