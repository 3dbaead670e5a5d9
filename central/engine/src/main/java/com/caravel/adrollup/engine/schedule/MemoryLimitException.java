package com.caravel.adrollup.engine.schedule;

/** Thrown when a pass would exceed its reservation. The pass is then repeated in parts. */
public final class MemoryLimitException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public MemoryLimitException() {
    super("The groups exceed the memory reservation", null, false, false);
  }
}
