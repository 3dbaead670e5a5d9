package com.caravel.adrollup.store.error;

/** A file of the store is corrupt or missing, so another replica must answer for its days. */
public final class CorruptStoreException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public CorruptStoreException(String message) {
    super(message);
  }
}
