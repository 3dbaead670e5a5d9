package com.caravel.adrollup.server.http;

import java.io.IOException;

/** Answers requests whose token has the route's scope. Runs on a virtual thread, and may block. */
@FunctionalInterface
public interface RouteHandler {
  /** Sends one response, or throws a ServiceException, which becomes a problem document. */
  void handle(Exchange exchange) throws IOException, InterruptedException;
}
