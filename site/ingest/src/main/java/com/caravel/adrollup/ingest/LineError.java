package com.caravel.adrollup.ingest;

/**
 * One rejected record.
 *
 * @param line counts from 1: the record's first line, or its position in a JSON array
 */
public record LineError(long line, String code, String detail) {
  /** Returns whether the record has a field or a type that a schema could declare. */
  public boolean hasUnknownName() {
    return code.equals("unknown_field")
        || (code.equals("invalid_value") && detail.startsWith("type is "));
  }
}
