package com.caravel.adrollup.sql.report;

import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.query.result.Completeness;
import com.caravel.adrollup.query.result.Report;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/**
 * The reports and raw events that one statement reads, for one caller. Requests are in the JSON
 * form of the report API, so that they get its validation, authorization and currency check. All
 * reads use one snapshot. Its methods block, and one thread calls them.
 */
public interface EventSource extends AutoCloseable {
  /** The snapshot is gone. The statement must start again, and later reads use a new one. */
  final class SnapshotLostException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public SnapshotLostException() {
      super("The statement's snapshot was replaced", null, false, false);
    }
  }

  /** The bounds that the cluster's settings put on a statement. */
  record Limits(long rawFloorMs, long rollupFloorMs, int maxResultRows, long timeoutMs) {}

  /** The raw events that {@code query} selects, in no particular order. */
  record RawEvents(ReportQuery query, Completeness completeness, Iterator<Event> events) {}

  Limits getLimits();

  /** Returns the advertisers that the caller may read. Empty means all, if the caller has any. */
  List<Long> listAdvertisers();

  /** Validates and authorizes a report request, and checks its currencies. */
  ReportQuery parseReport(ObjectNode request);

  /** Answers {@code query}. If it {@code isOnlyRead}, no snapshot needs to be kept. */
  Report fetchReport(ReportQuery query, boolean isOnlyRead);

  RawEvents openEvents(ObjectNode request);

  /** Returns the catalog's names of the ids that {@code advertiser} has in {@code dimension}. */
  Map<Long, String> readNames(long advertiser, String dimension);

  /** Raises the statement's memory to {@code byteCount} in all, or throws. */
  void reserveMemory(long byteCount);

  /** Throws if the client has cancelled the statement or left. */
  void checkCancelled();

  /**
   * Waits for a turn on the cores that long computations may use. The turn ends with the next call,
   * a read, or {@link #releaseCore}.
   */
  default void acquireCore() {}

  default void releaseCore() {}

  /** Ends the reads. The memory stays reserved until {@link #close}. */
  void releaseSnapshot();

  @Override
  void close();
}
