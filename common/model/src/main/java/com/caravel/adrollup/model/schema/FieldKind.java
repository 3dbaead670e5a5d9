package com.caravel.adrollup.model.schema;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What a declared field is. A field never changes its kind. */
public enum FieldKind {
  STRING("a string dimension"),
  INTEGER("an integer dimension"),
  EVENT_TYPE("an event type"),
  MONEY("an amount of money"),
  QUANTITY("an amount that is not money"),
  METRIC("a metric");

  private final String description;

  FieldKind(String description) {
    this.description = description;
  }

  public boolean isDimension() {
    return this == STRING || this == INTEGER;
  }

  public boolean isAmount() {
    return this == MONEY || this == QUANTITY;
  }

  /** Returns a noun phrase for error messages. */
  public String getDescription() {
    return description;
  }

  @JsonValue
  public String getApiName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
