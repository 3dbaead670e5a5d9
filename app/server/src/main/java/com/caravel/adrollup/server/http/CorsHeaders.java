package com.caravel.adrollup.server.http;

import com.caravel.adrollup.model.settings.Settings;
import java.util.Set;

/**
 * Lets pages of the configured origins call the API. Tokens are sent in a header, so cookies are
 * never allowed.
 */
final class CorsHeaders {
  private CorsHeaders() {}

  /** Sets the response's CORS headers, and returns whether the request is an allowed preflight. */
  static boolean addHeaders(HttpStream stream, Settings settings) {
    Set<String> allowedOrigins = settings.get(HttpSettings.CORS_ORIGINS);
    if (allowedOrigins.isEmpty()) {
      return false;
    }
    stream.setHeader("Vary", "Origin");
    String origin = stream.getHeader("origin");
    if (origin == null || !allowedOrigins.contains(origin)) {
      return false;
    }
    stream.setHeader("Access-Control-Allow-Origin", origin);
    stream.setHeader("Access-Control-Expose-Headers", "*");
    if (!stream.getMethod().equals("OPTIONS")
        || stream.getHeader("access-control-request-method") == null) {
      return false;
    }
    // The wildcard does not cover Authorization.
    stream.setHeader("Access-Control-Allow-Headers", "Authorization, *");
    stream.setHeader("Access-Control-Allow-Methods", "*");
    stream.setHeader("Access-Control-Max-Age", "600");
    return true;
  }
}
