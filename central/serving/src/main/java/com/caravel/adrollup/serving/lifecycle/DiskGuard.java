package com.caravel.adrollup.serving.lifecycle;

import com.caravel.adrollup.serving.placement.TableKey;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.WorkerPool;
import java.io.IOException;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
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

  /** The same for a join, by the size of its parts. */
  private static final long MAX_BYTES_PER_PART_BYTE = 5;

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

  /**
   * Returns the most disk space of a build. The entries of {@code parts} can be far fewer than
   * their events, so those count by their size.
   */
  static long estimateBuildBytes(Assignment assignment, List<StoredTable> parts) {
    long bytesPerRow =
        MAX_BYTES_PER_ROW
            + MAX_BYTES_PER_DECLARED_VALUE * assignment.goal.declaredDimensions().size();
    long partRowCount =
        TableParts.sumDigests(parts).countRows() / assignment.key.slot().partitionCount();
    return bytesPerRow * Math.max(0, assignment.goal.rowCount() - partRowCount)
        + Math.min(
            bytesPerRow * partRowCount,
            MAX_BYTES_PER_PART_BYTE * parts.stream().mapToLong(StoredTable::getSizeBytes).sum());
  }

  /**
   * Fails unless the disk has space for {@code requiredBytes}. A multi-day table leaves twice the
   * reserve, and gives up its space to a day's table.
   */
  CompletableFuture<?> prepareWrite(TableKey key, long requiredBytes) {
    boolean isMultiDay = key.isMultiDay();
    return environment
        .loop()
        .offload(
            WorkerPool.DISK,
            () -> {
              long missingBytes =
                  (isMultiDay ? 2 : 1) * computeReserveBytes()
                      + requiredBytes
                      - disk.getUsableBytes();
              if (missingBytes <= 0) {
                store.createDirectory();
              }
              return missingBytes;
            })
        .thenCompose(
            missingBytes ->
                missingBytes <= 0
                    ? CompletableFuture.completedFuture(true)
                    : CompletableFuture.failedFuture(recordRefusal(missingBytes, isMultiDay)));
  }

  private IOException recordRefusal(long missingBytes, boolean isMultiDay) {
    refusalCount++;
    if (!isMultiDay) {
      var _ = deleteOldestTables(TableKey::isMultiDay);
    }
    String message =
        "A serving table needs missingBytes=%d more free disk space, so %s answer for it"
            .formatted(missingBytes, isMultiDay ? "the tables of its days" : "the shards");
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

  /**
   * Deletes the oldest multi-day tables, or else those of the oldest day, if the disk is nearly
   * full.
   */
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
                  if (failure == null && isFull && !deleteOldestTables(TableKey::isMultiDay)) {
                    var _ = deleteOldestTables(_ -> true);
                  }
                });
  }

  /** Returns whether {@code condition} has accepted any table. */
  private boolean deleteOldestTables(Predicate<TableKey> condition) {
    Optional<TableKey> oldest =
        store.listAllTables().stream()
            .map(table -> table.getId().key())
            .filter(condition)
            .min(Comparator.comparingLong(TableKey::dayStartMs));
    oldest.ifPresent(
        key -> {
          LOGGER.warn(
              "The disk is nearly full, so the serving tables with dayCount={} from {} are deleted",
              key.dayCount(),
              Instant.ofEpochMilli(key.dayStartMs()));
          store.deleteTables(
              manifest ->
                  condition.test(manifest.id().key())
                      && manifest.id().key().dayStartMs() == key.dayStartMs());
        });
    return oldest.isPresent();
  }
}
