package com.caravel.adrollup.serving.lifecycle;

import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.WorkerPool;
import java.io.IOException;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps tables from taking the disk space that the store needs. Confined to the event loop. */
final class DiskGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskGuard.class);

  /** Tables leave the store at most the inverse of this share of the disk. */
  private static final int MAX_RESERVE_DIVISOR = 10;

  /** A smaller store needs only this for new events, and half its size for rewriting its files. */
  private static final long GROWTH_RESERVE_BYTES = 2L << 30;

  /** Covers a table and the temporary files of its build. */
  private static final long MAX_BYTES_PER_ROW = 64;

  private static final long MAX_BYTES_PER_DECLARED_VALUE = 6;

  private static final long WARNING_INTERVAL_MS = 60_000;

  private final NodeEnvironment environment;
  private final TableStore store;
  private final LongSupplier storeBytes;
  private final Disk disk;
  private boolean isChecking;
  private long refusalCount;
  private long nextWarningMs;

  /** {@code storeBytes} supplies the size of the shard's store, on any thread. */
  DiskGuard(NodeEnvironment environment, TableStore store, LongSupplier storeBytes) {
    this.environment = environment;
    this.store = store;
    this.storeBytes = storeBytes;
    disk = environment.disk();
  }

  /** Returns how often {@link #prepareWrite} has failed for lack of space. */
  long getRefusalCount() {
    return refusalCount;
  }

  /** Fails unless the disk has space for the table of {@code goal}. */
  CompletableFuture<?> prepareWrite(DayLayout.Goal goal) {
    long bytesPerRow =
        MAX_BYTES_PER_ROW + MAX_BYTES_PER_DECLARED_VALUE * goal.declaredDimensions().size();
    return environment
        .loop()
        .offload(
            WorkerPool.DISK,
            () -> {
              long missingBytes =
                  computeReserveBytes() + bytesPerRow * goal.rowCount() - disk.getUsableBytes();
              if (missingBytes <= 0) {
                store.createDirectory();
              }
              return missingBytes;
            })
        .thenCompose(
            missingBytes ->
                missingBytes <= 0
                    ? CompletableFuture.completedFuture(true)
                    : CompletableFuture.failedFuture(recordRefusal(missingBytes)));
  }

  private IOException recordRefusal(long missingBytes) {
    refusalCount++;
    String message =
        "A serving table needs missingBytes=%d more free disk space, so the shards answer for it"
            .formatted(missingBytes);
    if (environment.clock().getMonotonicMs() >= nextWarningMs) {
      nextWarningMs = environment.clock().getMonotonicMs() + WARNING_INTERVAL_MS;
      LOGGER.warn(message);
    }
    return new IOException(message);
  }

  /** No table is written unless this much stays free. Below half of it, tables are deleted. */
  private long computeReserveBytes() throws IOException {
    return Math.min(
        disk.getTotalBytes() / MAX_RESERVE_DIVISOR,
        GROWTH_RESERVE_BYTES + storeBytes.getAsLong() / 2);
  }

  /** Deletes the tables of the oldest day if the disk is nearly full. */
  void releaseSpace() {
    if (isChecking || store.countTables() == 0) {
      return;
    }
    isChecking = true;
    var _ =
        environment
            .loop()
            .offload(WorkerPool.DISK, () -> disk.getUsableBytes() < computeReserveBytes() / 2)
            .whenComplete(
                (isFull, failure) -> {
                  isChecking = false;
                  if (failure == null && isFull) {
                    store.listAllTables().stream()
                        .mapToLong(table -> table.getId().key().dayStartMs())
                        .min()
                        .ifPresent(this::deleteDay);
                  }
                });
  }

  private void deleteDay(long dayStartMs) {
    LOGGER.warn(
        "The disk is nearly full, so the serving tables of {} are deleted",
        Instant.ofEpochMilli(dayStartMs));
    store.deleteTables(manifest -> manifest.id().key().dayStartMs() == dayStartMs);
  }
}
