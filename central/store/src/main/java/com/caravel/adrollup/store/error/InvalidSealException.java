package com.caravel.adrollup.store.error;

/**
 * The files of a sealed day have the right hashes, but do not hold the rows that they stand for.
 */
public final class InvalidSealException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public InvalidSealException(String message, Throwable cause) {
    super(message, cause);
  }
}
