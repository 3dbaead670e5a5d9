package com.caravel.adrollup.benchmarks.load;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;

/** A system that answers report requests. Thread-safe. */
public interface QueryTarget {
  /** Returns the answer as unparsed JSON, so that the client's parsing is not timed. */
  String executeQuery(JsonNode request) throws IOException, InterruptedException;
}
