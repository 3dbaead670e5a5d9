package com.caravel.adrollup.server.http;

import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.server.auth.Principal;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.auth.TokenVerifier;
import com.caravel.adrollup.transport.Futures;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadFactory;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.MDC;

/**
 * Routes a request, checks its token, runs its handler and turns a failure into a problem. A
 * request leaves its connection's thread for a virtual thread as soon as it may block.
 */
final class Dispatcher {
  private static final ThreadFactory REQUEST_THREADS = Thread.ofVirtual().name("request").factory();
  private static final Logger LOGGER = LoggerFactory.getLogger(Dispatcher.class);

  private final Router router;
  private final TokenVerifier tokenVerifier;
  private final HttpLimits limits;
  private final RequestListener observer;

  Dispatcher(
      Router router, TokenVerifier tokenVerifier, HttpLimits limits, RequestListener observer) {
    this.router = router;
    this.tokenVerifier = tokenVerifier;
    this.limits = limits;
    this.observer = observer;
  }

  /** Starts to answer a request. Runs on its connection's event loop. */
  void dispatchRequest(HttpStream stream, Settings settings) {
    new Call(stream, settings).startCall();
  }

  /** The state of one request, which one thread at a time uses. */
  private final class Call {
    private final HttpStream stream;
    private final Settings settings;
    private final RequestTarget target;
    private final Exchange exchange;
    private @Nullable Route route;
    private @Nullable Problem problem;
    private @Nullable ByteBuffer content;

    Call(HttpStream stream, Settings settings) {
      this.stream = stream;
      this.settings = settings;
      target = RequestTarget.parseTarget(stream.getTarget());
      exchange = new Exchange(stream, target, limits);
    }

    void startCall() {
      boolean isPreflight = CorsHeaders.addHeaders(stream, settings);
      try {
        stream.checkRequest();
      } catch (ClientException e) {
        finishOnThread(createFailingAction(e));
        return;
      }
      Route literalRoute = router.findLiteralRoute(stream.getMethod(), target.path());
      if (stream.getConnection().isShuttingDown()) {
        finishOnThread(
            createFailingAction(
                ServiceException.unavailable("node_unavailable", "The node is stopping", 0)));
      } else if (isPreflight) {
        finishOnThread(_ -> exchange.sendBytes(204, "text/plain", new byte[0]));
      } else if (literalRoute != null
          && literalRoute.handler() instanceof AsyncRouteHandler handler) {
        exchange.setPrincipal(tokenVerifier.findCachedPrincipal(stream.getHeader("authorization")));
        if (exchange.findPrincipal() != null && !isAudited(literalRoute)) {
          startAsyncRequest(literalRoute, handler);
        } else {
          startThread(() -> startAsyncRequest(literalRoute, handler));
        }
      } else {
        finishOnThread(
            _ -> {
              Route selectedRoute = selectRoute(stream.getMethod(), target.decodePath(), exchange);
              enterRoute(selectedRoute);
              try {
                selectedRoute.handler().handle(exchange);
              } finally {
                exchange.releaseResources();
              }
            });
      }
    }

    private void enterRoute(Route selectedRoute) {
      route = selectedRoute;
      exchange.setOutcomeListener(outcome -> observer.recordOutcome(describeRequest(outcome)));
      authorizeRequest(selectedRoute, exchange);
      if (isAudited(selectedRoute)) {
        observer.recordStart(describeRequest(null), selectedRoute, exchange.getPrincipal());
      }
    }

    private boolean isAudited(Route selectedRoute) {
      Principal principal = exchange.findPrincipal();
      return principal != null && observer.isAudited(selectedRoute, principal);
    }

    private void startAsyncRequest(Route selectedRoute, AsyncRouteHandler handler) {
      CompletableFuture<RouteHandler> started =
          Futures.invokeSafely(
              () -> {
                enterRoute(selectedRoute);
                return handler.startRequest(exchange);
              });
      var _ =
          started.whenComplete(
              (result, failure) -> {
                RouteHandler action = failure == null ? result : createFailingAction(failure);
                // Discarding an unread body and writing the audit log both block.
                if (stream.getReceiveBuffer().isComplete() && !isAudited(selectedRoute)) {
                  stream.getConnection().execute(() -> runOrAbort(() -> finishOnEventLoop(action)));
                } else {
                  finishOnThread(action);
                }
              });
    }

    private void finishOnEventLoop(RouteHandler action) {
      exchange.setContentWriter(bytes -> content = bytes);
      runAction(action);
      var _ =
          stream
              .sendContent(Objects.requireNonNull(content, "The handler sent no response"), true)
              .whenComplete(
                  (_, failure) -> {
                    stream.finishStream();
                    observer.recordCompletion(
                        describeRequest(failure == null ? problem : Problem.fromFailure(failure)));
                  });
    }

    private void finishOnThread(RouteHandler action) {
      startThread(
          () -> {
            MDC.put("request_id", exchange.getRequestId());
            runAction(action);
            MDC.remove("request_id");
            observer.recordCompletion(describeRequest(problem));
            exchange.discardUnreadBody();
            stream.finishStream();
          });
    }

    private void startThread(Runnable task) {
      REQUEST_THREADS.newThread(() -> runOrAbort(task)).start();
    }

    private void runOrAbort(Runnable task) {
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        LOGGER.error("A request for path={} was aborted", target.path(), e);
        stream.finishStream();
      }
    }

    /** Runs action, and sends the problem of its failure unless the response has begun. */
    private void runAction(RouteHandler action) {
      try {
        action.handle(exchange);
        problem = exchange.findHandlerProblem();
      } catch (IOException | InterruptedException | RuntimeException e) {
        problem = Problem.fromFailure(e);
        if (problem.status() == 500) {
          try (var _ = MDC.putCloseable("request_id", exchange.getRequestId())) {
            LOGGER.error("{} {} failed", stream.getMethod(), target.path(), e);
          }
        }
        if (!stream.isCommitted()) {
          trySendProblem(exchange, problem);
        }
      }
    }

    private CompletedRequest describeRequest(@Nullable Problem outcome) {
      return new CompletedRequest(
          exchange.getRequestId(),
          target.path(),
          route,
          exchange.findPrincipal(),
          ForwardedAddresses.findClientAddress(stream, settings),
          outcome == null ? stream.getStatus() : outcome.status(),
          outcome == null ? "" : outcome.code(),
          outcome == null ? "" : outcome.detail(),
          stream.getElapsedNanos(),
          exchange.getAuditDetails());
    }
  }

  private static RouteHandler createFailingAction(Throwable failure) {
    return _ -> {
      throw failure instanceof RuntimeException unchecked
          ? unchecked
          : new CompletionException(failure);
    };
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
        405, "method_not_allowed", "%s takes %s, not %s".formatted(path, allowedMethods, method));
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

  private static void trySendProblem(Exchange exchange, Problem problem) {
    try {
      exchange.sendProblem(problem);
    } catch (IOException e) {
      // The response is incomplete, so its stream will be aborted.
    }
  }
}
