package com.caravel.adrollup.server.http;

import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.server.auth.Principal;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.auth.TokenVerifier;
import java.io.IOException;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.EofException;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.MDC;

/** Routes a request, checks its token, runs its handler and turns a failure into a problem. */
final class Dispatcher extends Handler.Abstract {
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

  @Override
  public boolean handle(Request request, Response response, Callback callback) {
    Exchange exchange = new Exchange(request, response, limits);
    String path = Request.getPathInContext(request);
    // The idle timeout applies to pending reads and writes, not to a handler that is computing.
    request.addIdleTimeoutListener(_ -> false);
    BiFunction<@Nullable Route, @Nullable Problem, CompletedRequest> describeRequest =
        (route, problem) ->
            new CompletedRequest(
                exchange.getRequestId(),
                path,
                route,
                exchange.findPrincipal(),
                Request.getRemoteAddr(request),
                problem == null ? response.getStatus() : problem.status(),
                problem == null ? "" : problem.code(),
                problem == null ? "" : problem.detail(),
                System.nanoTime() - request.getHeadersNanoTime(),
                exchange.getAuditDetails());
    Route route = null;
    Problem problem = null;
    boolean responseSent = true;
    MDC.put("request_id", exchange.getRequestId());
    try {
      Route selectedRoute = selectRoute(request.getMethod(), path, exchange);
      route = selectedRoute;
      exchange.setOutcomeListener(
          outcome -> observer.recordOutcome(describeRequest.apply(selectedRoute, outcome)));
      authorizeRequest(route, exchange);
      route.handler().handle(exchange);
      problem = exchange.findHandlerProblem();
    } catch (IOException | InterruptedException | RuntimeException e) {
      problem = Problem.fromFailure(e);
      if (problem.status() == HttpStatus.INTERNAL_SERVER_ERROR_500) {
        LOGGER.error("{} {} failed", request.getMethod(), path, e);
      }
      responseSent = !response.isCommitted() && trySendProblem(exchange, problem);
    } finally {
      MDC.remove("request_id");
    }
    observer.recordCompletion(describeRequest.apply(route, problem));
    exchange.discardUnreadBody();
    if (responseSent) {
      callback.succeeded();
    } else {
      // Aborting the connection is the only way to mark a partly sent body as incomplete.
      callback.failed(new EofException("The response is incomplete"));
    }
    return true;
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
      Principal principal = tokenVerifier.authenticate(exchange.getHeader("Authorization"));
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
