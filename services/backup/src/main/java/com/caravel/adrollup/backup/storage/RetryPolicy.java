package com.caravel.adrollup.backup.storage;

import com.caravel.adrollup.transport.ObjectStorage;
import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.Stream;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.exception.ApiCallTimeoutException;
import software.amazon.awssdk.core.exception.SdkException;

/**
 * Repeats an S3 request, with exponential backoff and full jitter. Unlike the SDK's strategies it
 * is bounded by time, and reports the last failure instead of a timeout.
 *
 * @param attemptTimeout bounds one attempt, the transfer of its body included
 * @param retryTimeout the time after which no further attempt starts
 */
record RetryPolicy(Duration attemptTimeout, Duration retryTimeout, Duration maxBackoff) {
  /** For a read that a client waits for. */
  static final RetryPolicy INTERACTIVE =
      new RetryPolicy(Duration.ofSeconds(4), Duration.ofSeconds(6), Duration.ofSeconds(1));

  /** Every command starts with a listing, so a wrong URL is reported after this timeout. */
  static final RetryPolicy LISTING =
      new RetryPolicy(Duration.ofSeconds(15), Duration.ofSeconds(20), Duration.ofSeconds(3));

  static final RetryPolicy BULK =
      new RetryPolicy(Duration.ofMinutes(2), Duration.ofMinutes(5), Duration.ofSeconds(20));

  private static final long FIRST_BACKOFF_MS = 50;
  private static final Set<Integer> TRANSIENT_STATUSES = Set.of(408, 429, 500, 502, 503, 504);
  private static final Set<String> TRANSIENT_CODES =
      Set.of("BadDigest", "ExpiredToken", "IncompleteBody", "OperationAborted", "RequestTimeout");

  /** Returns the result of request, which gets the configuration of one attempt. */
  <T> T sendRequest(String url, Function<AwsRequestOverrideConfiguration, T> request)
      throws IOException {
    var attempt = AwsRequestOverrideConfiguration.builder().apiCallTimeout(attemptTimeout).build();
    long deadlineNs = System.nanoTime() + retryTimeout.toNanos();
    for (long backoffMs = FIRST_BACKOFF_MS;
        ;
        backoffMs = Math.min(2 * backoffMs, maxBackoff.toMillis())) {
      try {
        return request.apply(attempt);
      } catch (SdkException | UncheckedIOException e) {
        if (!isTransient(e) || System.nanoTime() - deadlineNs >= 0) {
          throw convertFailure(url, e);
        }
      }
      try {
        Thread.sleep(ThreadLocalRandom.current().nextLong(backoffMs));
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("Interrupted while requesting " + url);
      }
    }
  }

  private static boolean isTransient(RuntimeException failure) {
    if (failure instanceof AwsServiceException answer) {
      return TRANSIENT_STATUSES.contains(answer.statusCode())
          || answer.isThrottlingException()
          || TRANSIENT_CODES.contains(getErrorCode(answer));
    }
    List<Throwable> causes =
        Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause).toList();
    return failure instanceof ApiCallTimeoutException
        // The SDK has no type for a header or body that it cannot parse, such as a truncated one.
        || String.valueOf(failure.getMessage()).startsWith("Unable to unmarshall response")
        || (causes.stream().anyMatch(IOException.class::isInstance)
            && causes.stream().noneMatch(CertificateException.class::isInstance));
  }

  private static IOException convertFailure(String url, RuntimeException failure) {
    String message = "The request for %s failed: %s".formatted(url, failure.getMessage());
    return switch (failure) {
      case AwsServiceException answer when answer.isThrottlingException() ->
          new ObjectStorage.ThrottledException(message, failure);
      case AwsServiceException answer when answer.statusCode() == 404 ->
          new NoSuchFileException(message);
      case AwsServiceException answer when answer.statusCode() == 416 -> new EOFException(message);
      default -> new IOException(message, failure);
    };
  }

  private static String getErrorCode(AwsServiceException answer) {
    return answer.awsErrorDetails() == null
        ? ""
        : String.valueOf(answer.awsErrorDetails().errorCode());
  }
}
