package com.caravel.adrollup.client;

import java.io.IOException;
import java.net.http.HttpRequest;

/** The events of one request, in one format. One thread uses it at a time. */
sealed interface BatchPayload permits ColumnarPayload, NdjsonPayload {
  String getContentType();

  /** Ends appending. It is called once, before the methods below. */
  void seal();

  HttpRequest.BodyPublisher createBody(Compression compression) throws IOException;

  /** Returns the same events in the format that every release reads. */
  NdjsonPayload toNdjson() throws IOException;
}
