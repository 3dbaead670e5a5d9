package com.caravel.adrollup.model.schema;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** How far a declared field may be used. */
public enum FieldState {
  /**
   * Some site may not know the field yet. Reports do not have it. A site asks its sender to retry,
   * because another site may already have a topology in which the field is active.
   */
  STAGED,

  ACTIVE,

  /** Hidden from reports and listings, but still accepted, stored and hashed. */
  RETIRED;

  @JsonValue
  public String getApiName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
