package com.caravel.adrollup.server.http;

import java.io.IOException;

/** A request that failed because the client disconnected, stalled or misused HTTP. */
final class ClientException extends IOException {
  private static final long serialVersionUID = 1L;

  /** The status that nginx made customary for a request that its client abandoned. */
  private static final int CLIENT_CLOSED_REQUEST = 499;

  private final transient Problem problem;

  ClientException(int status, String code, String detail) {
    super(detail);
    problem = Problem.create(status, code, detail);
  }

  static ClientException disconnected() {
    return new ClientException(
        CLIENT_CLOSED_REQUEST, "client_disconnected", "The client closed the connection");
  }

  static ClientException timedOut(long byteCount) {
    return new ClientException(
        408,
        "request_timeout",
        "The client stalled or was too slow after %d bytes of the body".formatted(byteCount));
  }

  static ClientException malformedHead(int status, String reason) {
    return new ClientException(status, "malformed_request", "The request is invalid: " + reason);
  }

  static ClientException malformedBody(String reason) {
    return new ClientException(400, "malformed_request", "Cannot read the request body: " + reason);
  }

  Problem getProblem() {
    return problem;
  }
}
