package com.caravel.adrollup.server.auth;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.crypto.factories.DefaultJWSVerifierFactory;
import com.nimbusds.jose.jwk.source.JWKSource;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import java.security.Key;
import java.text.ParseException;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** An issuer whose keys a node trusts for grantableScopes. */
record TrustedIssuer(
    String audience,
    List<JWKSource<SecurityContext>> keySources,
    ClaimNames claimNames,
    Set<Scope> grantableScopes) {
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
        Objects.requireNonNullElse(ClaimNames.findTokenId(claims), ""),
        claimNames.readScopes(claims, grantableScopes),
        claimNames.readAdvertisers(claims),
        claims.getIssueTime() == null ? 0 : claims.getIssueTime().toInstant().toEpochMilli(),
        claims.getExpirationTime().toInstant().toEpochMilli());
  }

  private boolean hasValidSignature(SignedJWT token) throws JOSEException {
    for (JWKSource<SecurityContext> source : keySources) {
      var selector = new JWSVerificationKeySelector<>(JWSAlgorithm.Family.SIGNATURE, source);
      for (Key key : selector.selectJWSKeys(token.getHeader(), null)) {
        if (token.verify(
            new DefaultJWSVerifierFactory().createJWSVerifier(token.getHeader(), key))) {
          return true;
        }
      }
    }
    return false;
  }
}
