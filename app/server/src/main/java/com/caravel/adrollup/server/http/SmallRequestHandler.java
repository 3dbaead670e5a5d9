package com.caravel.adrollup.server.http;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/**
 * A handler that answers some requests without a thread of their own. {@link #handle} answers the
 * others, and all whose Content-Length is absent or above {@link #MAX_BODY_BYTES}.
 */
public interface SmallRequestHandler extends RouteHandler {
  int MAX_BODY_BYTES = 64 << 10;

  /** Returns whether {@link #startRequest} takes a request, judging only by its headers. */
  boolean acceptsRequest(Exchange exchange);

  /**
   * Starts an authorized request, and returns the action that sends its response. Both may run on a
   * thread that serves many connections. So the only blocking method that this may call is {@link
   * Exchange#readBody}, and the action must not stream.
   */
  CompletableFuture<RouteHandler> startRequest(Exchange exchange) throws IOException;
}
