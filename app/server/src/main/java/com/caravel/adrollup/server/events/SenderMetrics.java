package com.caravel.adrollup.server.events;

import com.caravel.adrollup.server.auth.Principal;
import com.caravel.adrollup.server.metrics.FailureCounter;
import com.caravel.adrollup.server.metrics.MetricSink;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Exports why events are rejected, and when the tokens of senders expire. Thread-safe. */
final class SenderMetrics {
  private static final int MAX_TOKEN_COUNT = 1000;

  /** How long a token's series outlasts its last use. */
  private static final Duration TOKEN_RETENTION = Duration.ofHours(1);

  private record TokenKey(String subject, String tokenId) {}

  private final Map<String, FailureCounter> rejectionsByCode = new ConcurrentHashMap<>();
  private final Cache<TokenKey, Principal> tokensInUse =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(MAX_TOKEN_COUNT)
          .expireAfterAccess(TOKEN_RETENTION)
          .build();

  void recordTokenUse(Principal principal) {
    TokenKey key = new TokenKey(principal.subject(), principal.tokenId());
    // A read takes no lock, unlike a write.
    Principal known = tokensInUse.getIfPresent(key);
    if (known == null || known.expiresAtMs() != principal.expiresAtMs()) {
      tokensInUse.put(key, principal);
    }
  }

  void recordRejections(Map<String, Integer> countsByCode) {
    countsByCode.forEach(
        (code, count) ->
            rejectionsByCode.computeIfAbsent(code, _ -> new FailureCounter()).addFailures(count));
  }

  void collectMetrics(MetricSink sink) {
    rejectionsByCode.forEach(
        (code, counter) -> {
          sink.addCounter(
              "adrollup_ingest_rejected_events_total",
              "Invalid events in requests that were answered with 422.",
              counter.getCount(),
              "code",
              code);
          sink.addGauge(
              "adrollup_ingest_last_rejection_timestamp_seconds",
              "When an event was last rejected.",
              counter.getLastTimeSeconds(),
              "code",
              code);
        });
    for (Principal token : tokensInUse.asMap().values()) {
      String[] labels = {"subject", token.subject(), "token_id", token.tokenId()};
      sink.addGauge(
          "adrollup_ingest_token_expiry_timestamp_seconds",
          "When a token that sent events within the last hour expires.",
          token.expiresAtMs() / 1e3,
          labels);
      sink.addGauge(
          "adrollup_ingest_token_lifetime_seconds",
          "The time from that token's issue to its expiry.",
          (token.expiresAtMs() - token.issuedAtMs()) / 1e3,
          labels);
    }
  }
}
