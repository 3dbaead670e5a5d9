package com.caravel.adrollup.export.spill;

import com.caravel.adrollup.export.ExportSettings;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;

/** A node's files of report rows. They can be recomputed, so they are never synced. Thread-safe. */
public final class SpillDirectory {
  private static final String DIRECTORY = "report-rows";

  /** The share of the disk that reports leave to the store. */
  private static final int RESERVE_DIVISOR = 20;

  private static final long RETRY_AFTER_MS = 60_000;

  private final NodeEnvironment environment;
  private final AtomicLong nextFileNumber = new AtomicLong();
  private final AtomicLong usedBytes = new AtomicLong();

  /** Opens the directory, and deletes the files of earlier processes. */
  public SpillDirectory(NodeEnvironment environment) throws IOException {
    this.environment = environment;
    for (String name : environment.disk().list(DIRECTORY)) {
      environment.disk().delete(DIRECTORY + "/" + name);
    }
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  BlockFile createFile() throws IOException {
    environment.disk().createDirectory(DIRECTORY);
    return new BlockFile(
        this, environment.disk(), DIRECTORY + "/" + nextFileNumber.incrementAndGet() + ".rows");
  }

  void reserveBytes(int byteCount) throws IOException {
    long maxBytes = environment.settings().get(ExportSettings.MAX_REPORT_STORAGE);
    long usableBytes = environment.disk().getUsableBytes();
    if (usedBytes.get() + byteCount > maxBytes
        || usableBytes - byteCount < environment.disk().getTotalBytes() / RESERVE_DIVISOR) {
      throw ServiceException.unavailable(
          "report_storage_full",
          "node=%s has no room for the report: max_report_storage=%d, usableBytes=%d. Delete older reports."
              .formatted(environment.nodeName(), maxBytes, usableBytes),
          RETRY_AFTER_MS);
    }
    usedBytes.addAndGet(byteCount);
  }

  void releaseBytes(long byteCount) {
    usedBytes.addAndGet(-byteCount);
  }
}
