package com.caravel.adrollup.sql.report;

import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.query.result.Completeness;
import com.fasterxml.jackson.databind.node.ObjectNode;

/** Observes the reads of a statement. */
public interface ReadLog {
  /** Records the request of a read that is about to start. */
  void recordRequest(String route, ObjectNode request);

  /** Records the answer to {@code query}, or throws if it may not be used. */
  void recordAnswer(Completeness completeness, ReportQuery query);
}
