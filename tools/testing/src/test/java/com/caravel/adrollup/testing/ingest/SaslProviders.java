package com.caravel.adrollup.testing.ingest;

import com.caravel.adrollup.model.Json;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.Map;
import org.apache.kerby.kerberos.kerb.KrbException;
import org.apache.kerby.kerberos.kerb.server.SimpleKdcServer;

/** A Kerberos KDC and an OAuth token server in this JVM, on loopback ports. */
final class SaslProviders implements AutoCloseable {
  private static final String KERBEROS_CONFIG_PROPERTY = "java.security.krb5.conf";
  private static final String BROKER_PRINCIPAL = "kafka/localhost";
  private static final String CLIENT_NAME = "source";
  private static final String CLIENT_SECRET = "test-secret";

  private final SimpleKdcServer kdc = new SimpleKdcServer();
  private final HttpServer tokenServer;
  private final Path keytabFile;

  SaslProviders(Path directory) throws Exception {
    InetAddress loopback = InetAddress.ofLiteral("127.0.0.1");
    try (ServerSocket socket = new ServerSocket(0, 1, loopback)) {
      kdc.setKdcTcpPort(socket.getLocalPort());
    }
    kdc.setWorkDir(directory.toFile());
    kdc.setKdcHost(loopback.getHostAddress());
    kdc.setAllowUdp(false);
    kdc.init();
    kdc.start();
    keytabFile = directory.resolve("test.keytab");
    kdc.createAndExportPrincipals(keytabFile.toFile(), BROKER_PRINCIPAL, CLIENT_NAME);

    RSAKey key = new RSAKeyGenerator(2048).keyID("test").generate();
    SignedJWT token =
        new SignedJWT(
            new JWSHeader.Builder(JWSAlgorithm.RS256).keyID(key.getKeyID()).build(),
            new JWTClaimsSet.Builder()
                .subject(CLIENT_NAME)
                .issuer("test")
                .audience("kafka")
                .issueTime(Date.from(Instant.now()))
                .expirationTime(Date.from(Instant.now().plusSeconds(3600)))
                .build());
    token.sign(new RSASSASigner(key));
    String credentials =
        "Basic "
            + Base64.getEncoder()
                .encodeToString(
                    (CLIENT_NAME + ':' + CLIENT_SECRET).getBytes(StandardCharsets.UTF_8));
    tokenServer = HttpServer.create(new InetSocketAddress(loopback, 0), 0);
    tokenServer.createContext(
        "/keys", exchange -> sendJson(exchange, 200, new JWKSet(key).toJSONObject()));
    tokenServer.createContext(
        "/token",
        exchange ->
            sendJson(
                exchange,
                credentials.equals(exchange.getRequestHeaders().getFirst("Authorization"))
                    ? 200
                    : 401,
                Map.of("access_token", token.serialize())));
    tokenServer.start();
    System.setProperty("org.apache.kafka.sasl.oauthbearer.allowed.urls", getUrl("/keys"));
  }

  /** Returns the JVM option that lets another process find the KDC. */
  String getJvmOption() {
    return "-D" + KERBEROS_CONFIG_PROPERTY + '=' + System.getProperty(KERBEROS_CONFIG_PROPERTY);
  }

  /** Returns the settings of a broker's listener {@code SASL_PLAINTEXT}. */
  String getBrokerProperties() {
    return """
        sasl.enabled.mechanisms=GSSAPI,OAUTHBEARER
        sasl.kerberos.service.name=kafka
        sasl.oauthbearer.expected.audience=kafka
        sasl.oauthbearer.expected.issuer=test
        sasl.oauthbearer.jwks.endpoint.url=%1$s
        %2$s.gssapi.sasl.jaas.config=%3$s
        %2$s.oauthbearer.sasl.jaas.config=%4$s.OAuthBearerLoginModule required;
        %2$s.oauthbearer.sasl.server.callback.handler.class=%4$s.OAuthBearerValidatorCallbackHandler
        """
        .formatted(
            getUrl("/keys"),
            "listener.name.sasl_plaintext",
            getKerberosLogin(BROKER_PRINCIPAL),
            "org.apache.kafka.common.security.oauthbearer");
  }

  String getKerberosProperties() {
    return """
        security.protocol=SASL_PLAINTEXT
        sasl.mechanism=GSSAPI
        sasl.kerberos.service.name=kafka
        sasl.jaas.config=%s
        """
        .formatted(getKerberosLogin(CLIENT_NAME));
  }

  String getOauthProperties() {
    return """
        security.protocol=SASL_PLAINTEXT
        sasl.mechanism=OAUTHBEARER
        sasl.oauthbearer.token.endpoint.url=%s
        sasl.oauthbearer.client.credentials.client.id=%s
        sasl.oauthbearer.client.credentials.client.secret=%s
        sasl.login.callback.handler.class=org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginCallbackHandler
        sasl.jaas.config=org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule required;
        """
        .formatted(getUrl("/token"), CLIENT_NAME, CLIENT_SECRET);
  }

  @Override
  public void close() throws KrbException {
    tokenServer.stop(0);
    kdc.stop();
  }

  private String getKerberosLogin(String principal) {
    return "com.sun.security.auth.module.Krb5LoginModule required useKeyTab=true storeKey=true refreshKrb5Config=true keyTab=\"%s\" principal=\"%s\";"
        .formatted(keytabFile, principal);
  }

  private String getUrl(String path) {
    return "http://127.0.0.1:" + tokenServer.getAddress().getPort() + path;
  }

  private static void sendJson(HttpExchange exchange, int status, Object value) throws IOException {
    try (exchange) {
      byte[] body = Json.toBytes(value);
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
