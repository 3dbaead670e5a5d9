package com.caravel.adrollup.serving.lifecycle;

import com.caravel.adrollup.serving.table.ServingTable;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the tables that become readable to a consumer, a few at a time, so that it can merge their
 * dictionaries before a report waits for that. Confined to the event loop.
 */
public final class TablePreparer {
  private static final Logger LOGGER = LoggerFactory.getLogger(TablePreparer.class);
  private static final int BATCH_SIZE = 32;

  /** Each batch with a new value sorts a whole dictionary again, so tables wait for others. */
  private static final long BATCH_DELAY_MS = 3_000;

  /** A smaller table has no large dictionary. */
  private static final long MIN_TABLE_BYTES = 64 << 10;

  private final EventLoop loop;
  private final TableStore store;
  private final Consumer<List<ServingTable>> consumer;
  private final Queue<StoredTable> pendingTables = new ArrayDeque<>();
  private boolean isRunning;

  /** {@code consumer} is called on a worker. */
  public TablePreparer(EventLoop loop, TableStore store, Consumer<List<ServingTable>> consumer) {
    this.loop = loop;
    this.store = store;
    this.consumer = consumer;
  }

  public void addTable(StoredTable table) {
    if (table.getSizeBytes() >= MIN_TABLE_BYTES) {
      pendingTables.add(table);
      scheduleBatch();
    }
  }

  private void scheduleBatch() {
    if (!isRunning && !pendingTables.isEmpty()) {
      isRunning = true;
      loop.schedule(pendingTables.size() < BATCH_SIZE ? BATCH_DELAY_MS : 0, this::startBatch);
    }
  }

  private void startBatch() {
    List<StoredTable> batch = new ArrayList<>();
    while (!pendingTables.isEmpty() && batch.size() < BATCH_SIZE) {
      StoredTable table = pendingTables.remove();
      if (table.equals(store.findVerified(table.getId().key()))) {
        store.recordRead(table);
        batch.add(table);
      }
    }

    var _ =
        loop.offload(WorkerPool.TABLE_BUILD, () -> prepareTables(batch))
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    // The table was deleted, or a report or the scrub will find it corrupt.
                    LOGGER.debug("Preparing serving tables failed", failure);
                  }
                  isRunning = false;
                  scheduleBatch();
                });
  }

  private boolean prepareTables(List<StoredTable> batch) {
    List<ServingTable> opened = new ArrayList<>();
    try {
      batch.forEach(table -> opened.add(table.acquire()));
      consumer.accept(opened);
      return true;
    } finally {
      batch.subList(0, opened.size()).forEach(StoredTable::release);
    }
  }
}
