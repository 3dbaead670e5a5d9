package com.caravel.adrollup.store.error;

import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;

/** A file of the store is corrupt or missing, so another replica must answer for its days. */
public final class CorruptStoreException extends ServiceException {
  private static final long serialVersionUID = 1L;
  private static final long RETRY_AFTER_MS = 1_000;

  public CorruptStoreException(String message) {
    super(ErrorCategory.UNAVAILABLE, "replica_corrupt", message, RETRY_AFTER_MS);
  }
}
