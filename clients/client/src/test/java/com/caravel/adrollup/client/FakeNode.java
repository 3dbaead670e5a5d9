package com.caravel.adrollup.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.caravel.adrollup.model.batch.BatchCodec;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.zip.GZIPInputStream;

/** An HTTP server on a loopback port that records requests and answers as a test directs. */
final class FakeNode implements AutoCloseable {
  record Request(URI uri, String authorization, String body, long timeNanos) {}

  record Reply(int status, String body, int retryAfterSeconds) {
    /** Sends the headers, and then nothing until the node is closed. */
    static final Reply STALLED_BODY = new Reply(200, "stalled", 0);

    static Reply acceptAll(Request request) {
      return new Reply(200, "{\"accepted\": " + request.body().lines().count() + "}", 0);
    }

    static Reply refuse(int status, String code, int retryAfterSeconds) {
      return new Reply(
          status, "{\"code\": \"" + code + "\", \"detail\": \"Refused\"}", retryAfterSeconds);
    }

    /** Blocks until the node is closed, as a paused process does. */
    static Reply neverRespond(Request request) throws InterruptedException {
      new CountDownLatch(1).await();
      return acceptAll(request);
    }
  }

  interface Handler {
    Reply handleRequest(Request request) throws InterruptedException;
  }

  final List<Request> requests = new CopyOnWriteArrayList<>();
  volatile Handler handler;
  private final HttpServer server;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

  FakeNode(Handler handler) throws IOException {
    this.handler = handler;
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext("/", this::serveExchange);
    server.setExecutor(executor);
    server.start();
  }

  static ConnectionConfig createConfig(FakeNode... nodes) {
    return ConnectionConfig.of(Arrays.stream(nodes).map(FakeNode::getUrl).toList(), "secret");
  }

  URI getUrl() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  @Override
  public void close() {
    executor.shutdownNow();
    server.stop(0);
  }

  /** Returns the identities of a columnar batch's events as NDJSON. */
  private static String formatBatch(byte[] bytes) {
    return BatchCodec.decode(ByteBuffer.wrap(bytes)).toEvents().stream()
        .map(
            event ->
                new AdEvent(
                    event.eventId(),
                    event.eventTimeMs(),
                    AdEvent.Type.valueOf(event.type().getApiName().toUpperCase(Locale.ROOT)),
                    event.advertiser()))
        .map(event -> event.toJson() + "\n")
        .collect(Collectors.joining());
  }

  private void serveExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      InputStream body =
          switch (String.valueOf(exchange.getRequestHeaders().getFirst("Content-Encoding"))) {
            case "gzip" -> new GZIPInputStream(exchange.getRequestBody());
            case "zstd" -> new com.github.luben.zstd.ZstdInputStream(exchange.getRequestBody());
            default -> exchange.getRequestBody();
          };
      Request request =
          new Request(
              exchange.getRequestURI(),
              exchange.getRequestHeaders().getFirst("Authorization"),
              BatchCodec.MEDIA_TYPE.equals(exchange.getRequestHeaders().getFirst("Content-Type"))
                  ? formatBatch(body.readAllBytes())
                  : new String(body.readAllBytes(), UTF_8),
              System.nanoTime());
      requests.add(request);
      Reply reply = handler.handleRequest(request);
      exchange.getResponseHeaders().set("Retry-After", Integer.toString(reply.retryAfterSeconds()));
      exchange.sendResponseHeaders(reply.status(), 0);
      if (reply.equals(Reply.STALLED_BODY)) {
        exchange.getResponseBody().flush();
        reply = Reply.neverRespond(request);
      }
      exchange.getResponseBody().write(reply.body().getBytes(UTF_8));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
