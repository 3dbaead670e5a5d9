package com.caravel.adrollup.server.http;

/** Observes every request, on the thread that handles it. */
public interface RequestListener {
  /** Receives the outcome before the client can see any of the response. */
  default void recordOutcome(CompletedRequest request) {}

  /** Receives the outcome after the response has been sent or has failed. */
  void recordCompletion(CompletedRequest request);
}
