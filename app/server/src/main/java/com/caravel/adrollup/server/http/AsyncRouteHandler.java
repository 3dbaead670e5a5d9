package com.caravel.adrollup.server.http;

import com.caravel.adrollup.transport.Futures;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** A handler whose requests need no thread of their own. */
public interface AsyncRouteHandler extends RouteHandler {
  /**
   * Starts an authorized request, and returns the action that sends its response. Both may run on a
   * thread that serves many connections. So this must not block, and reads the body only with
   * {@link Exchange#receiveBody}. The action must not stream.
   */
  CompletableFuture<RouteHandler> startRequest(Exchange exchange);

  @Override
  default void handle(Exchange exchange) throws IOException, InterruptedException {
    Futures.await(startRequest(exchange)).handle(exchange);
  }
}
