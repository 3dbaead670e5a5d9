package com.caravel.adrollup.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.caravel.adrollup.ingest.EventField.Kind;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.event.Dimension;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.io.SerializedString;
import java.io.IOException;
import java.io.Reader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Copies JSON objects to an {@link EventRecord}, without a String per field. Not thread-safe. */
final class JsonEventParser {
  static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
          .disable(StreamReadFeature.AUTO_CLOSE_SOURCE)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(IngestLimits.MAX_NESTING_DEPTH)
                  .maxStringLength(IngestLimits.MAX_RECORD_CHARS)
                  .maxNameLength(Dimension.MAX_VALUE_BYTES)
                  .build())
          .build();

  private final EventRecord event;
  private final Map<String, Key> keysByName = new HashMap<>();

  /** The predecessor of each object's first key. */
  private final Key objectStart = new Key("", null);

  private @Nullable ReadOptions options;

  JsonEventParser(EventRecord event) {
    this.event = event;
  }

  void configure(ReadOptions newOptions) {
    if (newOptions.equals(options)) {
      return;
    }
    options = newOptions;
    objectStart.successor = null;
    keysByName.clear();
    EventField.ALL.forEach(field -> addKey(field.getFieldName(), field));
    newOptions.fieldsBySourceName().forEach(this::addKey);
    newOptions.ignoredFields().forEach(name -> addKey(name, null));
  }

  /** Reads arrays of events, or bare events. A record's line number is its position among them. */
  void readDocument(Reader text, EventSink sink) throws IOException {
    long position = 0;
    try (JsonParser parser = FACTORY.createParser(text)) {
      boolean isInArray = false;
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        if (token == (isInArray ? JsonToken.END_ARRAY : JsonToken.START_ARRAY)) {
          isInArray = !isInArray;
        } else {
          readEvent(parser);
          event.finishRecord(++position, sink, () -> "");
        }
      }
    } catch (JsonProcessingException e) {
      JsonLocation location = e.getLocation();
      throw ServiceException.invalidRequest(
          "malformed_json",
          "Invalid JSON at event "
              + (position + 1)
              + (location == null ? "" : " (" + location.offsetDescription() + ")")
              + ": "
              + describeError(e));
    }
  }

  /** Consumes the value that starts at parser's current token. */
  void readEvent(JsonParser parser) throws IOException {
    if (parser.currentToken() != JsonToken.START_OBJECT) {
      event.reject(
          new Rejection(
              "malformed_json", "The event is " + skipValue(parser) + "; expected a JSON object"));
      return;
    }
    Key previous = objectStart;
    while (true) {
      // Producers repeat one key order, and comparing with the predicted key avoids hashing.
      Key key = previous.successor;
      if (key == null || !parser.nextFieldName(key.name)) {
        if ((key == null ? parser.nextToken() : parser.currentToken()) != JsonToken.FIELD_NAME) {
          return;
        }
        key = keysByName.get(parser.currentName());
        previous.successor = key;
      }
      if (key == null) {
        event.rejectUnknownField(parser.currentName());
        readValue(parser, null);
      } else {
        readValue(parser, key.field);
        previous = key;
      }
    }
  }

  /** Returns Jackson's message without its hints about parser settings and source locations. */
  static String describeError(JsonProcessingException error) {
    String message = error.getOriginalMessage();
    for (String suffix : List.of(" (start marker", " (for ", ": enable `", ", from `")) {
      int suffixStart = message.indexOf(suffix);
      message = suffixStart < 0 ? message : message.substring(0, suffixStart);
    }
    // The round trip replaces lone surrogates, which a UTF-8 response cannot hold.
    return new String(message.getBytes(UTF_8), UTF_8);
  }

  private void readValue(JsonParser parser, @Nullable EventField field) throws IOException {
    JsonToken token = parser.nextToken();
    if (field == null) {
      parser.skipChildren();
    } else if (field.kind != Kind.BOOLEAN
        && (token == JsonToken.VALUE_STRING
            || (token == JsonToken.VALUE_NUMBER_INT && field.kind != Kind.STRING))) {
      char[] text = parser.getTextCharacters();
      int start = parser.getTextOffset();
      event.setText(field, text, start, start + parser.getTextLength());
    } else if (token == JsonToken.VALUE_NULL) {
      event.setNull(field);
    } else if (token.isBoolean() && field == EventField.VOID) {
      event.setVoid(token == JsonToken.VALUE_TRUE);
    } else {
      event.reject(
          InvalidValueException.expecting(field.kind).toRejection(field, skipValue(parser)));
    }
  }

  /** Consumes the current value, and returns a description of it. */
  private static String skipValue(JsonParser parser) throws IOException {
    String description =
        switch (parser.currentToken()) {
          case START_OBJECT -> "an object";
          case START_ARRAY -> "an array";
          case VALUE_STRING -> "the string " + ErrorText.quote(parser.getText());
          case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT ->
              "the number " + ErrorText.quote(parser.getText());
          default -> parser.getText();
        };
    parser.skipChildren();
    return description;
  }

  private void addKey(String name, @Nullable EventField field) {
    keysByName.put(name, new Key(name, field));
  }

  /** An accepted key, whose field is null if it is ignored. */
  private static final class Key {
    final SerializedString name;
    final @Nullable EventField field;

    /** The key that followed this one most recently. */
    @Nullable Key successor;

    Key(String name, @Nullable EventField field) {
      this.name = new SerializedString(name);
      this.field = field;
    }
  }
}
