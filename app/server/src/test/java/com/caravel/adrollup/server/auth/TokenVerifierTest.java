package com.caravel.adrollup.server.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.server.TestCluster;
import com.caravel.adrollup.server.setup.TokenKeyRotation;
import com.caravel.adrollup.transport.Clock;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSSigner;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Date;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TokenVerifierTest {
  private TestCluster cluster;
  private Topology topology;
  private TokenVerifier verifier;
  private long clockOffsetMs;

  @BeforeEach
  void createVerifier(@TempDir Path root) throws IOException {
    cluster = new TestCluster(root, "http");
    topology = cluster.getDirectory().readTopology();
    verifier =
        new TokenVerifier(
            () -> topology,
            new Clock() {
              @Override
              public long getWallTimeMs() {
                return System.currentTimeMillis() + clockOffsetMs;
              }

              @Override
              public long getMonotonicMs() {
                return 0;
              }
            });
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void cachedTokensExpireAndCanBeRevoked() {
    String revoked = cluster.createToken(Scope.INGEST);
    String other = cluster.createToken(Scope.INGEST);
    assertThat(List.of(getOutcome(revoked), getOutcome(other))).containsOnly("[ingest]");
    topology =
        topology.withSettings(
            AuthSettings.addElements(
                topology.settings(),
                AuthSettings.REVOKED_TOKENS,
                List.of(TokenIssuer.readTokenId(revoked))));
    assertThat(getOutcome(revoked)).isEqualTo("token_revoked");
    assertThat(getOutcome(other)).isEqualTo("[ingest]");
    clockOffsetMs = Duration.ofHours(1).toMillis();
    assertThat(getOutcome(other)).isEqualTo("token_expired");
  }

  @Test
  void recognizesTheTokensThatSiteNodesMustNotReceive() {
    assertThat(
            Arrays.stream(Scope.values())
                .filter(scope -> TokenIssuer.mayReadReports(cluster.createToken(scope))))
        .containsExactly(Scope.REPORT, Scope.BILLING, Scope.ADMIN);
  }

  @Test
  void keysOverlapUntilThePreviousOneIsRetired() throws IOException {
    String previous = cluster.createToken(Scope.ADMIN);
    TokenKeyRotation rotation = new TokenKeyRotation(cluster.getDirectory());
    topology = topology.withSettings(rotation.prepareNextKey().apply(topology.settings()));
    assertThat(rotation.prepareNextKey().apply(topology.settings())).isEqualTo(topology.settings());
    rotation.activateNextKey();
    String current = cluster.createToken(Scope.ADMIN);
    assertThat(List.of(getOutcome(previous), getOutcome(current))).containsOnly("[admin]");
    topology = topology.withSettings(rotation.removePreviousKeys(topology.settings()));
    assertThat(getOutcome(previous)).isEqualTo("token_invalid");
    assertThat(getOutcome(current)).isEqualTo("[admin]");
  }

  @Test
  void refusesAlteredUnsignedAndSymmetricTokens() throws Exception {
    SignedJWT admin = SignedJWT.parse(cluster.createToken(Scope.ADMIN));
    String publicKeys = topology.settings().get(AuthSettings.TOKEN_KEYS).toString();
    List<String> tokens =
        List.of(
            "",
            "a.b.c",
            "bnVsbA.e30.AA",
            new PlainJWT(admin.getJWTClaimsSet()).serialize(),
            admin
                .serialize()
                .replace(
                    admin.getSignature().toString(),
                    SignedJWT.parse(cluster.createToken(Scope.REPORT)).getSignature().toString()),
            admin.serialize().replace(admin.getSignature().toString(), "A".repeat(86)),
            signClaims(
                JWSAlgorithm.HS256,
                new MACSigner(publicKeys),
                new JWTClaimsSet.Builder(admin.getJWTClaimsSet())));
    assertThat(tokens.stream().map(this::getOutcome)).containsOnly("token_invalid");
  }

  @Test
  void trustsAnIdentityProviderOnlyWithinItsScopesAndAudience() throws Exception {
    RSAKey key = new RSAKeyGenerator(2048).generate();
    Function<UnaryOperator<JWTClaimsSet.Builder>, String> createToken =
        change -> signProviderClaims(key, change);
    String token = createToken.apply(claims -> claims);
    assertThat(getOutcome(token)).isEqualTo("token_invalid");
    topology =
        topology.withSettings(
            topology
                .settings()
                .with("identity_provider_issuer", "portal")
                .with("identity_provider_keys", new JWKSet(key).toString()));

    Principal principal = verifier.authenticate("Bearer " + token);
    assertThat(principal.scopes()).containsExactly(Scope.REPORT);
    assertThat(principal.advertisers()).containsExactly(5L, Long.MAX_VALUE);
    assertThat(Stream.of(null, Long.MAX_VALUE - 1)).noneMatch(principal::canReadAdvertiser);
    List<UnaryOperator<JWTClaimsSet.Builder>> invalidChanges =
        List.of(
            claims -> claims.audience("another service"),
            claims -> claims.expirationTime(null),
            claims -> claims.notBeforeTime(Date.from(Instant.now().plusSeconds(600))),
            claims -> claims.claim("advertisers", List.of(1.2e17)),
            claims -> claims.issuer("adrollup").audience("test"));
    assertThat(invalidChanges.stream().map(createToken).map(this::getOutcome))
        .containsOnly("token_invalid");
    assertThatThrownBy(() -> AuthSettings.PROVIDER_KEYS.parseValue(new JWKSet(key).toString(false)))
        .hasMessageContaining("private")
        .hasMessageNotContaining(key.getPrivateExponent().toString());
  }

  /** Returns the token's scopes, or the code with which it is refused. */
  private String getOutcome(String token) {
    try {
      return verifier.authenticate("Bearer " + token).scopes().toString();
    } catch (ServiceException e) {
      return e.getCode();
    }
  }

  private static String signProviderClaims(RSAKey key, UnaryOperator<JWTClaimsSet.Builder> change) {
    try {
      return signClaims(
          JWSAlgorithm.RS256,
          new RSASSASigner(key),
          change.apply(
              new JWTClaimsSet.Builder()
                  .issuer("portal")
                  .audience("adrollup")
                  .expirationTime(Date.from(Instant.now().plusSeconds(3600)))
                  .claim("scope", "openid report admin")
                  .claim("advertisers", List.of("5", Long.MAX_VALUE))));
    } catch (JOSEException e) {
      throw new IllegalStateException(e);
    }
  }

  private static String signClaims(
      JWSAlgorithm algorithm, JWSSigner signer, JWTClaimsSet.Builder claims) throws JOSEException {
    SignedJWT token = new SignedJWT(new JWSHeader(algorithm), claims.build());
    token.sign(signer);
    return token.serialize();
  }
}
