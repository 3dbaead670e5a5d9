package com.caravel.adrollup.model.schema;

import com.caravel.adrollup.model.error.ServiceException;

/** The errors about schemas and their fields. */
public final class SchemaErrors {
  private static final long RETRY_AFTER_MS = 1000;

  private SchemaErrors() {}

  /** Returns the refusal of a change of the schema. */
  public static ServiceException createInvalidError(String detail) {
    return ServiceException.invalidRequest("invalid_schema", "Invalid schema: " + detail);
  }

  /** Returns the retryable error of a node whose topology does not have subject as active yet. */
  public static ServiceException createOutdatedError(String subject) {
    return ServiceException.unavailable(
        "schema_outdated",
        "The declaration of %s has not reached this node, or 'adrollup schema apply' has not finished"
            .formatted(subject),
        RETRY_AFTER_MS);
  }
}
