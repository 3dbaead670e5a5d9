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
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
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
                return clockOffsetMs;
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
                new JWSHeader(JWSAlgorithm.HS256),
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

  @Test
  void readsTheClaimsOfCommonIdentityProviders() throws Exception {
    RSAKey key = new RSAKeyGenerator(2048).generate();
    changeSetting("identity_provider_issuer", "portal");
    changeSetting("identity_provider_keys", new JWKSet(key).toString());
    BiFunction<String, Object, Principal> authenticate =
        (name, value) ->
            verifier.authenticate(
                "Bearer "
                    + signProviderClaims(
                        key, claims -> claims.claim("scope", null).claim(name, value)));
    assertThat(
            List.of(
                authenticate.apply("scp", "report admin"),
                authenticate.apply("scp", List.of("openid", "report")),
                authenticate.apply("scope", List.of("report"))))
        .extracting(Principal::scopes)
        .containsOnly(Set.of(Scope.REPORT));
    assertThat(authenticate.apply("roles", List.of("report")).scopes()).isEmpty();
    assertThat(authenticate.apply("advertisers", 5).advertisers()).containsExactly(5L);
    assertThat(authenticate.apply("advertisers", "5 6").advertisers()).containsExactly(5L, 6L);

    changeSetting("identity_provider_scope_claims", "roles,realm_access.roles");
    changeSetting("identity_provider_advertisers_claim", "https://portal.example/ids");
    assertThat(authenticate.apply("roles", List.of("report")).scopes())
        .containsExactly(Scope.REPORT);
    assertThat(authenticate.apply("realm_access", Map.of("roles", List.of("report"))).scopes())
        .containsExactly(Scope.REPORT);
    assertThat(authenticate.apply("scp", "report").scopes()).isEmpty();
    assertThat(authenticate.apply("https://portal.example/ids", "7").advertisers())
        .containsExactly(7L);

    changeSetting("revoked_tokens", "abc");
    assertThat(getOutcome(signProviderClaims(key, claims -> claims.claim("uti", "abc"))))
        .isEqualTo("token_revoked");
  }

  @Test
  void followsTheRotationOfPublishedKeys() throws Exception {
    RSAKey previousKey = new RSAKeyGenerator(2048).keyID("previous").generate();
    RSAKey nextKey = new RSAKeyGenerator(2048).keyID("next").generate();
    AtomicReference<String> document = new AtomicReference<>(new JWKSet(previousKey).toString());
    AtomicInteger fetchCount = new AtomicInteger();
    HttpServer provider =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    provider.createContext(
        "/",
        exchange -> {
          try (exchange) {
            fetchCount.incrementAndGet();
            exchange.sendResponseHeaders(200, 0);
            exchange
                .getResponseBody()
                .write(String.valueOf(document.get()).getBytes(StandardCharsets.UTF_8));
          }
        });
    provider.start();
    try {
      String url = "http://127.0.0.1:" + provider.getAddress().getPort();
      changeSetting("identity_provider_issuer", "portal");
      changeSetting("identity_provider_keys_url", url + "/rotation");
      String previousToken = signProviderClaims(previousKey, claims -> claims);
      String nextToken = signProviderClaims(nextKey, claims -> claims);
      assertThat(getOutcome(previousToken)).isEqualTo("[report]");
      document.set(new JWKSet(nextKey).toString());
      assertThat(getOutcome(nextToken)).isEqualTo("[report]");
      clockOffsetMs += RemoteKeySource.MAX_AGE_MS;
      assertThat(Stream.generate(() -> getOutcome(previousToken)).limit(50))
          .containsOnly("token_invalid");
      assertThat(fetchCount).hasValueLessThan(10);

      changeSetting("identity_provider_keys_url", url + "/outage");
      assertThat(getOutcome(nextToken)).isEqualTo("[report]");
      document.set("<html>");
      clockOffsetMs += RemoteKeySource.MAX_AGE_MS;
      assertThat(getOutcome(previousToken)).isEqualTo("token_invalid");
      assertThat(getOutcome(nextToken)).isEqualTo("[report]");

      changeSetting("identity_provider_keys_url", url + "/never-fetched");
      assertThat(getOutcome(nextToken)).isEqualTo("identity_provider_unavailable");
      assertThat(getOutcome(cluster.createToken(Scope.INGEST))).isEqualTo("[ingest]");
    } finally {
      provider.stop(0);
    }
    assertThatThrownBy(
            () -> AuthSettings.PROVIDER_KEYS_URL.parseValue("http://portal.example/keys"))
        .hasMessageContaining("expected an https:// URL");
  }

  private void changeSetting(String key, String value) {
    topology = topology.withSettings(topology.settings().with(key, value));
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
          new JWSHeader.Builder(JWSAlgorithm.RS256).keyID(key.getKeyID()).build(),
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

  private static String signClaims(JWSHeader header, JWSSigner signer, JWTClaimsSet.Builder claims)
      throws JOSEException {
    SignedJWT token = new SignedJWT(header, claims.build());
    token.sign(signer);
    return token.serialize();
  }
}
