package com.caravel.adrollup.server.sql;

import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.server.auth.Principal;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.auth.TokenVerifier;
import com.caravel.adrollup.server.http.CompletedRequest;
import com.caravel.adrollup.server.http.Problem;
import com.caravel.adrollup.server.http.RequestListener;
import com.caravel.adrollup.server.http.Route;
import com.caravel.adrollup.sql.error.SqlException;
import com.caravel.adrollup.sql.error.SqlState;
import com.caravel.adrollup.transport.Clock;
import com.caravel.adrollup.transport.Futures;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One connection of the PostgreSQL protocol: its login, messages, token and cancellation. */
final class SqlConnection implements SqlClient {
  private static final Logger LOGGER = LoggerFactory.getLogger(SqlConnection.class);
  private static final Duration LOGIN_TIMEOUT = Duration.ofSeconds(10);
  private static final long CHECK_INTERVAL_MS = 50;
  private static final long PROBE_INTERVAL_MS = 500;
  private static final Route LOGIN_ROUTE = new Route("SQL", "login", Scope.REPORT, _ -> {});
  private static final Route STATEMENT_ROUTE = new Route("SQL", "statement", Scope.REPORT, _ -> {});

  /** What all connections of a node share. Without {@code tls}, the node listens on loopback. */
  record Services(
      SqlService sql,
      ConnectionRegistry connections,
      TokenVerifier tokenVerifier,
      RequestListener observer,
      @Nullable SSLContext tls) {}

  private final MessageChannel channel;
  private final Services services;
  private final MessageWriter writer = new MessageWriter(this::sendBytes);
  private String authorization = "";
  private @Nullable Principal principal;
  private volatile boolean isCancelled;
  private long deadlineMs = Long.MAX_VALUE;
  private long probeTimeMs;
  private long key;

  SqlConnection(MessageChannel channel, Services services) {
    this.channel = channel;
    this.services = services;
  }

  /** Serves the connection until it ends. */
  void run() throws IOException {
    channel.configureSocket();
    channel.setTimeout(LOGIN_TIMEOUT);
    long startNanos = System.nanoTime();

    try {
      Login login = Login.readLogin(channel, writer, services);
      if (login == null) {
        return;
      }
      authorization = "Bearer " + login.token();
      checkToken();
      key = services.connections().addConnection(getPrincipal(), () -> isCancelled = true);
      try (MessageHandler handler = new MessageHandler(services.sql(), this, login, writer)) {
        writer.writeMessage('R', 0);
        writer.writeMessage('K', key);
        handler.writeReady();
        recordRequest(LOGIN_ROUTE, null, startNanos);
        serveMessages(handler);
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } catch (RuntimeException e) {
      SqlException error = translateFailure(e);
      recordRequest(LOGIN_ROUTE, error, System.nanoTime());
      writer.writeError(error, true);
      writer.flush();
    } finally {
      services.connections().removeConnection(key);
    }
  }

  @Override
  public Principal getPrincipal() {
    return Objects.requireNonNull(principal);
  }

  @Override
  public int getProcessId() {
    return (int) (key >> Integer.SIZE);
  }

  @Override
  public void checkCancelled() {
    long nowMs = Clock.SYSTEM.getMonotonicMs();
    if (isCancelled || nowMs > deadlineMs) {
      throw SqlState.QUERY_CANCELED.createError(
          "canceling statement due to " + (isCancelled ? "user request" : "statement timeout"));
    }
    if (nowMs > probeTimeMs) {
      probeTimeMs = nowMs + PROBE_INTERVAL_MS;
      checkToken();
      try {
        channel.checkConnected();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  @Override
  public <T> T awaitResult(CompletableFuture<T> future) {
    try {
      while (true) {
        try {
          return future.get(CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS);
        } catch (ExecutionException _) {
          return Futures.await(future);
        } catch (TimeoutException _) {
          checkCancelled();
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw SqlState.QUERY_CANCELED.createError("the node is stopping");
    } finally {
      future.cancel(false);
    }
  }

  /** Starts the statement_timeout of a statement, or none for 0. */
  void startTimer(long timeoutMs) {
    deadlineMs = timeoutMs == 0 ? Long.MAX_VALUE : Clock.SYSTEM.getMonotonicMs() + timeoutMs;
  }

  private void serveMessages(MessageHandler handler) throws IOException {
    while (true) {
      channel.setTimeout(handler.hasPortals() ? getCursorTimeout() : null);
      ByteBuffer header = channel.readBytes(1 + Integer.BYTES, this::checkToken);
      byte type = header.get();
      int bodyLength = header.getInt() - Integer.BYTES;
      if (type == 'X') {
        return;
      }
      if (bodyLength < 0 || bodyLength > ClientMessage.MAX_BODY_BYTES) {
        throw (bodyLength < 0 ? SqlState.PROTOCOL_VIOLATION : SqlState.PROGRAM_LIMIT_EXCEEDED)
            .createError(
                "a message has %d bytes, and the limit is %d"
                    .formatted(bodyLength, ClientMessage.MAX_BODY_BYTES));
      }
      channel.setTimeout(getCursorTimeout());
      handler.reserveMessage(bodyLength);
      ByteBuffer body = channel.readBytes(bodyLength, this::checkToken);
      channel.setTimeout(null);
      checkToken();
      handleMessage(handler, type, body);
    }
  }

  private void handleMessage(MessageHandler handler, byte type, ByteBuffer body)
      throws IOException {
    long startNanos = System.nanoTime();
    isCancelled = false;
    probeTimeMs = Clock.SYSTEM.getMonotonicMs() + PROBE_INTERVAL_MS;
    try {
      if (handler.handleMessage(type, body)) {
        recordRequest(STATEMENT_ROUTE, null, startNanos);
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } catch (RuntimeException e) {
      SqlException error = translateFailure(e);
      if (error.getCategory() == ErrorCategory.UNAUTHENTICATED
          || error.getState() == SqlState.PROTOCOL_VIOLATION) {
        throw error;
      }
      recordRequest(STATEMENT_ROUTE, error, startNanos);
      handler.handleError(type, error);
    }
  }

  /** Verifies the token against the current topology. The verifier caches its signature. */
  private void checkToken() {
    Principal verified = services.tokenVerifier().authenticate(authorization);
    verified.checkScope(Scope.REPORT);
    principal = verified;
  }

  private void sendBytes(byte[] bytes, int length) throws IOException {
    if (principal != null) {
      channel.setTimeout(getCursorTimeout());
    }
    channel.writeBytes(bytes, length);
    if (principal != null) {
      channel.setTimeout(null);
    }
  }

  private Duration getCursorTimeout() {
    return services.sql().getSettings().get(SqlSettings.CURSOR_TIMEOUT);
  }

  /** Passes the outcome to the metrics, the log and the audit log, as for an HTTP request. */
  private void recordRequest(Route route, @Nullable SqlException error, long startNanos) {
    CompletedRequest request =
        new CompletedRequest(
            "",
            route.path(),
            route,
            principal,
            channel.getClientAddress(),
            error == null ? 200 : Problem.getStatus(error.getCategory()),
            error == null ? "" : error.getCode(),
            error == null ? "" : error.getDetail(),
            System.nanoTime() - startNanos,
            Map.of());
    services.observer().recordOutcome(request);
    services.observer().recordCompletion(request);
  }

  private static SqlException translateFailure(RuntimeException failure) {
    if (failure instanceof ServiceException error) {
      return SqlException.of(error);
    }
    LOGGER.error("An SQL statement failed", failure);
    return SqlState.INTERNAL_ERROR.createError("internal error; the node's log has the cause");
  }
}
