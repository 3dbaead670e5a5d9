package com.caravel.adrollup.ingest;

/** Signals that text is not a value of its field. The message completes "field is 'text'; ". */
final class InvalidValueException extends Exception {
  private static final long serialVersionUID = 1L;

  private final String code;

  InvalidValueException(String code, String reason) {
    super(reason, null, false, false);
    this.code = code;
  }

  static InvalidValueException expecting(EventField.Kind kind) {
    return new InvalidValueException(
        kind == EventField.Kind.TIME ? "invalid_event_time" : "invalid_value",
        "expected " + kind.description);
  }

  static InvalidValueException createInvalidText() {
    return new InvalidValueException(
        "invalid_text",
        "it has bytes that are not valid UTF-8 (or the stated charset), or a lone surrogate");
  }

  Rejection toRejection(EventField field, String valueDescription) {
    return new Rejection(
        code, field.getFieldName() + " is " + valueDescription + "; " + getMessage());
  }
}
