package com.caravel.adrollup.server.http;

import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.server.auth.Principal;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.auth.TokenVerifier;
import com.caravel.adrollup.transport.Futures;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.EofException;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.MDC;

/**
 * Routes a request, checks its token, runs its handler and turns a failure into a problem. A
 * request leaves its connection's thread for a virtual thread as soon as it may block.
 */
final class Dispatcher extends Handler.Abstract.NonBlocking {
  private static final ThreadFactory REQUEST_THREADS = Thread.ofVirtual().name("request").factory();
  private static final Logger LOGGER = LoggerFactory.getLogger(Dispatcher.class);

  private final Router router;
  private final TokenVerifier tokenVerifier;
  private final HttpLimits limits;
  private final RequestListener observer;
  private final List<ResponseQueue> responseQueues;

  /** At most writerCount tasks of writerExecutor write the responses of small requests. */
  Dispatcher(
      Router router,
      TokenVerifier tokenVerifier,
      HttpLimits limits,
      RequestListener observer,
      Executor writerExecutor,
      int writerCount) {
    this.router = router;
    this.tokenVerifier = tokenVerifier;
    this.limits = limits;
    this.observer = observer;
    responseQueues =
        Stream.generate(() -> new ResponseQueue(writerExecutor)).limit(writerCount).toList();
  }

  @Override
  public boolean handle(Request request, Response response, Callback callback) {
    // The idle timeout applies to pending reads and writes, not to a handler that is computing.
    request.addIdleTimeoutListener(_ -> false);
    new Call(request, response, callback).startCall();
    return true;
  }

  /** The state of one request, which one thread at a time uses. */
  private final class Call {
    private final Request request;
    private final Response response;
    private final Callback callback;
    private final Exchange exchange;
    private final String path;
    private @Nullable Route route;
    private @Nullable Problem problem;
    private @Nullable ByteBuffer content;

    Call(Request request, Response response, Callback callback) {
      this.request = request;
      this.response = response;
      this.callback = callback;
      exchange = new Exchange(request, response, limits);
      path = Request.getPathInContext(request);
    }

    void startCall() {
      Route literalRoute = router.findLiteralRoute(request.getMethod(), path);
      if (literalRoute != null
          && literalRoute.handler() instanceof SmallRequestHandler handler
          && request.getLength() >= 0
          && request.getLength() <= SmallRequestHandler.MAX_BODY_BYTES
          && handler.acceptsRequest(exchange)) {
        exchange.setPrincipal(
            tokenVerifier.findCachedPrincipal(exchange.getHeader("Authorization")));
        if (exchange.findPrincipal() != null && exchange.prefetchBody()) {
          startSmallRequest(literalRoute, handler);
        } else {
          startThread(() -> startSmallRequest(literalRoute, handler));
        }
        return;
      }
      finishOnThread(
          _ -> {
            Route selectedRoute = selectRoute(request.getMethod(), path, exchange);
            enterRoute(selectedRoute);
            selectedRoute.handler().handle(exchange);
          });
    }

    private void enterRoute(Route selectedRoute) {
      route = selectedRoute;
      exchange.setOutcomeListener(outcome -> observer.recordOutcome(describeRequest(outcome)));
      authorizeRequest(selectedRoute, exchange);
    }

    private void startSmallRequest(Route selectedRoute, SmallRequestHandler handler) {
      Connection connection = request.getConnectionMetaData().getConnection();
      CompletableFuture<RouteHandler> started =
          Futures.invokeSafely(
              () -> {
                enterRoute(selectedRoute);
                return handler.startRequest(exchange);
              });
      var _ =
          started.whenComplete(
              (action, failure) -> {
                // Discarding an unread body and writing the audit log both block.
                if (failure != null) {
                  finishOnThread(
                      _ -> {
                        throw new CompletionException(failure);
                      });
                } else if (!exchange.getAuditDetails().isEmpty()) {
                  finishOnThread(action);
                } else {
                  responseQueues
                      .get(Math.floorMod(connection.hashCode(), responseQueues.size()))
                      .addWrite(connection, endListener -> writeResponse(action, endListener));
                }
              });
    }

