package com.caravel.adrollup.model.query;

import java.util.Locale;

/** Groups by a string that is not in an event's dimension tuples. */
public enum DerivedKey implements GroupKey {
  /** The event type's name. */
  TYPE,
  /** The advertiser's currency in the catalog, or the empty string. */
  CURRENCY;

  @Override
  public String getFieldName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
