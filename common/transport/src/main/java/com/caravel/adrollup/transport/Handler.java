package com.caravel.adrollup.transport;

import java.util.concurrent.CompletableFuture;

/** Serves an endpoint on the event loop. Requests may arrive late, out of order or repeatedly. */
@FunctionalInterface
public interface Handler<Q, R> {
  /** Returns the response. A thrown or returned ServiceException reaches the caller unchanged. */
  CompletableFuture<Message<R>> handle(Caller caller, Message<Q> request);
}
