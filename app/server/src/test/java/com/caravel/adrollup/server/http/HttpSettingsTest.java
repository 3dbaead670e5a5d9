package com.caravel.adrollup.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.auth.TokenVerifier;
import com.caravel.adrollup.transport.Clock;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(70)
class HttpSettingsTest {
  private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");

  private final BlockingQueue<CompletedRequest> completedRequests = new LinkedBlockingQueue<>();
  private volatile Settings settings = Settings.DEFAULTS;
  private int port;

  @Test
  void allowsOnlyConfiguredOrigins() throws IOException {
    String origin = "Origin: https://portal.example";
    String preflight = origin + "\r\nAccess-Control-Request-Method: POST";
    try (var _ = startServer()) {
      assertThat(sendRequest("OPTIONS", preflight))
          .contains(" 405 ")
          .doesNotContain("Access-Control");
      settings = Settings.DEFAULTS.with("http_cors_origins", "https://Portal.example:443/");
      String allowedOrigin = "Access-Control-Allow-Origin: https://portal.example\r";
      assertThat(sendRequest("OPTIONS", preflight))
          .contains(" 204 ", allowedOrigin, "Allow-Headers: Authorization");
      assertThat(sendRequest("POST", origin)).contains(" 401 ", allowedOrigin, "Vary: Origin");
      assertThat(sendRequest("POST", origin + ".org")).doesNotContain("Access-Control");
    }
  }

  @Test
  void readsTheClientAddressOnlyFromTrustedProxies() throws Exception {
    try (var _ = startServer()) {
      assertThat(getLoggedAddress("192.0.2.1")).isEqualTo("127.0.0.1");
      settings = Settings.DEFAULTS.with("http_trusted_proxies", "10.0.0.0/8");
      assertThat(getLoggedAddress("192.0.2.1")).isEqualTo("127.0.0.1");
      settings = Settings.DEFAULTS.with("http_trusted_proxies", "10.0.0.0/8, 127.0.0.1");
      assertThat(getLoggedAddress("192.0.2.9, 192.0.2.1:5000, 10.1.2.3")).isEqualTo("192.0.2.1");
      assertThat(getLoggedAddress("192.0.2.9\r\nX-Forwarded-For: 192.0.2.1"))
          .isEqualTo("192.0.2.1");
      assertThat(getLoggedAddress("192.0.2.9, 2001:db8::1")).contains("2001:db8:0:0:0:0:0:1");
      assertThat(getLoggedAddress("192.0.2.9, unknown")).isEqualTo("127.0.0.1");
    }
  }

  @Test
  void closesAConnectionAfterTheConfiguredIdleTimeout() throws IOException {
    settings = Settings.DEFAULTS.with("http_idle_timeout", "1s");
    try (var _ = startServer();
        Socket socket = new Socket(LOOPBACK, port)) {
      socket.setSoTimeout(30_000);
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void refusesWildcardOriginsAndHostNames() {
    Map.of("http_cors_origins", "*", "http_trusted_proxies", "localhost")
        .forEach(
            (key, value) ->
                assertThatThrownBy(
                        () -> Settings.DEFAULTS.with(key, value).validate(HttpSettings.ALL))
                    .hasMessageContaining(key));
  }

  private HttpServer startServer() throws IOException {
    Router router = new Router();
    router.addRoute("POST", "/query", Scope.REPORT, exchange -> exchange.sendJson(200, ""));
    TokenVerifier verifier =
        new TokenVerifier(
            () -> {
              throw new AssertionError("No request has a token");
            },
            Clock.SYSTEM);
    HttpServer server =
        new HttpServer(router, verifier, HttpLimits.fromSettings(settings), completedRequests::add);
    port = server.useSettings(() -> settings).start(new InetSocketAddress(LOOPBACK, 0), null);
    return server;
  }

  private String getLoggedAddress(String forwardedFor) throws IOException, InterruptedException {
    sendRequest("POST", "X-Forwarded-For: " + forwardedFor);
    return completedRequests.take().clientAddress().getHostAddress();
  }

  private String sendRequest(String method, String headers) throws IOException {
    try (Socket socket = new Socket(LOOPBACK, port)) {
      socket
          .getOutputStream()
          .write(
              (method
                      + " /query HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n"
                      + headers
                      + "\r\n\r\n")
                  .getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }
}
