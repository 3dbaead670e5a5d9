package com.caravel.adrollup.cli.demo;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.workload.Catalog;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class DemoTrafficTest {
  private final AtomicLong savedCount = new AtomicLong();

  /** The site that gets the first request refuses all, since the choice of sites is random. */
  private final AtomicInteger failingPort = new AtomicInteger();

  @Test
  void eventsOfAFailingSiteGoToAnother() throws Exception {
    List<HttpServer> sites = List.of(startSite(), startSite());
    List<ClusterFile.Node> nodes =
        sites.stream()
            .map(server -> "http://127.0.0.1:" + server.getAddress().getPort())
            .map(
                url ->
                    new ClusterFile.Node(url, NodeRole.SITE, url, null, null, url, null, null, ""))
            .toList();
    try (DemoTraffic traffic =
        new DemoTraffic(
            new Catalog(1), new ClusterFile(nodes, new ClusterFile.Tokens("a", "i", "b"), null))) {
      traffic.sendLiveEvents(10, Duration.ofSeconds(1));

      // The generator also repeats some events.
      assertThat(savedCount).hasValueGreaterThanOrEqualTo(10);
    } finally {
      sites.forEach(server -> server.stop(0));
    }
  }

  private HttpServer startSite() throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    int port = server.getAddress().getPort();
    server.createContext(
        "/",
        exchange -> {
          failingPort.compareAndSet(0, port);
          boolean isFailing = failingPort.get() == port;
          String body =
              new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
          savedCount.addAndGet(isFailing ? 0 : body.lines().count());
          exchange.sendResponseHeaders(isFailing ? 503 : 200, -1);
          exchange.close();
        });
    server.start();
    return server;
  }
}
