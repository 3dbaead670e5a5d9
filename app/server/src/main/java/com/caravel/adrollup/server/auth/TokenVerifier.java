package com.caravel.adrollup.server.auth;

import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.transport.Clock;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.jwk.source.ImmutableJWKSet;
import com.nimbusds.jose.jwk.source.JWKSource;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.SignedJWT;
import java.net.URI;
import java.text.ParseException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Verifies bearer tokens against the current topology, without contacting another node.
 * Thread-safe.
 *
 * <p>A signature is checked once per topology version, and an identity provider's again when its
 * keys may have changed. Expiry is checked at every request.
 */
public final class TokenVerifier {
  private static final String BEARER_PREFIX = "Bearer ";
  private static final long MAX_CACHED_TOKEN_BYTES = 8L << 20;
  private static final long NOT_BEFORE_TOLERANCE_MS = 60_000;

  private record CacheKey(long topologyVersion, String authorization) {}

  private record Verification(Principal principal, boolean isFromProvider, long monotonicTimeMs) {}

  private final Supplier<Topology> topologySupplier;
  private final Clock clock;
  private final Cache<CacheKey, Verification> verifiedTokens =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_CACHED_TOKEN_BYTES)
          .weigher((CacheKey key, Verification _) -> key.authorization().length())
          .build();
  private final Map<URI, RemoteKeySource> keySourcesByUrl = new ConcurrentHashMap<>();

  public TokenVerifier(Supplier<Topology> topologySupplier, Clock clock) {
    this.topologySupplier = topologySupplier;
    this.clock = clock;
  }

  /** Returns what {@link #authenticate} would, or null if that would block or throw. */
  public @Nullable Principal findCachedPrincipal(@Nullable String authorization) {
    Verification verification =
        authorization == null
            ? null
            : verifiedTokens.getIfPresent(
                new CacheKey(topologySupplier.get().version(), authorization));
    return verification == null
            || isStale(verification)
            || clock.getWallTimeMs() >= verification.principal().expiresAtMs()
        ? null
        : verification.principal();
  }

  /** Returns the principal of an Authorization header, or throws an UNAUTHENTICATED error. */
  public Principal authenticate(@Nullable String authorization) {
    if (authorization == null
        || !authorization.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
      throw createError(
          "token_missing", "The request needs the header 'Authorization: Bearer TOKEN'");
    }
    Topology topology = topologySupplier.get();
    CacheKey key = new CacheKey(topology.version(), authorization);
    // Verification can fetch keys, so it runs outside the cache's locks.
    Verification verification = verifiedTokens.getIfPresent(key);
    if (verification == null || isStale(verification)) {
      verification = verifyToken(authorization.substring(BEARER_PREFIX.length()).strip(), topology);
      verifiedTokens.put(key, verification);
    }
    Principal principal = verification.principal();
    if (clock.getWallTimeMs() >= principal.expiresAtMs()) {
      throw createError(
          "token_expired",
          "The token with subject=%s and id=%s expired at %s"
              .formatted(
                  principal.subject(),
                  principal.tokenId(),
                  Instant.ofEpochMilli(principal.expiresAtMs())));
    }
    return principal;
  }

  private boolean isStale(Verification verification) {
    return verification.isFromProvider()
        && clock.getMonotonicMs() - verification.monotonicTimeMs() >= RemoteKeySource.MAX_AGE_MS;
  }

  private Verification verifyToken(String text, Topology topology) {
    Principal principal;
    String issuerName;
    try {
      SignedJWT token = SignedJWT.parse(text);
      issuerName = token.getJWTClaimsSet().getIssuer();
      principal = getIssuer(issuerName, topology).verifyToken(token);
      Date notBefore = token.getJWTClaimsSet().getNotBeforeTime();
      if (notBefore != null
          && notBefore.toInstant().toEpochMilli()
              > clock.getWallTimeMs() + NOT_BEFORE_TOLERANCE_MS) {
        throw new JOSEException("nbf=%s is in the future".formatted(notBefore.toInstant()));
      }
    } catch (ServiceException e) {
      throw e;
    } catch (ParseException | JOSEException | RuntimeException e) {
      // The parser reports some malformed headers with unchecked exceptions.
      throw createError("token_invalid", "The token is invalid: " + e.getMessage());
    }
    if (topology.settings().get(AuthSettings.REVOKED_TOKENS).contains(principal.tokenId())) {
      throw createError(
          "token_revoked",
          "The token with subject=%s and id=%s is revoked"
              .formatted(principal.subject(), principal.tokenId()));
    }
    return new Verification(
        principal, !TokenIssuer.ISSUER.equals(issuerName), clock.getMonotonicMs());
  }

  private TrustedIssuer getIssuer(@Nullable String name, Topology topology) throws JOSEException {
    Settings settings = topology.settings();
    if (TokenIssuer.ISSUER.equals(name)) {
      return new TrustedIssuer(
          topology.clusterId(),
          List.of(new ImmutableJWKSet<>(settings.get(AuthSettings.TOKEN_KEYS))),
          ClaimNames.CLUSTER,
          EnumSet.allOf(Scope.class));
    }
    String providerName = settings.get(AuthSettings.PROVIDER_ISSUER);
    if (providerName.isEmpty() || !providerName.equals(name)) {
      throw new JOSEException("iss=%s is not trusted".formatted(name));
    }
    List<JWKSource<SecurityContext>> keySources = new ArrayList<>();
    keySources.add(new ImmutableJWKSet<>(settings.get(AuthSettings.PROVIDER_KEYS)));
    settings
        .get(AuthSettings.PROVIDER_KEYS_URL)
        .ifPresent(
            url -> keySources.add(keySourcesByUrl.computeIfAbsent(url, RemoteKeySource::new)));
    return new TrustedIssuer(
        settings.get(AuthSettings.PROVIDER_AUDIENCE),
        keySources,
        ClaimNames.ofProvider(settings),
        settings.get(AuthSettings.PROVIDER_SCOPES));
  }

  private static ServiceException createError(String code, String detail) {
    return new ServiceException(ErrorCategory.UNAUTHENTICATED, code, detail);
  }
}
