package com.caravel.adrollup.sql.session;

import com.caravel.adrollup.sql.catalog.Catalog;
import com.caravel.adrollup.sql.report.EventSource;
import java.time.Instant;

/** The node and the caller for which a session runs. */
public interface SessionHost {
  String getUser();

  /** Returns the number that identifies the connection to its client, or 0 for none. */
  int getProcessId();

  Catalog getCatalog();

  Instant getTime();

  /**
   * Opens the source of one statement.
   *
   * @param minWatermark the {@code min_watermark} of its reads, or empty
   */
  EventSource openSource(String minWatermark);
}
