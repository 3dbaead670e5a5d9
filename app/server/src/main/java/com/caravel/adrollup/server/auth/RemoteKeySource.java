package com.caravel.adrollup.server.auth;

import com.caravel.adrollup.model.error.ServiceException;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSelector;
import com.nimbusds.jose.jwk.source.JWKSource;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.jwk.source.OutageTolerantJWKSetSource;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import java.io.UncheckedIOException;
import java.net.MalformedURLException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The keys that an identity provider publishes. They are fetched again when they are older than
 * {@link #MAX_AGE_MS} or a token names an unknown key. While fetching fails, the last keys stay
 * trusted for {@link #MAX_OUTAGE_MS}. Thread-safe.
 */
final class RemoteKeySource implements JWKSource<SecurityContext> {
  static final long MAX_AGE_MS = 300_000;

  private static final Logger LOGGER = LoggerFactory.getLogger(RemoteKeySource.class);
  private static final long MAX_OUTAGE_MS = Duration.ofDays(7).toMillis();
  private static final int TIMEOUT_MS = 3_000;
  private static final int MAX_RESPONSE_BYTES = 1 << 20;

  /** At most two fetches start in this time, however many tokens name unknown keys. */
  private static final long RATE_LIMIT_INTERVAL_MS = 10_000;

  private final JWKSource<SecurityContext> source;
  private volatile boolean hasFetchedKeys;

  RemoteKeySource(URI url) {
    try {
      source =
          JWKSourceBuilder.create(
                  url.toURL(),
                  new DefaultResourceRetriever(TIMEOUT_MS, TIMEOUT_MS, MAX_RESPONSE_BYTES))
              .cache(MAX_AGE_MS, 3L * TIMEOUT_MS)
              .refreshAheadCache(false)
              .rateLimited(RATE_LIMIT_INTERVAL_MS)
              .outageTolerant(
                  MAX_OUTAGE_MS,
                  event -> {
                    if (event instanceof OutageTolerantJWKSetSource.OutageEvent<?> outage) {
                      LOGGER.warn(
                          "Keeping the previous keys of identity_provider_keys_url={}: {}",
                          url,
                          outage.getException().toString());
                    }
                  })
              .build();
    } catch (MalformedURLException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public List<JWK> get(JWKSelector selector, @Nullable SecurityContext context) {
    try {
      List<JWK> keys = source.get(selector, context);
      hasFetchedKeys = true;
      return keys;
    } catch (KeySourceException e) {
      if (hasFetchedKeys) {
        return List.of();
      }
      throw ServiceException.unavailable(
          "identity_provider_unavailable",
          "This node cannot fetch identity_provider_keys_url: " + e.getMessage(),
          RATE_LIMIT_INTERVAL_MS);
    }
  }
}
