package com.caravel.adrollup.query.coordinator;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.transport.Futures;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;

/** How a query ended. */
public enum QueryOutcome {
  ANSWERED,
  /** Admission control refused it. */
  REFUSED,
  /** A shard was unreachable, the timeout passed, or a completeness requirement was not met. */
  UNAVAILABLE,
  /** Its client disconnected, or an operator cancelled it. */
  CANCELLED,
  /** It was invalid, or its result was too large. */
  REJECTED,
  FAILED;

  static QueryOutcome classifyFailure(@Nullable Throwable failure) {
    return switch (failure == null ? null : Futures.unwrap(failure)) {
      case null -> ANSWERED;
      case CancellationException _ -> CANCELLED;
      case ServiceException error ->
          switch (error.getCategory()) {
            case OVERLOADED -> REFUSED;
            case UNAVAILABLE -> UNAVAILABLE;
            case CONFLICT -> CANCELLED;
            case INTERNAL -> FAILED;
            default -> REJECTED;
          };
      default -> FAILED;
    };
  }

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
