package com.caravel.adrollup.model.event;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The kind of an event. There is one instance for each code. Only a schema knows the name of a
 * declared type, so its JSON form is its code.
 */
public final class EventType implements Comparable<EventType> {
  public static final int BUILT_IN_COUNT = 3;
  public static final int MAX_COUNT = 16;

  /** The set of the built-in types, with a bit for each code. */
  public static final int BUILT_IN_MASK = (1 << BUILT_IN_COUNT) - 1;

  public static final EventType IMPRESSION = new EventType(0, "impression");
  public static final EventType CLICK = new EventType(1, "click");
  public static final EventType CONVERSION = new EventType(2, "conversion");
  public static final List<EventType> BUILT_IN = List.of(IMPRESSION, CLICK, CONVERSION);

  private static final EventType[] BY_CODE =
      IntStream.range(0, MAX_COUNT)
          .mapToObj(
              code -> code < BUILT_IN_COUNT ? BUILT_IN.get(code) : new EventType(code, "#" + code))
          .toArray(EventType[]::new);

  private final byte code;
  private final String name;

  private EventType(int code, String name) {
    this.code = (byte) code;
    this.name = name;
  }

  /** Returns the type whose {@link #getCode} is code. */
  public static EventType fromCode(int code) {
    return BY_CODE[code];
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  private static EventType fromJson(Object json) {
    return json instanceof Integer code
        ? fromCode(code)
        : BUILT_IN.stream()
            .filter(type -> type.name.equals(json))
            .findFirst()
            .orElseThrow(() -> new IllegalArgumentException("Unknown event type '" + json + "'"));
  }

  @JsonValue
  Object toJson() {
    return isDeclared() ? Integer.valueOf(code) : name;
  }

  /** Returns the number in [0, MAX_COUNT) that stands for this type in columns and files. */
  public byte getCode() {
    return code;
  }

  public boolean isDeclared() {
    return code >= BUILT_IN_COUNT;
  }

  /** Returns a built-in type's name in the public API, such as {@code impression}. */
  public String getApiName() {
    if (isDeclared()) {
      throw new IllegalStateException("Only a schema has the name of type=" + this);
    }
    return name;
  }

  @Override
  public int compareTo(EventType other) {
    return Integer.compare(code, other.code);
  }

  @Override
  public String toString() {
    return name;
  }
}
