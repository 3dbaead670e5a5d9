package com.caravel.adrollup.server.auth;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.crypto.factories.DefaultJWSVerifierFactory;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.source.ImmutableJWKSet;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import java.security.Key;
import java.text.ParseException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** An issuer whose keys a node trusts for grantableScopes. */
record TrustedIssuer(String audience, JWKSet keys, Set<Scope> grantableScopes) {
  /** Checks the signature and audience of token. The caller checks its times and revocation. */
  Principal verifyToken(SignedJWT token) throws ParseException, JOSEException {
    if (!hasValidSignature(token)) {
      throw new JOSEException("no trusted key verifies its signature");
    }
    JWTClaimsSet claims = token.getJWTClaimsSet();
    if (!claims.getAudience().contains(audience)) {
      throw new JOSEException("aud=%s, expected %s".formatted(claims.getAudience(), audience));
    }
    if (claims.getExpirationTime() == null) {
      throw new JOSEException("it has no exp claim");
    }
    return new Principal(
        Objects.requireNonNullElse(claims.getSubject(), ""),
        Objects.requireNonNullElse(claims.getJWTID(), ""),
        readScopes(claims),
        readAdvertisers(claims),
        claims.getIssueTime() == null ? 0 : claims.getIssueTime().toInstant().toEpochMilli(),
        claims.getExpirationTime().toInstant().toEpochMilli());
  }

  private boolean hasValidSignature(SignedJWT token) throws JOSEException {
    var selector =
        new JWSVerificationKeySelector<>(
            JWSAlgorithm.Family.SIGNATURE, new ImmutableJWKSet<>(keys));
    for (Key key : selector.selectJWSKeys(token.getHeader(), null)) {
      if (token.verify(new DefaultJWSVerifierFactory().createJWSVerifier(token.getHeader(), key))) {
        return true;
      }
    }
    return false;
  }

  private Set<Scope> readScopes(JWTClaimsSet claims) throws ParseException {
    List<String> names =
        List.of(
            Objects.requireNonNullElse(claims.getStringClaim(TokenIssuer.SCOPE_CLAIM), "")
                .split(" "));
    return grantableScopes.stream()
        .filter(scope -> names.contains(scope.toString()))
        .collect(Collectors.toSet());
  }

  private static Set<Long> readAdvertisers(JWTClaimsSet claims)
      throws ParseException, JOSEException {
    List<Object> values =
        Objects.requireNonNullElse(claims.getListClaim(TokenIssuer.ADVERTISERS_CLAIM), List.of());
    try {
      return values.stream()
          .map(value -> Long.valueOf(String.valueOf(value)))
          .collect(Collectors.toSet());
    } catch (NumberFormatException e) {
      throw new JOSEException("advertisers=%s is not a list of integers".formatted(values), e);
    }
  }
}
