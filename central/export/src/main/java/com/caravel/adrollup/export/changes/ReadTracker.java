package com.caravel.adrollup.export.changes;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.query.session.ReadListener;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records a replica's new days and advertisers before a query with a log position reads them. If
 * their only batch disappears, no store knows them any more. Confined to the event loop.
 */
public final class ReadTracker implements ReadListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReadTracker.class);
  private static final long WRITE_TIMEOUT_MS = 5_000;
  private static final long RETRY_AFTER_MS = 1_000;

  private final EventLoop loop;
  private final Function<ReadData, CompletableFuture<?>> writer;
  private ReadData recordedData = ReadData.NONE;
  private long recordedAdvertiserChecksum;

  /** Each write includes the data of all queued ones, which then need no write of their own. */
  private ReadData enqueuedData = ReadData.NONE;

  /** Its result is whether the write succeeded. */
  private CompletableFuture<Boolean> lastWrite = CompletableFuture.completedFuture(true);

  /** The writer adds its argument to the durable records. It gets one call at a time. */
  public ReadTracker(EventLoop loop, Function<ReadData, CompletableFuture<?>> writer) {
    this.loop = loop;
    this.writer = writer;
  }

  @Override
  public CompletableFuture<?> prepareRead(StoreSnapshot snapshot) {
    ReadData recorded = recordedData;
    long checksum = snapshot.computeAdvertiserChecksum();
    boolean listsAdvertisers = checksum != recordedAdvertiserChecksum;
    return loop.offload(WorkerPool.QUERY, () -> findNewData(snapshot, recorded, listsAdvertisers))
        .thenCompose(
            data ->
                data.equals(ReadData.NONE)
                    ? CompletableFuture.completedFuture(true)
                    : enqueueWrite(data))
        .thenAccept(
            isRecorded -> {
              if (isRecorded) {
                recordedAdvertiserChecksum = checksum;
              }
            });
  }

  /** Records the {@link ChangePage#listedData} of page before the client gets it. Thread-safe. */
  public CompletableFuture<?> recordListing(ChangePage page) {
    CompletableFuture<Boolean> completed = CompletableFuture.completedFuture(true);
    return page.listedData().equals(ReadData.NONE)
        ? completed
        : completed.thenComposeAsync(_ -> enqueueWrite(page.listedData()), loop);
  }

  private static ReadData findNewData(
      StoreSnapshot snapshot, ReadData recorded, boolean listsAdvertisers) {
    Set<Long> advertisers =
        new HashSet<>(listsAdvertisers ? snapshot.listKnownAdvertisers() : Set.of());
    advertisers.removeAll(recorded.advertisers());
    return new ReadData(snapshot.listDaysExcept(recorded.dayStartsMs()), advertisers, Map.of());
  }

  /** The result fails after a timeout, so that the query continues on another replica. */
  private CompletableFuture<Boolean> enqueueWrite(ReadData data) {
    enqueuedData = enqueuedData.union(data);
    lastWrite =
        lastWrite.thenCompose(hasSucceeded -> writeData(data, /* logsFailure= */ hasSucceeded));
    CompletableFuture<Boolean> result = lastWrite.copy();
    loop.schedule(
        WRITE_TIMEOUT_MS,
        () ->
            result.completeExceptionally(
                ServiceException.unavailable(
                    "documents_unavailable",
                    "The replica did not record its new days and advertisers within timeoutMs="
                        + WRITE_TIMEOUT_MS,
                    RETRY_AFTER_MS)));
    return result;
  }

  /** A write error does not fail the query, because reports must continue on full disks. */
  private CompletableFuture<Boolean> writeData(ReadData data, boolean logsFailure) {
    if (recordedData.union(data).equals(recordedData)) {
      return CompletableFuture.completedFuture(true);
    }
    ReadData union = enqueuedData;
    return writer
        .apply(union)
        .handleAsync(
            (_, failure) -> {
              if (failure == null) {
                recordedData = union;
              } else if (logsFailure) {
                LOGGER.warn(
                    "Recording new days and advertisers for the change feed failed", failure);
              }
              return failure == null;
            },
            loop);
  }
}
