package com.caravel.adrollup.model.batch;

/** Signals that bytes are not an encoded batch of a supported version. */
public final class CorruptBatchException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public CorruptBatchException(String detail) {
    super("Corrupt event batch: " + detail);
  }

  CorruptBatchException(String detail, Throwable cause) {
    super("Corrupt event batch: " + detail, cause);
  }

  /** Returns value, or throws if it is outside [minimum, maximum]. */
  static int checkRange(String name, int value, int minimum, int maximum) {
    if (value < minimum || value > maximum) {
      throw new CorruptBatchException(
          "%s=%d is outside [%d, %d]".formatted(name, value, minimum, maximum));
    }
    return value;
  }
}
