package com.caravel.adrollup.cli.demo;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.workload.Catalog;
import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DemoTrafficTest {
  @Test
  void eventsOfAFailingSiteGoToAnother() throws Exception {
    AtomicLong savedCount = new AtomicLong();
    AtomicLong refusalCount = new AtomicLong();
    HttpServer healthy = startSite(200, savedCount);
    HttpServer failing = startSite(503, refusalCount);
    List<ClusterFile.Node> nodes =
        Stream.of(failing, healthy)
            .map(server -> "http://127.0.0.1:" + server.getAddress().getPort())
            .map(
                url ->
                    new ClusterFile.Node(url, NodeRole.SITE, url, null, null, url, null, null, ""))
            .toList();
    try (DemoTraffic traffic =
        new DemoTraffic(
            new Catalog(1), new ClusterFile(nodes, new ClusterFile.Tokens("a", "i", "b"), null))) {
      traffic.sendLiveEvents(200, Duration.ofMillis(500));
      long liveCount = savedCount.get();
      traffic.sendLiveEvents(4, Duration.ofSeconds(1));

      assertThat(liveCount).isGreaterThanOrEqualTo(100);
      assertThat(savedCount.get() - liveCount).isGreaterThanOrEqualTo(4);
      assertThat(refusalCount).hasPositiveValue();
    } finally {
      healthy.stop(0);
      failing.stop(0);
    }
  }

  private static HttpServer startSite(int status, AtomicLong eventCount) throws Exception {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          eventCount.addAndGet(
              new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8)
                  .lines()
                  .count());
          exchange.sendResponseHeaders(status, -1);
          exchange.close();
        });
    server.start();
    return server;
  }
}
