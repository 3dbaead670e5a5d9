package com.caravel.adrollup.engine.schedule;

/** Converts scanned rows, file bytes and result rows to thread time, to within a small factor. */
public final class CostModel {
  private static final long NANOS_PER_SCANNED_ROW = 4;
  private static final long NANOS_PER_HASHED_ROW = 20;

  /** The plan does not know which pages are cached, so each thread is assumed to read 1 GB/s. */
  private static final long NANOS_PER_READ_BYTE = 1;

  /** Materializing, sorting, sending and merging a row. */
  private static final long NANOS_PER_RESULT_ROW = 500;

  private CostModel() {}

  public static long estimateScanNanos(long rowCount, long byteCount) {
    return rowCount * NANOS_PER_SCANNED_ROW + byteCount * NANOS_PER_READ_BYTE;
  }

  /** Returns the time that a hash table adds to the scan of {@code rowCount} rows. */
  public static long estimateHashingNanos(long rowCount) {
    return rowCount * NANOS_PER_HASHED_ROW;
  }

  public static long estimateResultNanos(long rowCount) {
    return rowCount * NANOS_PER_RESULT_ROW;
  }
}
