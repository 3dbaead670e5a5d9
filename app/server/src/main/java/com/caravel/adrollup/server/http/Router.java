package com.caravel.adrollup.server.http;

import com.caravel.adrollup.server.auth.Scope;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** The routes of a node. The first matching route answers. Thread-safe. */
public final class Router {
  record Match(Route route, Map<String, String> pathParameters) {}

  private final List<Route> routes = new CopyOnWriteArrayList<>();

  /** Adds a route that needs scope. Calls of ADMIN routes, except with GET, go to the audit log. */
  public void addRoute(String method, String path, Scope scope, RouteHandler handler) {
    registerRoute(new Route(method, path, scope, handler));
  }

  /** Adds a GET route that needs no token, and so must reveal no data. */
  public void addPublicRoute(String path, RouteHandler handler) {
    registerRoute(new Route("GET", path, null, handler));
  }

  public List<Route> getRoutes() {
    return List.copyOf(routes);
  }

  /** Returns the route whose template equals requestPath, if any. */
  @Nullable Route findLiteralRoute(String method, String requestPath) {
    for (Route route : routes) {
      if (route.path().equals(requestPath) && route.method().equals(method)) {
        return route;
      }
    }
    return null;
  }

  /** Returns the routes, of any method, that match requestPath. */
  List<Match> findMatches(String requestPath) {
    List<Match> matches = new ArrayList<>();
    for (Route route : routes) {
      Map<String, String> parameters = route.matchPath(requestPath);
      if (parameters != null) {
        matches.add(new Match(route, parameters));
      }
    }
    return matches;
  }

  private synchronized void registerRoute(Route route) {
    if (routes.stream()
        .anyMatch(
            other -> other.method().equals(route.method()) && other.path().equals(route.path()))) {
      throw new IllegalStateException(
          "Route %s %s is already registered".formatted(route.method(), route.path()));
    }
    routes.add(route);
  }
}
