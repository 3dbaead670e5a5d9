package com.caravel.adrollup.model.event;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** The kind of an event. */
public enum EventType {
  IMPRESSION(0),
  CLICK(1),
  CONVERSION(2);

  public static final int COUNT = 3;
  private static final EventType[] BY_CODE = values();

  private final byte code;
  private final String apiName = name().toLowerCase(Locale.ROOT);

  EventType(int code) {
    this.code = (byte) code;
  }

  /** Returns the type whose {@link #getCode} is code. */
  public static EventType fromCode(int code) {
    return BY_CODE[code];
  }

  /** Returns the number in [0, COUNT) that stands for this type in columns and files. */
  public byte getCode() {
    return code;
  }

  /** Returns the name in the public API, such as {@code impression}. */
  @JsonValue
  public String getApiName() {
    return apiName;
  }
}
