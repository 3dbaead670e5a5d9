package com.caravel.adrollup.sql.report;

import com.caravel.adrollup.query.result.Completeness;
import com.fasterxml.jackson.databind.node.ObjectNode;

/** Observes the reads of a statement. */
public interface ReadLog {
  /** Records the request of a read that is about to start. */
  void recordRequest(String route, ObjectNode request);

  /** Records an answer for a range that ends at {@code toMs}, or throws if it may not be used. */
  void recordAnswer(Completeness completeness, long toMs);
}
