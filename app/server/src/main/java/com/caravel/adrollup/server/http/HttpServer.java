package com.caravel.adrollup.server.http;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.server.auth.TokenVerifier;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.eclipse.jetty.alpn.server.ALPNServerConnectionFactory;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.http2.HTTP2Cipher;
import org.eclipse.jetty.http2.server.HTTP2CServerConnectionFactory;
import org.eclipse.jetty.http2.server.HTTP2ServerConnectionFactory;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.server.handler.GracefulHandler;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves a router's routes over HTTP/1.1 and HTTP/2, with or without TLS. */
public final class HttpServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpServer.class);

  /**
   * Large enough for a token that lists 2,000 advertisers, and for the watermarks of many sites.
   */
  private static final int MAX_HEADER_BYTES = 64 << 10;

  private static final int INPUT_BUFFER_BYTES = 64 << 10;
  private static final int ACCEPT_QUEUE_SIZE = 1024;
  private static final int SELECTOR_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 16);
  private static final long STOP_TIMEOUT_MS = 5_000;
  private static final long STOPPING_IDLE_TIMEOUT_MS = 200;

  private final Server server;
  private final HttpLimits limits;

  /**
   * Creates a stopped server. The observer is called on each request's thread, after the response.
   */
  public HttpServer(
      Router router, TokenVerifier tokenVerifier, HttpLimits limits, RequestListener observer) {
    this.limits = limits;
    QueuedThreadPool threadPool = new QueuedThreadPool();
    threadPool.setName("http");
    threadPool.setMinThreads(1);
    threadPool.setReservedThreads(0);
    threadPool.setVirtualThreadsExecutor(
        Executors.newThreadPerTaskExecutor(Thread.ofVirtual().name("request").factory()));
    server = new Server(threadPool);
    // Jetty runs a handler on the selector's thread only if it cannot be replaced.
    server.setDynamic(false);
    server.setHandler(
        new GracefulHandler(
            new Dispatcher(router, tokenVerifier, limits, observer, threadPool, SELECTOR_COUNT)));
    server.setErrorHandler(HttpServer::sendProtocolError);
    server.setStopTimeout(STOP_TIMEOUT_MS);
  }

  /** Listens on address, with TLS unless sslContext is null, and returns the bound port. */
  public int start(InetSocketAddress address, @Nullable SSLContext sslContext) throws IOException {
    ServerConnector connector = createConnector(sslContext);
    connector.setHost(address.getAddress().getHostAddress());
    connector.setPort(address.getPort());
    connector.setIdleTimeout(limits.idleTimeout().toMillis());
    connector.setShutdownIdleTimeout(STOPPING_IDLE_TIMEOUT_MS);
    connector.setAcceptQueueSize(ACCEPT_QUEUE_SIZE);
    server.addConnector(connector);
    server.addBean(new NetworkConnectionLimit(limits.maxConnections(), server));
    try {
      server.start();
    } catch (Exception e) {
      throw new IOException(
          "Cannot listen on http_bind=%s: %s"
              .formatted(address, Objects.requireNonNullElse(e.getCause(), e).getMessage()),
          e);
    }
    return connector.getLocalPort();
  }

  /** Applies the current CORS origins and trusted proxies to each request. Call it before start. */
  public HttpServer useSettings(Supplier<Settings> settingsSupplier) {
    server.insertHandler(new ForwardedAddressHandler(settingsSupplier));
    server.insertHandler(new CorsHandler(settingsSupplier));
    return this;
  }

  /**
   * Refuses new requests, lets running ones finish for a few seconds, and closes all connections.
   */
  @Override
  public void close() {
    try {
      server.stop();
    } catch (Exception e) {
      LOGGER.warn(
          "Some requests did not finish within {} ms of the shutdown: {}",
          STOP_TIMEOUT_MS,
          e.toString());
    }
  }

  private ServerConnector createConnector(@Nullable SSLContext sslContext) {
    HttpConfiguration configuration = new HttpConfiguration();
    configuration.setSendServerVersion(false);
    configuration.setRequestHeaderSize(MAX_HEADER_BYTES);
    configuration.setMaxResponseHeaderSize(MAX_HEADER_BYTES);
    configuration.setInputBufferSize(INPUT_BUFFER_BYTES);
    // The per-connection cache costs about 100 KB, and matches Authorization without regard to
    // case.
    configuration.setHeaderCacheSize(0);
    HttpConnectionFactory http1 = new HttpConnectionFactory(configuration);
    if (sslContext == null) {
      return new ServerConnector(
          server, 1, SELECTOR_COUNT, http1, new HTTP2CServerConnectionFactory(configuration));
    }
    SslContextFactory.Server tls = new SslContextFactory.Server();
    tls.setSslContext(sslContext);
    tls.setCipherComparator(HTTP2Cipher.COMPARATOR);
    // A node has one certificate, and load balancers and probes may address it by any name.
    configuration.addCustomizer(new SecureRequestCustomizer(false));
    ALPNServerConnectionFactory alpn = new ALPNServerConnectionFactory("h2", "http/1.1");
    alpn.setDefaultProtocol(http1.getProtocol());
    return new ServerConnector(
        server,
        1,
        SELECTOR_COUNT,
        new SslConnectionFactory(tls, alpn.getProtocol()),
        alpn,
        new HTTP2ServerConnectionFactory(configuration),
        http1);
  }

  /** Answers a request that Jetty refused before it reached the dispatcher. */
  private static boolean sendProtocolError(Request request, Response response, Callback callback) {
    int status = response.getStatus();
    String code =
        switch (status) {
          case HttpStatus.SERVICE_UNAVAILABLE_503 -> "node_unavailable";
          case HttpStatus.INTERNAL_SERVER_ERROR_500 -> "internal_error";
          default -> "malformed_request";
        };
    Problem problem =
        Problem.create(
            status, code, String.valueOf(request.getAttribute(ErrorHandler.ERROR_MESSAGE)));
    problem.addHeaders(response.getHeaders().put(HttpHeader.CONTENT_TYPE, Problem.CONTENT_TYPE));
    response.write(
        true,
        ByteBuffer.wrap(Json.toBytes(problem.toDocument(Exchange.createRequestId()))),
        callback);
    return true;
  }
}
