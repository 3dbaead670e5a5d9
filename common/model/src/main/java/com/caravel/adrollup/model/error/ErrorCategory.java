package com.caravel.adrollup.model.error;

/** The kind of a failure. The server maps each category to one HTTP status. */
public enum ErrorCategory {
  INVALID_REQUEST,
  UNAUTHENTICATED,
  FORBIDDEN,
  NOT_FOUND,
  CONFLICT,
  /** What the request refers to has expired for good. */
  GONE,
  TOO_LARGE,
  UNSUPPORTED_MEDIA_TYPE,
  /** The node has no spare capacity; the same request can succeed later. */
  OVERLOADED,
  /** A node or data that the request needs is unavailable; the same request can succeed later. */
  UNAVAILABLE,
  INTERNAL
}
