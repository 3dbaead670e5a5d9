package com.caravel.adrollup.model.query;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.coverage.LogPosition;
import com.caravel.adrollup.model.coverage.PositionCodec;
import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.time.Zone;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A value of a JSON request with its path, such as {@code filters[0].op}. Each accessor returns the
 * value as one type, or throws an {@code invalid_query} error that names the path and the value.
 * Null and absent values are equivalent.
 */
public record RequestValue(String path, JsonNode node) {
  private static final ObjectReader READER =
      Json.MAPPER
          .reader()
          .with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .with(StreamReadFeature.STRICT_DUPLICATE_DETECTION);

  private static final int MAX_QUOTED_LENGTH = 120;
  private static final int MAX_NUMBER_DIGITS = 100;

  /** Parses the remaining bytes of the heap buffer {@code body}. */
  public static RequestValue parseBody(ByteBuffer body) {
    if (body.remaining() > QueryLimits.MAX_REQUEST_BYTES) {
      throw new ServiceException(
          ErrorCategory.TOO_LARGE,
          "request_too_large",
          "The request has %d bytes, above the limit of %d"
              .formatted(body.remaining(), QueryLimits.MAX_REQUEST_BYTES));
    }
    return parseTrustedBody(body);
  }

  /** Parses a request that another node has rewritten, to which the size limit does not apply. */
  public static RequestValue parseTrustedBody(ByteBuffer body) {
    try {
      return new RequestValue(
          "",
          READER.readTree(body.array(), body.arrayOffset() + body.position(), body.remaining()));
    } catch (IOException | NumberFormatException e) {
      throw ServiceException.invalidRequest(
          "invalid_json", "The request is not valid JSON: " + describeSyntaxError(e));
    }
  }

  public boolean isPresent() {
    return !node.isMissingNode() && !node.isNull();
  }

  /** Returns the batches of a log position, or null if the value is of another kind. */
  @Nullable LogPosition findPosition() {
    if (!node.isTextual() || !PositionCodec.isPosition(node.textValue())) {
      return null;
    }
    try {
      return PositionCodec.decodePosition(node.textValue());
    } catch (IllegalArgumentException e) {
      throw createMismatchError("log positions joined by commas (%s)".formatted(e.getMessage()));
    }
  }

  public RequestValue getField(String name) {
    return new RequestValue(path.isEmpty() ? name : path + "." + name, node.path(name));
  }

  /** Checks that this is an object whose field names are all in {@code knownNames}. */
  public void checkFields(Collection<String> knownNames) {
    if (!node.isObject()) {
      throw createMismatchError("a JSON object");
    }
    for (Map.Entry<String, JsonNode> field : node.properties()) {
      if (!knownNames.contains(field.getKey())) {
        throw ServiceException.invalidRequest(
            "unknown_field",
            "Unknown field '%s'. The fields are: %s"
                .formatted(
                    abbreviateText(getField(field.getKey()).path), String.join(", ", knownNames)));
      }
    }
  }

  /** Converts each element of an array. An absent value has no elements. */
  public <T> List<T> mapElements(Function<RequestValue, T> converter) {
    if (isPresent() && !node.isArray()) {
      throw createMismatchError("an array");
    }
    List<T> elements = new ArrayList<>(node.size());
    for (int index = 0; index < node.size(); index++) {
      elements.add(converter.apply(new RequestValue(path + "[" + index + "]", node.get(index))));
    }
    return elements;
  }

  /** Returns a boolean, or false if the value is absent. */
  public boolean asFlag() {
    if (isPresent() && !node.isBoolean()) {
      throw createMismatchError("true or false");
    }
    return node.booleanValue();
  }

  public String asText() {
    if (!node.isTextual()) {
      throw createMismatchError("a string");
    }
    String text = node.textValue();
    if (text.codePoints()
        .anyMatch(codePoint -> Character.getType(codePoint) == Character.SURROGATE)) {
      throw createMismatchError("a string without unpaired surrogates");
    }
    return text;
  }

  /** Returns the value that {@code choices} has for this string. */
  public <T> T asChoice(Map<String, T> choices) {
    T choice = node.isTextual() ? choices.get(node.textValue()) : null;
    if (choice == null) {
      throw createMismatchError("one of " + String.join(", ", choices.keySet()));
    }
    return choice;
  }

  /** Returns an integer of at least {@code minimum}, given as a number or a decimal string. */
  public long asInteger(long minimum) {
    return parseInteger(minimum, Long.MAX_VALUE);
  }

  /**
   * Returns an integer from 1 to {@code maximum}, or {@code defaultValue} if the value is absent.
   */
  public int asCount(int defaultValue, int maximum) {
    return isPresent() ? asInteger(1, maximum) : defaultValue;
  }

  /** Returns an integer from {@code minimum} to {@code maximum}. */
  public int asInteger(int minimum, int maximum) {
    return (int) parseInteger(minimum, maximum);
  }

  /** Returns an exact number, given as a number or a decimal string. */
  public BigDecimal asDecimal() {
    String expected = "a number of at most " + MAX_NUMBER_DIGITS + " digits";
    if (!(node.isNumber() || node.isTextual()) || node.asText().length() > 2 * MAX_NUMBER_DIGITS) {
      throw createMismatchError(expected);
    }
    try {
      BigDecimal value = new BigDecimal(node.asText());
      if (Math.max(value.precision(), Math.abs((long) value.scale())) > MAX_NUMBER_DIGITS) {
        throw createMismatchError(expected);
      }
      return value;
    } catch (NumberFormatException e) {
      throw createMismatchError(expected);
    }
  }

  /**
   * Returns epoch milliseconds, rounded down as event times are. A date or a time without an offset
   * is in {@code zone}.
   */
  public long asTimeMs(Zone zone) {
    return RequestTimes.parseInstant(this, zone).toEpochMilli();
  }

  /** Returns an error that says that this value is not {@code expected}. */
  public ServiceException createMismatchError(String expected) {
    String subject = path.isEmpty() ? "The request" : "Field '" + path + "'";
    String actual = node.isMissingNode() ? "missing" : abbreviateText(node.toString());
    return ServiceException.invalidRequest(
        "invalid_query", "%s is %s, expected %s".formatted(subject, actual, expected));
  }

  private long parseInteger(long minimum, long maximum) {
    try {
      long value = Long.parseLong(node.asText());
      if (node.isFloatingPointNumber() || value < minimum || value > maximum) {
        throw createIntegerError(minimum, maximum);
      }
      return value;
    } catch (NumberFormatException e) {
      throw createIntegerError(minimum, maximum);
    }
  }

  private ServiceException createIntegerError(long minimum, long maximum) {
    return createMismatchError("an integer from " + minimum + " to " + maximum);
  }

  private static String describeSyntaxError(Exception error) {
    if (!(error instanceof JsonProcessingException syntaxError)) {
      return String.valueOf(error.getMessage());
    }
    JsonLocation location = syntaxError.getLocation();
    return location == null
        ? syntaxError.getOriginalMessage()
        : "%s (line %d, column %d)"
            .formatted(
                syntaxError.getOriginalMessage(), location.getLineNr(), location.getColumnNr());
  }

  private static String abbreviateText(String text) {
    if (text.codePointCount(0, text.length()) <= MAX_QUOTED_LENGTH) {
      return text;
    }
    return text.substring(0, text.offsetByCodePoints(0, MAX_QUOTED_LENGTH)) + "...";
  }
}
