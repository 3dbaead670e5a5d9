package com.caravel.adrollup.ingest;

/** The fixed limits of input. docs/ingest.md states them. */
public final class IngestLimits {
  /** The limit of a JSON event in bytes of UTF-8, and of a CSV record in characters. */
  public static final int MAX_RECORD_LENGTH = 1 << 20;

  /** The nesting limit of JSON. Only ignored fields can hold objects or arrays. */
  public static final int MAX_NESTING_DEPTH = 64;

  /** The number of errors that a result lists. Further rejected events are only counted. */
  public static final int MAX_LISTED_ERRORS = 10_000;

  /** The number of rejected records above which a request is refused as a whole. */
  public static final int MAX_REJECTED_RECORDS = 500_000;

  /** The row count at which an encoded batch is closed. */
  public static final int MAX_BATCH_ROWS = 8192;

  /** The uncompressed size at which a batch is closed. It exceeds this by at most one event. */
  public static final int MAX_BATCH_BYTES = 1 << 20;

  /** The row limit of a columnar request. */
  public static final int MAX_COLUMNAR_ROWS = 10_000;

  /** The size limit of a columnar request, after decompression. */
  public static final int MAX_COLUMNAR_BYTES = 2 << 20;

  private IngestLimits() {}
}
