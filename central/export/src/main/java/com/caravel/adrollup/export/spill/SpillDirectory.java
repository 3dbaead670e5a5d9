package com.caravel.adrollup.export.spill;

import com.caravel.adrollup.export.ExportSettings;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** A node's files of report rows. They can be recomputed, so they are never synced. Thread-safe. */
public final class SpillDirectory {
  private static final String DIRECTORY = "report-rows";

  /** The largest share of the disk that reports leave to the store. */
  private static final int RESERVE_DIVISOR = 20;

  /** A small store needs only this, and its own size for rewriting its files. */
  private static final long GROWTH_RESERVE_BYTES = 2L << 30;

  private static final long RETRY_AFTER_MS = 60_000;

  private final NodeEnvironment environment;
  private final LongSupplier storeBytes;
  private final AtomicLong nextFileNumber = new AtomicLong();
  private final AtomicLong usedBytes = new AtomicLong();

  /**
   * Opens the directory, and deletes the files of earlier processes.
   *
   * @param storeBytes supplies the size of the node's store, on any thread
   */
  public SpillDirectory(NodeEnvironment environment, LongSupplier storeBytes) throws IOException {
    this.storeBytes = storeBytes;
    this.environment = environment;
    for (String name : environment.disk().list(DIRECTORY)) {
      environment.disk().delete(DIRECTORY + "/" + name);
    }
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  public BlockFile createFile() throws IOException {
    environment.disk().createDirectory(DIRECTORY);
    return new BlockFile(
        this, environment.disk(), DIRECTORY + "/" + nextFileNumber.incrementAndGet() + ".rows");
  }

  void reserveBytes(int byteCount) throws IOException {
    long maxBytes = environment.settings().get(ExportSettings.MAX_REPORT_STORAGE);
    long usableBytes = environment.disk().getUsableBytes();
    long reservedBytes =
        Math.min(
            environment.disk().getTotalBytes() / RESERVE_DIVISOR,
            GROWTH_RESERVE_BYTES + storeBytes.getAsLong());
    if (usedBytes.get() + byteCount > maxBytes || usableBytes - byteCount < reservedBytes) {
      throw ServiceException.unavailable(
          "report_storage_full",
          "node=%s has no room for the report: max_report_storage=%d, usableBytes=%d, of which %d are reserved for the store. Delete older reports."
              .formatted(environment.nodeName(), maxBytes, usableBytes, reservedBytes),
          RETRY_AFTER_MS);
    }
    usedBytes.addAndGet(byteCount);
  }

  void releaseBytes(long byteCount) {
    usedBytes.addAndGet(-byteCount);
  }
}
