package com.caravel.adrollup.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.caravel.adrollup.model.ByteSlices;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.apache.fory.json.ForyJson;
import org.apache.fory.json.ForyJsonException;
import org.apache.fory.json.reader.Utf8JsonReader;
import org.jspecify.annotations.Nullable;

/**
 * Copies JSON objects to an {@link EventRecord}. Fory's reader validates the syntax and the UTF-8,
 * and a string without escapes is then taken from the input as it is. Not thread-safe.
 */
final class JsonEventParser {
  static final JsonFactory JACKSON_FACTORY =
      JsonFactory.builder()
          // Fory validates strings; an element with a control character still has an end.
          .enable(JsonReadFeature.ALLOW_UNESCAPED_CONTROL_CHARS)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(IngestLimits.MAX_NESTING_DEPTH)
                  .build())
          .build();

  private static final Pattern ENCODING_ERROR = Pattern.compile("UTF-8|surrogate");
  private static final Pattern INEXACT_INTEGER_ERROR =
      Pattern.compile("Expected integer|Long overflow");

  private final ForyJson fory =
      ForyJson.builder()
          .withCodegen(false)
          .withAsyncCompilation(false)
          .withConcurrencyLevel(1)
          .withMaxCachedFieldNames(0)
          .maxDepth(IngestLimits.MAX_NESTING_DEPTH - 1)
          .build();
  private final EventRecord event;
  private final Map<String, JsonKey> keysByName = new HashMap<>();

  /** The predecessor of each object's first key. */
  private final JsonKey objectStart = new JsonKey("", null);

  private @Nullable ReadOptions options;
  private byte[] bytes = {};
  private int rangeEnd;

  /** The offset of the first backslash after the start of some earlier string, or rangeEnd. */
  private int nextEscape;

  /** The index of the field whose value is being read, or -1, and where that value starts. */
  private int fieldIndex;

  private int valueStart;

  /** Whether the input has had a number that is not a 64-bit integer. */
  private boolean hasDecimals;

  JsonEventParser(EventRecord event) {
    this.event = event;
  }

  void configure(ReadOptions newOptions) {
    hasDecimals = false;
    if (newOptions.equals(options)) {
      return;
    }
    options = newOptions;
    objectStart.successor = null;
    keysByName.clear();
    addKey(EventField.SAVED_AT_NAME, null);
    newOptions.schema().getFields().forEach(field -> addKey(field.getFieldName(), field));
    newOptions.fieldsBySourceName().forEach(this::addKey);
    newOptions.ignoredFields().forEach(name -> addKey(name, null));
  }

  JsonKey getObjectStart() {
    return objectStart;
  }

  /** Returns the key of a field or of an ignored name, or null if name is unknown. */
  @Nullable JsonKey findKey(String name) {
    return keysByName.get(name);
  }

  /**
   * Passes a reader of utf8[start, end) to action.
   *
   * @throws ForyJsonException if the JSON is invalid, or action leaves more than whitespace
   */
  void readRange(byte[] utf8, int start, int end, Consumer<Utf8JsonReader> action) {
    bytes = utf8;
    rangeEnd = end;
    nextEscape = -1;
    fory.readUtf8(
        utf8,
        start,
        end - start,
        reader -> {
          action.accept(reader);
          return true;
        });
  }

  /** Consumes one value, within {@link #readRange}. */
  void readEvent(Utf8JsonReader reader) {
    fieldIndex = -1;
    if (!reader.consumeNextToken('{')) {
      event.reject(
          new Rejection(
              "malformed_json", "The event is " + skipValue(reader) + "; expected a JSON object"));
    } else if (!reader.consumeNextToken('}')) {
      JsonKey previous = objectStart;
      do {
        // Producers repeat one key order, and comparing with the predicted key avoids hashing.
        JsonKey key = previous.successor;
        if (key == null || reader.peekToken() != '"' || !key.tryReadName(reader)) {
          key = readKey(reader);
          previous.successor = key;
        }
        reader.expectNextToken(':');
        if (key == null || key.field == null) {
          reader.skipValue();
        } else {
          readValue(reader, key.field);
        }
        previous = key == null ? previous : key;
      } while (reader.consumeNextCommaOrEndObject());
    }
  }

  /**
   * Returns whether the current event must be read again, because error is the input's first number
   * that is not a 64-bit integer. Fory cannot resume after one, and inspecting every number in
   * advance would slow the inputs that have none.
   */
  boolean tryEnableDecimals(ForyJsonException error) {
    if (hasDecimals || !INEXACT_INTEGER_ERROR.matcher(describeError(error)).find()) {
      return false;
    }
    hasDecimals = true;
    event.clear();
    return true;
  }

  /** Rejects a line that does not start a JSON object. */
  void rejectLine(String line) {
    String advice =
        line.startsWith("[")
            ? ". For a JSON array, use --format json or Content-Type application/json"
            : "";
    event.reject(
        new Rejection(
            "malformed_json",
            "The line is " + ErrorText.quote(line) + "; expected a JSON object" + advice));
  }

  /** Rejects the event that ends at eventEnd, for the error with which reading it failed. */
  void rejectEvent(ForyJsonException error, int eventEnd) {
    String reason = describeError(error);
    event.clear();
    if (fieldIndex >= 0 && valueStart < eventEnd) {
      EventField field = event.getSchema().getFields().get(fieldIndex);
      String rest = new String(bytes, valueStart, eventEnd - valueStart, UTF_8);
      if (rest.startsWith("\"")
          && (ENCODING_ERROR.matcher(reason).find() || rest.indexOf(Utf8Buffer.SUBSTITUTE) >= 0)) {
        event.reject(
            InvalidValueException.createInvalidText()
                .toRejection(field, ErrorText.quote(rest.split("\"", 3)[1])));
      }
    }
    event.reject(new Rejection("malformed_json", "Invalid JSON: " + reason));
  }

  /** Returns Fory's message without its position, which is relative to a buffer. */
  static String describeError(ForyJsonException error) {
    return String.valueOf(error.getMessage())
        .split(" at JSON position", 2)[0]
        .replace("Expected digit", "expected a value; JSON has no NaN, comments or trailing commas")
        .replace("Trailing content", "text follows the object; expected one event per line");
  }

  private @Nullable JsonKey readKey(Utf8JsonReader reader) {
    if (reader.peekToken() != '"') {
      throw new ForyJsonException("Expected a field name in double quotes");
    }
    String name = readString(reader);
    JsonKey key = keysByName.get(name);
    if (key == null) {
      event.rejectUnknownField(name);
    }
    return key;
  }

  private void readValue(Utf8JsonReader reader, EventField field) {
    char first = reader.peekToken();
    int start = reader.position();
    fieldIndex = field.index;
    valueStart = start;
    if (first == '"') {
      reader.skipValue();
      int end = reader.position();
      if (hasEscape(start, end)) {
        event.setText(field, unescapeString(start, end));
      } else {
        event.setUtf8(field, bytes, start + 1, end - 1);
      }
    } else if (first >= '-' && first <= '9') {
      if (field.kind.minValue <= field.kind.maxValue && (!hasDecimals || isShortInteger(start))) {
        event.setInteger(field, reader.readLongTokenValue());
      } else {
        readDecimal(reader, field);
      }
    } else if (reader.tryReadNullToken()) {
      event.setNull(field);
    } else if ((first == 't' || first == 'f') && field == EventField.VOID) {
      event.setVoid(reader.readBoolean());
    } else if ((first == 't' || first == 'f') && field.takesBooleanText()) {
      event.setText(field, Boolean.toString(reader.readBoolean()));
    } else {
      rejectValue(reader, field);
    }
    fieldIndex = -1;
  }

  private boolean isShortInteger(int start) {
    int end = start + 1;
    while (end < rangeEnd && bytes[end] >= '0' && bytes[end] <= '9') {
      end++;
    }
    return end - start < FieldValues.MAX_DIGIT_COUNT
        && end < rangeEnd
        && ".eE".indexOf(bytes[end]) < 0;
  }

  private void readDecimal(Utf8JsonReader reader, EventField field) {
    reader.skipValue();
    event.setNumber(field, new String(bytes, valueStart, reader.position() - valueStart, UTF_8));
  }

  private void rejectValue(Utf8JsonReader reader, EventField field) {
    String advice = reader.peekToken() == '{' ? " (pandas needs orient='records')" : "";
    event.reject(
        InvalidValueException.expecting(field.kind).toRejection(field, skipValue(reader) + advice));
  }

  /** Consumes the next value, and returns a description of it. */
  private String skipValue(Utf8JsonReader reader) {
    char first = reader.peekToken();
    if (first == '"') {
      return "the string " + ErrorText.quote(readString(reader));
    }
    int start = reader.position();
    reader.skipValue();
    String text = new String(bytes, start, reader.position() - start, UTF_8);
    return switch (first) {
      case '{' -> "an object";
      case '[' -> "an array";
      case 't', 'f', 'n' -> text;
      default -> "the number " + ErrorText.quote(text);
    };
  }

  private String readString(Utf8JsonReader reader) {
    int start = reader.position();
    reader.skipValue();
    int end = reader.position();
    return hasEscape(start, end)
        ? unescapeString(start, end)
        : new String(bytes, start + 1, end - start - 2, UTF_8);
  }

  private boolean hasEscape(int start, int end) {
    if (nextEscape < start) {
      nextEscape = ByteSlices.findByte(bytes, start, rangeEnd, '\\');
    }
    return nextEscape < end;
  }

  /** Uses Jackson, because Fory creates Strings only with access to the JDK's internals. */
  private String unescapeString(int start, int end) {
    try (JsonParser parser = JACKSON_FACTORY.createParser(bytes, start, end - start)) {
      return parser.nextTextValue();
    } catch (IOException e) {
      throw new ForyJsonException("Invalid escape", e);
    }
  }

  private void addKey(String name, @Nullable EventField field) {
    keysByName.put(name, new JsonKey(name, field));
  }
}
