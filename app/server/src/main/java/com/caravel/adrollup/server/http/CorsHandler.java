package com.caravel.adrollup.server.http;

import com.caravel.adrollup.model.settings.Settings;
import java.util.Set;
import java.util.function.Supplier;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;

/**
 * Lets pages of the configured origins call the API. Unlike Jetty's handler, it follows changes of
 * the origins. Tokens are sent in a header, so cookies are never allowed.
 */
final class CorsHandler extends Handler.Wrapper {
  private final Supplier<Settings> settingsSupplier;

  CorsHandler(Supplier<Settings> settingsSupplier) {
    super(/* dynamic= */ false);
    this.settingsSupplier = settingsSupplier;
  }

  @Override
  public boolean handle(Request request, Response response, Callback callback) throws Exception {
    Set<String> allowedOrigins = settingsSupplier.get().get(HttpSettings.CORS_ORIGINS);
    if (allowedOrigins.isEmpty()) {
      return super.handle(request, response, callback);
    }
    response.getHeaders().add(HttpHeader.VARY, "Origin");
    String origin = request.getHeaders().get(HttpHeader.ORIGIN);
    if (origin != null && allowedOrigins.contains(origin)) {
      response
          .getHeaders()
          .put("Access-Control-Allow-Origin", origin)
          .put("Access-Control-Expose-Headers", "*");
      if (request.getMethod().equals("OPTIONS")
          && request.getHeaders().contains("Access-Control-Request-Method")) {
        // The wildcard does not cover Authorization.
        response
            .getHeaders()
            .put("Access-Control-Allow-Headers", "Authorization, *")
            .put("Access-Control-Allow-Methods", "*")
            .put("Access-Control-Max-Age", "600");
        response.setStatus(HttpStatus.NO_CONTENT_204);
        callback.succeeded();
        return true;
      }
    }
    return super.handle(request, response, callback);
  }
}
