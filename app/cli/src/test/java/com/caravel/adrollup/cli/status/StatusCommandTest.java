package com.caravel.adrollup.cli.status;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.cli.Main;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class StatusCommandTest {
  @Test
  void waitsForAnUnavailableNodeButNotForARefusedToken() throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(requestCount.incrementAndGet() == 1 ? 503 : 401, -1);
          exchange.close();
        });
    server.start();
    try {
      String url = "http://127.0.0.1:" + server.getAddress().getPort();
      assertThat(Main.runCommand("status", "--url", url, "--token", "x", "--wait", "30s")).isOne();
      assertThat(requestCount).hasValue(2);
    } finally {
      server.stop(0);
    }
  }
}
