package com.caravel.adrollup.server.http;

import com.caravel.adrollup.server.auth.Scope;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One operation of the HTTP API.
 *
 * @param path a template such as {@code /v1/queries/{id}}; a last segment {@code {name*}} matches
 *     the rest of the path
 * @param scope the scope that the caller's token needs, or null if the route needs no token
 */
public record Route(String method, String path, @Nullable Scope scope, RouteHandler handler) {
  /** Returns the path parameters if the template matches the decoded requestPath, or else null. */
  @Nullable Map<String, String> matchPath(String requestPath) {
    if (path.indexOf('{') < 0) {
      return path.equals(requestPath) ? Map.of() : null;
    }
    String[] templateSegments = path.split("/", -1);
    String[] segments = requestPath.split("/", path.endsWith("*}") ? templateSegments.length : -1);
    if (segments.length != templateSegments.length) {
      return null;
    }
    Map<String, String> parameters = new HashMap<>();
    for (int index = 0; index < segments.length; index++) {
      String templateSegment = templateSegments[index];
      if (templateSegment.startsWith("{") && !segments[index].isEmpty()) {
        parameters.put(templateSegment.replaceAll("[{*}]", ""), segments[index]);
      } else if (!templateSegment.equals(segments[index])) {
        return null;
      }
    }
    return parameters;
  }
}
