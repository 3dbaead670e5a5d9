package com.caravel.adrollup.server.http;

import com.caravel.adrollup.model.settings.Settings;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * The bounds on what clients may hold.
 *
 * @param idleTimeout the longest pause of a client, within a request or between requests
 * @param transferGracePeriod the time that a body may take beyond what minBytesPerSecond allows
 * @param minBytesPerSecond the lowest mean rate of a request or response body
 */
public record HttpLimits(
    Duration idleTimeout,
    Duration transferGracePeriod,
    long minBytesPerSecond,
    int maxConnections) {
  /** Large enough for a token that lists 2,000 advertisers. */
  static final int MAX_HEADER_BYTES = 64 << 10;

  public static HttpLimits fromSettings(Settings settings) {
    return new HttpLimits(
        settings.get(HttpSettings.IDLE_TIMEOUT), Duration.ofSeconds(15), 16 << 10, 10_000);
  }

  /** Returns the total time that the server may wait for a client to transfer byteCount bytes. */
  long getTransferTimeoutNanos(long byteCount) {
    return transferGracePeriod.toNanos()
        + TimeUnit.MILLISECONDS.toNanos(byteCount * 1000 / minBytesPerSecond);
  }
}
