package com.caravel.adrollup.replica;

import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.replica.ReplicaProtocol.RowPage;
import com.caravel.adrollup.store.DaySalvage;
import com.caravel.adrollup.store.RowExport;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.concurrent.CompletableFuture;

/**
 * Divides a {@link RowExport} into encoded pages, of which the latest can be read again. Event loop
 * only.
 */
final class RowPager {
  private static final int PAGE_ROWS = 16_384;

  private final EventLoop loop;
  private final WorkerPool pool;
  private final RowExport export;
  private CompletableFuture<Message<RowPage>> latestPage =
      CompletableFuture.completedFuture(Message.of(new RowPage(null)));
  private long latestPageIndex = -1;

  RowPager(EventLoop loop, WorkerPool pool, RowExport export) {
    this.loop = loop;
    this.pool = pool;
    this.export = export;
  }

  /** Returns the pool for reading snapshot, which must not make folds wait for the archive. */
  static WorkerPool selectPool(StoreSnapshot snapshot) {
    return snapshot.hasArchivedRows(Long.MIN_VALUE, Long.MAX_VALUE)
        ? WorkerPool.ARCHIVE
        : WorkerPool.FOLD;
  }

  /** Creates the pager of a day whose rows may be archived. */
  static RowPager ofSalvage(EventLoop loop, DaySalvage salvage) {
    return new RowPager(loop, WorkerPool.ARCHIVE, salvage);
  }

  CompletableFuture<Message<RowPage>> readNextPage() {
    return readPage(latestPageIndex + 1);
  }

  CompletableFuture<Message<RowPage>> readPage(long pageIndex) {
    if (pageIndex == latestPageIndex + 1) {
      latestPageIndex++;
      latestPage = latestPage.thenCompose(_ -> loop.offload(pool, this::encodePage));
    } else if (pageIndex != latestPageIndex) {
      throw ServiceException.invalidRequest(
          "stale_page", "page_index=%d does not follow %d".formatted(pageIndex, latestPageIndex));
    }
    return latestPage;
  }

  /** Completes once no worker uses the export. */
  CompletableFuture<?> waitUntilIdle() {
    return latestPage.handle((_, _) -> true);
  }

  private Message<RowPage> encodePage() {
    EventBatch batch = export.readBatch(PAGE_ROWS);
    return batch == null
        ? Message.of(new RowPage(export instanceof DaySalvage salvage ? salvage.getReport() : null))
        : new Message<>(new RowPage(null), BatchCodec.encode(batch));
  }
}
