package com.caravel.adrollup.server.http;

import static com.caravel.adrollup.server.TestCluster.getOutcome;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.client.CertificateFiles;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.server.TestCluster;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.auth.TokenVerifier;
import com.caravel.adrollup.server.config.NodeConfig;
import com.caravel.adrollup.server.config.TlsContexts;
import com.caravel.adrollup.transport.Clock;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.net.ssl.SSLParameters;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class HttpServerTest {
  private static final int MAX_COUNTED_BYTES = 3 << 20;

  record Greeting(String name, int count) {}

  private final BlockingQueue<CompletableFuture<String>> awaitedResults =
      new LinkedBlockingQueue<>();
  private final List<CompletedRequest> completedRequests = new CopyOnWriteArrayList<>();
  private TestCluster cluster;
  private HttpServer server;
  private TokenVerifier verifier;
  private String token;
  private int port;

  @BeforeAll
  void startServer(@TempDir Path root) throws IOException {
    cluster = new TestCluster(root, "http");
    token = cluster.createToken(Scope.REPORT);
    Router router = new Router();
    router.addRoute(
        "POST",
        "/echo",
        Scope.REPORT,
        exchange -> exchange.sendJson(200, exchange.readJson(Greeting.class)));
    router.addRoute(
        "POST",
        "/overloaded",
        Scope.REPORT,
        _ -> {
          throw ServiceException.overloaded("busy", "Busy", 2_500);
        });
    router.addPublicRoute(
        "/files/{id}/{rest*}",
        exchange ->
            exchange.sendJson(
                200, List.of(exchange.getPathParameter("id"), exchange.getPathParameter("rest"))));
    router.addPublicRoute(
        "/fail/{byteCount}",
        exchange ->
            exchange.sendStream(
                200,
                "text/csv",
                output -> {
                  try (output) {
                    output.write(
                        new byte[Integer.parseInt(exchange.getPathParameter("byteCount"))]);
                    throw ServiceException.unavailable("shard_failed", "Failed", 0);
                  }
                }));
    router.addRoute("POST", "/count", Scope.REPORT, (AsyncRouteHandler) HttpServerTest::countBytes);
    router.addRoute("POST", "/await", Scope.REPORT, this::sendAwaitedResult);
    Topology topology = cluster.getDirectory().readTopology();
    verifier = new TokenVerifier(() -> topology, Clock.SYSTEM);
    HttpLimits limits = new HttpLimits(Duration.ofSeconds(4), Duration.ofSeconds(3), 1 << 20, 100);
    server = new HttpServer(router, verifier, limits, completedRequests::add);
    port = server.start(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null);
  }

  @AfterAll
  void stopServer() {
    cluster.close();
    server.close();
  }

  @Test
  void routesByMethodAndPath() throws Exception {
    assertThat(cluster.sendRequest(createRequest("/files/a%20b/c/d.js")).body())
        .isEqualTo("[\"a b\",\"c/d.js\"]");
    assertThat(getOutcome(cluster.sendRequest(createRequest("/missing"))))
        .isEqualTo("404 route_not_found");
    HttpResponse<String> response =
        cluster.sendRequest(createRequest("/echo").header("X-Request-Id", "abc-1"));
    assertThat(getOutcome(response)).isEqualTo("405 method_not_allowed");
    assertThat(response.headers().firstValue("Allow")).hasValue("POST");
    assertThat(response.body()).contains("\"request_id\":\"abc-1\"");
  }

  @Test
  void refusesToStreamRowsOverHttp10WhereTruncationIsUndetectable() throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket
          .getOutputStream()
          .write("GET /fail/200000 HTTP/1.0\r\n\r\n".getBytes(StandardCharsets.UTF_8));
      assertThat(readResponse(socket).lines().findFirst())
          .hasValue("HTTP/1.1 426 Upgrade Required");
    }
  }

  @Test
  void namesTheInvalidJsonKey() throws Exception {
    assertThat(postBody("/echo", "{\"name\":\"a\",\"count\":2}").body())
        .isEqualTo("{\"name\":\"a\",\"count\":2}");
    assertThat(postBody("/echo", "{\"nmae\":\"a\"}").body()).contains("unknown key 'nmae'");
    assertThat(postBody("/echo", "{\"count\":\"x\"}").body())
        .contains("key 'count' has the invalid value 'x'");
    for (String body : List.of("", "null", "{", "[".repeat(100_000))) {
      assertThat(getOutcome(postBody("/echo", body))).isEqualTo("400 invalid_json");
    }
  }

  @Test
  void deliversRefusalsToClientsThatAreStillSending() throws Exception {
    String largeBody = " ".repeat(20 << 20);
    HttpResponse<String> response = postBody("/overloaded", largeBody);
    assertThat(getOutcome(response)).isEqualTo("429 busy");
    assertThat(response.headers().firstValue("Retry-After")).hasValue("3");
    assertThat(getOutcome(postBody("/echo", largeBody))).isEqualTo("413 request_too_large");
    HttpRequest.BodyPublisher chunked =
        HttpRequest.BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(new byte[8 << 20]));
    assertThat(getOutcome(cluster.sendRequest(createRequest("/echo").POST(chunked))))
        .isEqualTo("413 request_too_large");
  }

  @Test
  void neverCompletesATruncatedResponse() throws Exception {
    assertThat(getOutcome(cluster.sendRequest(createRequest("/fail/100"))))
        .isEqualTo("503 shard_failed");
    assertThatThrownBy(() -> cluster.sendRequest(createRequest("/fail/200000")))
        .isInstanceOf(IOException.class);
  }

  @Test
  void cancelsTheResultWhenTheClientDisconnects() throws Exception {
    CompletableFuture<String> result;
    try (Socket _ = sendRaw("POST /await", "Content-Length: 2\r\n\r\n{}")) {
      result = awaitedResults.take();
    }
    TestCluster.waitUntil(result::isCancelled);
  }

  @Test
  void reportsTruncationAndDisconnectionOverCleartextHttp2() throws Exception {
    HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_2).build();
    var asText = HttpResponse.BodyHandlers.ofString();
    assertThat(client.send(createRequest("/files/a/b").build(), asText).version())
        .isEqualTo(HttpClient.Version.HTTP_2);
    var _ =
        client.sendAsync(
            createRequest("/await").POST(HttpRequest.BodyPublishers.ofString("{}")).build(),
            asText);
    CompletableFuture<String> result = awaitedResults.take();
    assertThatThrownBy(() -> client.send(createRequest("/fail/200000").build(), asText))
        .isInstanceOf(IOException.class);
    HttpRequest largeRequest =
        createRequest("/overloaded")
            .POST(HttpRequest.BodyPublishers.ofByteArray(new byte[4 << 20]))
            .build();
    assertThat(getOutcome(client.send(largeRequest, asText))).isEqualTo("429 busy");
    assertThat(result).isNotDone();
    client.shutdownNow();
    TestCluster.waitUntil(result::isCancelled);
  }

  @Test
  void waitsForAResultBeyondTheIdleTimeout() throws Exception {
    try (Socket socket =
        sendRaw("POST /await", "Connection: close\r\nContent-Length: 2\r\n\r\n{}")) {
      var _ = awaitedResults.take().completeOnTimeout("late", 4_500, TimeUnit.MILLISECONDS);
      assertThat(readResponse(socket)).startsWith("HTTP/1.1 200").endsWith("\"late\"");
    }
  }

  @Test
  void disconnectsSlowSendersAndReceivers() throws Exception {
    try (Socket sender = sendRaw("POST /echo", "Content-Length: 100\r\n\r\n{");
        Socket _ = sendRaw("GET /fail/30000000", "X-Request-Id: slow-receiver\r\n\r\n")) {
      assertThat(readResponse(sender)).startsWith("HTTP/1.1 408").contains("request_timeout");
      TestCluster.waitUntil(
          () ->
              completedRequests.stream()
                  .anyMatch(
                      request ->
                          request.requestId().equals("slow-receiver") && request.status() != 503));
    }
  }

  @Test
  void answersMalformedHttpWithAProblem() throws Exception {
    try (Socket socket = sendRaw("POST /echo", "Content-Length: many\r\n\r\n")) {
      assertThat(readResponse(socket))
          .startsWith("HTTP/1.1 400")
          .contains("\"code\":\"malformed_request\"");
    }
  }

  @Test
  void refusesAmbiguousAndOversizedRequests() throws IOException {
    Map<String, String> statusesByRequest =
        Map.of(
            "GET /files/a%2Fb/c HTTP/1.1\r\nHost: a",
            "400",
            "GET /files/%2e%2e/c HTTP/1.1\r\nHost: a",
            "400",
            "GET /files/%ff/c HTTP/1.1\r\nHost: a",
            "400",
            "GET /files/a/b HTTP/1.1",
            "400",
            "GET /files/a/b HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: gzip",
            "400",
            "GET /files/a/b HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\nContent-Length: 0",
            "400",
            "GET /files/a/b HTTP/1.1\r\nHost: " + "a".repeat(70_000),
            "431",
            "GET http://a/files/a/b HTTP/1.1\r\nHost: " + "a".repeat(60_000),
            "200");
    for (var entry : statusesByRequest.entrySet()) {
      assertThat(exchangeText(port, entry.getKey() + "\r\n\r\n"))
          .as("%.100s", entry.getKey())
          .contains(" " + entry.getValue() + " ");
    }
  }

  @Test
  void answersPipelinedRequestsInOrderAfterTheClientClosesItsOutput() throws IOException {
    String requests =
        IntStream.range(0, 300)
            .mapToObj(
                index ->
                    "%s /files/%d/b HTTP/1.1\r\nHost: a\r\n\r\n"
                        .formatted(index % 2 == 0 ? "GET" : "HEAD", index))
            .collect(Collectors.joining());
    String responses = exchangeText(port, requests);
    assertThat(Pattern.compile("HTTP/1.1 200").matcher(responses).results()).hasSize(300);
    assertThat(
            Pattern.compile("\\[\"(\\d+)")
                .matcher(responses)
                .results()
                .map(match -> Integer.valueOf(match.group(1))))
        .isEqualTo(IntStream.range(0, 150).mapToObj(index -> 2 * index).toList());
  }

  @Test
  void joinsTheChunksOfABodyAndRefusesATruncatedOne() throws IOException {
    String start =
        "POST /echo HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nTransfer-Encoding: chunked\r\n\r\n%s16\r\n{\"name\":\"a\",\"count\":2}\r\n"
            .formatted(token, ("100\r\n" + " ".repeat(256) + "\r\n").repeat(4));
    assertThat(exchangeText(port, start + "0\r\n\r\n")).startsWith("HTTP/1.1 200");
    assertThat(exchangeText(port, start)).contains("malformed_request");
    assertThat(exchangeText(port, start + "x\r\n\r\n")).contains("malformed_request");
  }

  @ParameterizedTest
  @CsvSource({"RSA,SHA256withRSA,TLSv1.2", "EC,SHA384withECDSA,TLSv1.3", "Ed25519,Ed25519,TLSv1.3"})
  void servesHttp2WithEachTypeOfKey(
      String keyType, String signatureType, String protocol, @TempDir Path directory)
      throws Exception {
    KeyPair keys = KeyPairGenerator.getInstance(keyType).generateKeyPair();
    X500Name name = new X500Name("CN=localhost");
    byte[] certificate =
        new JcaX509v3CertificateBuilder(
                name,
                BigInteger.ONE,
                Date.from(Instant.EPOCH),
                Date.from(Instant.now().plusSeconds(600)),
                name,
                keys.getPublic())
            .build(new JcaContentSignerBuilder(signatureType).build(keys.getPrivate()))
            .getEncoded();
    Path certificateFile = writePem(directory, "CERTIFICATE", certificate);
    var files =
        new NodeConfig.TlsFiles(
            certificateFile.toString(),
            writePem(directory, "PRIVATE KEY", keys.getPrivate().getEncoded()).toString());
    try (HttpServer secure =
            new HttpServer(
                new Router(), verifier, HttpLimits.fromSettings(Settings.DEFAULTS), _ -> {});
        HttpClient client =
            HttpClient.newBuilder()
                .sslContext(CertificateFiles.createClientContext(certificateFile))
                .sslParameters(new SSLParameters(null, new String[] {protocol}))
                .build()) {
      int securePort =
          secure.start(
              new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
              TlsContexts.createHttpContext(files));
      var request = HttpRequest.newBuilder(URI.create("https://localhost:" + securePort)).build();
      HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
      assertThat(getOutcome(response)).isEqualTo("404 route_not_found");
      assertThat(response.version()).isEqualTo(HttpClient.Version.HTTP_2);
    }
  }

  private static Path writePem(Path directory, String label, byte[] content) throws IOException {
    return Files.writeString(
        directory.resolve(label),
        "-----BEGIN %s-----\n%s\n-----END %1$s-----\n"
            .formatted(label, Base64.getMimeEncoder().encodeToString(content)));
  }

  @Test
  void requestsAnAnnouncedBodyOnlyIfItIsNeeded() throws Exception {
    var body = HttpRequest.BodyPublishers.ofString("{\"name\":\"a\",\"count\":2}");
    assertThat(
            cluster
                .sendRequest(createRequest("/echo").expectContinue(true).POST(body))
                .statusCode())
        .isEqualTo(200);
    try (Socket socket =
        sendRaw("POST /overloaded", "Expect: 100-continue\r\nContent-Length: 9\r\n\r\n")) {
      assertThat(readResponse(socket)).startsWith("HTTP/1.1 429").contains("Connection: close");
    }
  }

  @Test
  void limitsConnectionsAndFinishesRequestsBeforeStopping() throws Exception {
    Router router = new Router();
    router.addPublicRoute("/await", this::sendAwaitedResult);
    Duration timeout = Duration.ofMinutes(1);
    try (HttpServer limited =
            new HttpServer(router, verifier, new HttpLimits(timeout, timeout, 1, 1), _ -> {});
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      int limitedPort =
          limited.start(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null);
      Callable<String> client =
          () -> {
            try (Socket socket = sendText(limitedPort, "GET /await HTTP/1.0\r\n\r\n")) {
              return readResponse(socket);
            }
          };
      var first = executor.submit(client);
      CompletableFuture<String> firstResult = awaitedResults.take();
      var second = executor.submit(client);
      assertThat(awaitedResults.poll(200, TimeUnit.MILLISECONDS)).isNull();
      firstResult.complete("first");
      var _ = awaitedResults.take().completeOnTimeout("second", 200, TimeUnit.MILLISECONDS);
      executor.execute(limited::close);
      assertThat(first.get()).endsWith("\"first\"");
      assertThat(second.get()).endsWith("\"second\"");
    }
  }

  @Test
  void sendsGoAwayWhileAnHttp2RequestOutlastsTheStartOfAShutdown() throws Exception {
    Router router = new Router();
    router.addPublicRoute("/", this::sendAwaitedResult);
    try (HttpServer stopping =
            new HttpServer(router, verifier, HttpLimits.fromSettings(Settings.DEFAULTS), _ -> {});
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        Socket socket =
            sendText(
                stopping.start(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null),
                "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")) {
      // Empty SETTINGS, then HEADERS with "GET http /" that end stream 1.
      socket
          .getOutputStream()
          .write(HexFormat.of().parseHex("000000040000000000" + "000003010500000001828684"));
      DataInputStream frames = new DataInputStream(socket.getInputStream());
      CompletableFuture<String> result = awaitedResults.take();

      executor.execute(stopping::close);

      assertThat(readFramePayload(frames, Http2FrameTypes.GO_AWAY))
          .as("last stream 1, NO_ERROR")
          .asHexString()
          .isEqualTo("0000000100000000");
      result.complete("finished");
      assertThat(readFramePayload(frames, Http2FrameTypes.DATA)).asString().contains("finished");
    }
  }

  /** Skips HTTP/2 frames of other types than frameType. */
  private static byte[] readFramePayload(DataInputStream frames, byte frameType)
      throws IOException {
    while (true) {
      int lengthAndType = frames.readInt();
      frames.skipNBytes(Byte.BYTES + Integer.BYTES);
      byte[] payload = frames.readNBytes(lengthAndType >>> Byte.SIZE);
      if ((byte) lengthAndType == frameType) {
        return payload;
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"HTTP_1_1", "HTTP_2"})
  void forwardsABodyToAnAsyncHandlerUpToItsLimit(HttpClient.Version version) throws Exception {
    try (HttpClient client = HttpClient.newBuilder().version(version).build()) {
      // Only a request without a body can upgrade the connection.
      client.send(createRequest("/files/a/b").build(), HttpResponse.BodyHandlers.discarding());
      for (int byteCount : new int[] {1, MAX_COUNTED_BYTES, 2 * MAX_COUNTED_BYTES, 70_000}) {
        byte[] body = new byte[byteCount];
        for (var publisher :
            List.of(
                HttpRequest.BodyPublishers.ofByteArray(body),
                HttpRequest.BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(body)))) {
          HttpResponse<String> response =
              client.send(
                  createRequest("/count")
                      .expectContinue(byteCount == 70_000)
                      .POST(publisher)
                      .build(),
                  HttpResponse.BodyHandlers.ofString());
          assertThat(response.version()).isEqualTo(version);
          assertThat(response.body())
              .matches(byteCount > MAX_COUNTED_BYTES ? ".*request_too_large.*" : "" + byteCount);
        }
      }
    }
  }

  @Test
  void failsAnAsyncHandlersBodyThatIsSlowOrTruncated() throws IOException {
    try (Socket slow = sendRaw("POST /count", "Content-Length: 100\r\n\r\n{");
        Socket truncated = sendRaw("POST /count", "Content-Length: 100\r\n\r\n{");
        Socket malformed = sendRaw("POST /count", "Transfer-Encoding: chunked\r\n\r\nx\r\n\r\n")) {
      truncated.shutdownOutput();
      assertThat(readResponse(truncated)).contains("malformed_request");
      assertThat(readResponse(malformed)).contains("malformed_request");
      assertThat(readResponse(slow)).startsWith("HTTP/1.1 408").contains("request_timeout");
    }
  }

  private static CompletableFuture<RouteHandler> countBytes(Exchange exchange) {
    exchange.limitBody(MAX_COUNTED_BYTES);
    AtomicInteger byteCount = new AtomicInteger();
    return exchange
        .receiveBody(part -> byteCount.addAndGet(part.readableBytes()))
        .thenApply(_ -> _ -> exchange.sendJson(200, byteCount.get()));
  }

  private void sendAwaitedResult(Exchange exchange) throws IOException, InterruptedException {
    exchange.readBody(100);
    CompletableFuture<String> result = new CompletableFuture<>();
    awaitedResults.add(result);
    exchange.sendJson(200, exchange.awaitResult(result));
  }

  private HttpRequest.Builder createRequest(String path) {
    return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
        .header("Authorization", "Bearer " + token);
  }

  private HttpResponse<String> postBody(String path, String body) throws Exception {
    return cluster.sendRequest(createRequest(path).POST(HttpRequest.BodyPublishers.ofString(body)));
  }

  private Socket sendRaw(String methodAndPath, String remainder) throws IOException {
    return sendText(
        port,
        "%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n%s"
            .formatted(methodAndPath, token, remainder));
  }

  private static Socket sendText(int serverPort, String text) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), serverPort);
    socket.setSoTimeout(60_000);
    socket.getOutputStream().write(text.getBytes(StandardCharsets.UTF_8));
    return socket;
  }

  private static String exchangeText(int serverPort, String text) throws IOException {
    try (Socket socket = sendText(serverPort, text)) {
      socket.shutdownOutput();
      return readResponse(socket);
    }
  }

  private static String readResponse(Socket socket) throws IOException {
    return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
  }
}
