package com.caravel.adrollup.model;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/** The JSON mapping of node messages, configuration files and API documents. */
public final class Json {
  /**
   * Maps record components to snake_case properties. Getters are not properties, so a record may
   * have derived accessors. Map entries are sorted, so that equal values have equal bytes.
   */
  public static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .accessorNaming(new RecordAccessorNaming())
          .enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  private static final ObjectReader MESSAGE_READER =
      MAPPER.reader().without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  private Json() {}

  /** Returns value as UTF-8 JSON. */
  public static byte[] toBytes(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Maps a parsed part of a node's response to type, and ignores unknown properties. */
  public static <T> T convertMessage(Object message, Class<T> type) {
    try {
      return MESSAGE_READER.treeToValue(MAPPER.valueToTree(message), type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Parses the remaining bytes of a heap buffer without changing its position. */
  public static <T> T fromBytes(ByteBuffer bytes, Class<T> type) throws IOException {
    return readValue(MAPPER.reader(), bytes, type);
  }

  /** Like {@link #fromBytes}, but ignores the properties that a node of a later release adds. */
  public static <T> T readMessage(ByteBuffer bytes, Class<T> type) throws IOException {
    return readValue(MESSAGE_READER, bytes, type);
  }

  private static <T> T readValue(ObjectReader reader, ByteBuffer bytes, Class<T> type)
      throws IOException {
    T value =
        reader
            .forType(type)
            .readValue(bytes.array(), bytes.arrayOffset() + bytes.position(), bytes.remaining());
    if (value == null) {
      throw new IOException(
          "Expected a JSON value of type %s, but found null".formatted(type.getSimpleName()));
    }
    return value;
  }
}
