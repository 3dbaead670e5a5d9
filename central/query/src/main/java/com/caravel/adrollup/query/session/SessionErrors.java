package com.caravel.adrollup.query.session;

import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.query.admission.AdmissionErrors;
import com.caravel.adrollup.query.result.Completeness;
import com.caravel.adrollup.transport.Futures;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Creates and classifies the failures of sessions. */
public final class SessionErrors {
  static final String SHARD_UNAVAILABLE = "shard_unavailable";
  static final String REPLICA_CORRUPT = "replica_corrupt";
  static final String REPLICA_LAGGING = "replica_lagging";
  static final String REPLICA_STALE = "replica_stale";
  static final String BATCH_MISSING = "batch_missing";
  private static final String SESSION_LOST = "session_lost";
  private static final String RESTART_REQUESTED = "restart_requested";
  private static final String SNAPSHOT_REVOKED = "snapshot_revoked";

  private SessionErrors() {}

  public static ServiceException createCancelledError() {
    return new ServiceException(
        ErrorCategory.CONFLICT, "query_cancelled", "The query was cancelled");
  }

  /** Returns the error of a replica that is too old for one request, which another may answer. */
  public static ServiceException createLagError(String nodeName) {
    return ServiceException.unavailable(
        REPLICA_LAGGING,
        "node=%s lacks events that the first page of the cursor read".formatted(nodeName),
        ShardProtocol.RETRY_AFTER_MS);
  }

  /**
   * Like {@link #createLagError}, for a replica that has caught up since its start. If every
   * replica of a shard returns it, the one that had the batch has lost it, and the site cannot
   * supply it.
   */
  public static ServiceException createMissingBatchError(String nodeName) {
    return ServiceException.unavailable(
        BATCH_MISSING, createLagError(nodeName).getDetail(), ShardProtocol.RETRY_AFTER_MS);
  }

  /**
   * Returns the error with which a query's body starts itself again on a new session. That is no
   * new attempt and needs no admission, so the body must bound its use.
   */
  public static ServiceException createRestartRequest(String reason) {
    return new ServiceException(ErrorCategory.CONFLICT, RESTART_REQUESTED, reason);
  }

  public static boolean isRestartRequest(Throwable failure) {
    return hasCode(failure, RESTART_REQUESTED);
  }

  /** Returns the error after which a query starts again, in a session that is not revocable. */
  static ServiceException createRevocationError(String nodeName) {
    return new ServiceException(
        ErrorCategory.CONFLICT,
        SNAPSHOT_REVOKED,
        "node=%s has revoked the query's snapshot".formatted(nodeName));
  }

  public static boolean isRevocation(Throwable failure) {
    return hasCode(failure, SNAPSHOT_REVOKED);
  }

  static ServiceException createStaleError(String nodeName) {
    return ServiceException.unavailable(
        REPLICA_STALE,
        "The answer of node=%s would be partial".formatted(nodeName),
        ShardProtocol.RETRY_AFTER_MS);
  }

  /** Returns whether other queries should avoid the node that failed with {@code failure}. */
  static boolean isNodeFailure(Throwable failure) {
    return !hasCategory(failure, ErrorCategory.OVERLOADED)
        && !isCorruption(failure)
        && !hasCode(failure, REPLICA_LAGGING)
        && !hasCode(failure, BATCH_MISSING);
  }

  /** Returns whether a pinned snapshot was lost, so that the query must start again. */
  public static boolean isSessionLost(Throwable failure) {
    return hasCode(failure, SESSION_LOST);
  }

  /** Returns whether nodes were unreachable or busy, so that the same query can succeed later. */
  public static boolean isTransient(Throwable failure) {
    return isSessionLost(failure)
        || hasCategory(failure, ErrorCategory.OVERLOADED)
        || hasCode(failure, SHARD_UNAVAILABLE);
  }

  public static boolean hasCode(Throwable failure, String code) {
    return Futures.unwrap(failure) instanceof ServiceException error
        && error.getCode().equals(code);
  }

  /** Returns whether a replica cannot read one of the query's days. It may still serve others. */
  static boolean isCorruption(Throwable failure) {
    return hasCode(failure, REPLICA_CORRUPT);
  }

  public static boolean hasCategory(Throwable failure, ErrorCategory category) {
    return Futures.unwrap(failure) instanceof ServiceException error
        && error.getCategory() == category;
  }

  /** Returns whether another replica may succeed where one failed with {@code failure}. */
  static boolean allowsFailover(Throwable failure) {
    if (!(Futures.unwrap(failure) instanceof ServiceException error)) {
      return true;
    }
    return switch (error.getCategory()) {
      case OVERLOADED, INTERNAL -> true;
      case UNAVAILABLE ->
          !error.getCode().equals(Completeness.WATERMARK_NOT_REACHED)
              && !error.getCode().equals(AdmissionErrors.QUERY_TIMEOUT);
      default -> false;
    };
  }

  static ServiceException createSessionLostError(String nodeName, String reason) {
    return ServiceException.unavailable(
        SESSION_LOST,
        "The query lost its snapshot on node=%s: %s".formatted(nodeName, reason),
        ShardProtocol.RETRY_AFTER_MS);
  }

  static ServiceException createMemoryError(String nodeName, String purpose) {
    return ServiceException.overloaded(
        "query_memory_exhausted",
        "Other queries hold the memory for %s on node=%s".formatted(purpose, nodeName),
        ShardProtocol.RETRY_AFTER_MS);
  }

  /** Summarizes the failures of all nodes that could answer for {@code shards}. */
  static Throwable combineFailures(List<Shard> shards, Map<String, Throwable> failuresByNode) {
    for (ErrorCategory category : List.of(ErrorCategory.OVERLOADED, ErrorCategory.INTERNAL)) {
      for (Throwable failure : failuresByNode.values()) {
        if (hasCategory(failure, category)) {
          return failure;
        }
      }
    }
    if (shards.stream()
        .flatMap(shard -> shard.replicas().stream())
        .map(failuresByNode::get)
        .allMatch(failure -> failure != null && hasCode(failure, BATCH_MISSING))) {
      return new ServiceException(
          ErrorCategory.GONE,
          "cursor_expired",
          "The first page of the cursor read unacknowledged events that no replica has any more. Start again without a cursor.");
    }
    String reasons =
        failuresByNode.entrySet().stream()
            .map(entry -> entry.getKey() + ": " + describeFailure(entry.getValue()))
            .collect(Collectors.joining("; "));
    return ServiceException.unavailable(
        SHARD_UNAVAILABLE,
        "No replica can answer for the shards %s (%s)"
            .formatted(shards.stream().map(Shard::id).toList(), reasons),
        ShardProtocol.RETRY_AFTER_MS);
  }

  static String describeFailure(Throwable failure) {
    Throwable cause = Futures.unwrap(failure);
    return Objects.requireNonNullElse(cause.getMessage(), cause.getClass().getSimpleName());
  }
}
