package com.caravel.adrollup.server.auth;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collection;
import java.util.Date;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * Signs tokens on the operator's machine.
 *
 * <p>A token is an ES256 JWT with the claims {@code iss} ({@value #ISSUER}), {@code aud} (the
 * cluster id), {@code sub}, {@code jti}, {@code iat}, {@code exp}, {@code scope} (space-separated)
 * and {@code advertisers} (decimal strings, which stay exact in JavaScript).
 */
public final class TokenIssuer {
  static final String ISSUER = "adrollup";
  static final String SCOPE_CLAIM = "scope";
  static final String ADVERTISERS_CLAIM = "advertisers";

  private final String clusterId;
  private final ECKey signingKey;

  public TokenIssuer(String clusterId, ECKey signingKey) {
    this.clusterId = clusterId;
    this.signingKey = signingKey;
  }

  /** Returns the id of token without verifying it, or throws IllegalArgumentException. */
  public static String readTokenId(String token) {
    try {
      return Optional.ofNullable(ClaimNames.findTokenId(SignedJWT.parse(token).getJWTClaimsSet()))
          .orElseThrow(
              () ->
                  new IllegalArgumentException(
                      "The token has no jti claim, so only removing its key revokes it"));
    } catch (ParseException e) {
      throw new IllegalArgumentException("The token is not a signed JWT: " + e.getMessage(), e);
    }
  }

  /**
   * Returns whether token, which is not verified, claims a scope that reads reports or is
   * malformed.
   */
  public static boolean mayReadReports(String token) {
    try {
      String scopes = SignedJWT.parse(token.strip()).getJWTClaimsSet().getStringClaim(SCOPE_CLAIM);
      return scopes == null
          || Arrays.stream(scopes.split(" ", -1))
              .map(Scope::findByName)
              .anyMatch(scope -> scope != null && scope.implies(Scope.REPORT));
    } catch (ParseException e) {
      return true;
    }
  }

  /** Returns a token that is valid from now for lifetime. The audit log shows its subject. */
  public String createToken(
      String subject, Collection<Scope> scopes, Collection<Long> advertisers, Duration lifetime) {
    Instant now = Instant.now();
    JWTClaimsSet claims =
        new JWTClaimsSet.Builder()
            .issuer(ISSUER)
            .audience(clusterId)
            .subject(subject)
            .jwtID(UUID.randomUUID().toString())
            .issueTime(Date.from(now))
            .expirationTime(Date.from(now.plus(lifetime)))
            .claim(
                SCOPE_CLAIM, scopes.stream().map(Scope::toString).collect(Collectors.joining(" ")))
            .claim(ADVERTISERS_CLAIM, advertisers.stream().map(String::valueOf).toList())
            .build();
    SignedJWT token =
        new SignedJWT(
            new JWSHeader.Builder(JWSAlgorithm.ES256).keyID(signingKey.getKeyID()).build(), claims);
    try {
      token.sign(new ECDSASigner(signingKey));
    } catch (JOSEException e) {
      throw new IllegalStateException("Cannot sign with key id=" + signingKey.getKeyID(), e);
    }
    return token.serialize();
  }
}