    private void writeResponse(RouteHandler action, Runnable endListener) {
      exchange.setContentWriter(bytes -> content = bytes);
      runOrAbort(() -> runAction(action));
      if (content == null) {
        callback.failed(new IllegalStateException("No response was sent for path=" + path));
        endListener.run();
        return;
      }
      response.write(
          true,
          content,
          Callback.from(
              InvocationType.NON_BLOCKING,
              () -> {
                endListener.run();
                observer.recordCompletion(describeRequest(problem));
                callback.succeeded();
              },
              failure -> {
                endListener.run();
                observer.recordCompletion(
                    describeRequest(ClientException.disconnected().getProblem()));
                callback.failed(new EofException(failure));
              }));
    }

    private void finishOnThread(RouteHandler action) {
      startThread(
          () -> {
            MDC.put("request_id", exchange.getRequestId());
            boolean responseSent = runAction(action);
            MDC.remove("request_id");
            observer.recordCompletion(describeRequest(problem));
            exchange.discardUnreadBody();
            if (responseSent) {
              callback.succeeded();
            } else {
              // Aborting is the only way to mark a partly sent body as incomplete.
              callback.failed(new EofException("The response is incomplete"));
            }
          });
    }

    private void startThread(Runnable task) {
      REQUEST_THREADS.newThread(() -> runOrAbort(task)).start();
    }

    /** Outside of {@link #handle}, Jetty would never end a request whose task throws. */
    private void runOrAbort(Runnable task) {
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        LOGGER.error("A request for path={} was aborted", path, e);
        callback.failed(e);
      }
    }

    /** Returns whether action, or the problem of its failure, sent a complete response. */
    private boolean runAction(RouteHandler action) {
      try {
        action.handle(exchange);
        problem = exchange.findHandlerProblem();
        return true;
      } catch (IOException | InterruptedException | RuntimeException e) {
        problem = Problem.fromFailure(e);
        if (problem.status() == HttpStatus.INTERNAL_SERVER_ERROR_500) {
          LOGGER.error("{} {} failed", request.getMethod(), path, e);
        }
        return !response.isCommitted() && trySendProblem(exchange, problem);
      }
    }

    private CompletedRequest describeRequest(@Nullable Problem outcome) {
      return new CompletedRequest(
          exchange.getRequestId(),
          path,
          route,
          exchange.findPrincipal(),
          Request.getRemoteAddr(request),
          outcome == null ? response.getStatus() : outcome.status(),
          outcome == null ? "" : outcome.code(),
          outcome == null ? "" : outcome.detail(),
          System.nanoTime() - request.getHeadersNanoTime(),
          exchange.getAuditDetails());
    }
  }

  private Route selectRoute(String method, String path, Exchange exchange) throws ClientException {
    List<Router.Match> matches = router.findMatches(path);
    if (matches.isEmpty()) {
      throw new ServiceException(
          ErrorCategory.NOT_FOUND,
          "route_not_found",
          "This node has no route %s. Site nodes take events, and central nodes answer reports; see /openapi.json"
              .formatted(path));
    }
    for (Router.Match match : matches) {
      if (match.route().method().equals(method.equals("HEAD") ? "GET" : method)) {
        exchange.setPathParameters(match.pathParameters());
        return match.route();
      }
    }
    String allowedMethods =
        matches.stream()
            .map(match -> match.route().method().replace("GET", "GET, HEAD"))
            .distinct()
            .collect(Collectors.joining(", "));
    exchange.setHeader("Allow", allowedMethods);
    throw new ClientException(
        HttpStatus.METHOD_NOT_ALLOWED_405,
        "method_not_allowed",
        "%s takes %s, not %s".formatted(path, allowedMethods, method));
  }

  private void authorizeRequest(Route route, Exchange exchange) {
    Scope scope = route.scope();
    if (scope != null) {
      Principal cached = exchange.findPrincipal();
      Principal principal =
          cached == null ? tokenVerifier.authenticate(exchange.getHeader("Authorization")) : cached;
      exchange.setPrincipal(principal);
      principal.checkScope(scope);
    }
  }

  private static boolean trySendProblem(Exchange exchange, Problem problem) {
    try {
      exchange.sendProblem(problem);
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
