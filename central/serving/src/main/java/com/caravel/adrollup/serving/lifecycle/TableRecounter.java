package com.caravel.adrollup.serving.lifecycle;

import com.caravel.adrollup.serving.placement.TableKey;
import com.caravel.adrollup.serving.table.CorruptTableException;
import com.caravel.adrollup.transport.Access;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.Endpoint;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Now and then verifies a random table of a sealed day against the shards' raw rows again.
 * Checksums show only that a table is unchanged, and this that it is right. Confined to the event
 * loop.
 */
public final class TableRecounter {
  private static final Logger LOGGER = LoggerFactory.getLogger(TableRecounter.class);
  private static final int MIN_PAUSE_ROUND_COUNT = 360;

  /** A recount is followed by a pause of this many times its duration. */
  private static final int PAUSE_FACTOR = 100;

  private static final long DISCARD_TIMEOUT_MS = 5_000;
  private static final Endpoint<TableId, Empty> DISCARD =
      new Endpoint<>("serving.discard_table", TableId.class, Empty.class, Access.CENTRAL);

  private final NodeEnvironment environment;
  private final LayoutCatalog catalog;
  private final TableStore store;
  private final TableMaintainer maintainer;
  private long round;
  private long nextRound = MIN_PAUSE_ROUND_COUNT;
  private long recountCount;

  public TableRecounter(
      NodeEnvironment environment,
      LayoutCatalog catalog,
      TableStore store,
      TableMaintainer maintainer) {
    this.maintainer = maintainer;
    this.environment = environment;
    this.catalog = catalog;
    this.store = store;
    environment
        .rpc()
        .register(
            DISCARD,
            (caller, request) -> {
              Optional.ofNullable(store.findVerified(request.body().key()))
                  .filter(table -> table.getId().equals(request.body()))
                  .ifPresent(
                      table ->
                          discardTable(
                              table,
                              new CorruptTableException(
                                  table.getPath(), "It failed the recount on " + caller)));
              return CompletableFuture.completedFuture(Empty.MESSAGE);
            });
  }

  /** Returns the number of tables that have passed a recount in this process. */
  public long getRecountCount() {
    return recountCount;
  }

  /**
   * Starts a recount if one is due, and no build needs the threads and the heap. Call it after each
   * update of the catalog.
   */
  public void startRound() {
    if (++round < nextRound || maintainer.countPendingTables() > 0) {
      return;
    }
    List<StoredTable> tables = store.listAllTables().stream().filter(this::isCurrent).toList();
    nextRound = tables.isEmpty() ? round + MIN_PAUSE_ROUND_COUNT : Long.MAX_VALUE;
    if (!tables.isEmpty()) {
      recountTable(tables.get(environment.random().nextInt(tables.size())));
    }
  }

  private boolean isCurrent(StoredTable table) {
    TableKey key = table.getId().key();
    DayLayout layout = catalog.findLayout(key);
    return key.saved().isSealed()
        && !key.isMultiDay()
        && layout != null
        && table.equals(store.findVerified(key))
        && layout.getGoal(key.slot()).version() == table.getId().version();
  }

  private void recountTable(StoredTable table) {
    TableKey key = table.getId().key();
    DayLayout layout = Objects.requireNonNull(catalog.findLayout(key));
    long startRound = round;
    var _ =
        Futures.invokeSafely(
                () ->
                    new SealReader(
                            environment,
                            catalog,
                            layout,
                            maintainer.getLane(key, layout),
                            key,
                            layout.getGoal(key.slot()),
                            table.getManifest().omittedDimensions())
                        .verifyTable(table, /* candidates= */ List.of())
                        .thenApply(_ -> true))
            .whenComplete(
                (_, failure) -> {
                  nextRound =
                      round + Math.max(MIN_PAUSE_ROUND_COUNT, PAUSE_FACTOR * (round - startRound));
                  if (failure == null) {
                    recountCount++;
                  } else if (Futures.unwrap(failure) instanceof CorruptTableException corruption) {
                    discardCopies(table, corruption);
                  } else {
                    LOGGER.debug(
                        "The recount of {} failed: {}", key, Futures.unwrap(failure).toString());
                  }
                });
  }

  /**
   * The other holders go first, because this node would otherwise copy the same table from them.
   */
  private void discardCopies(StoredTable table, CorruptTableException corruption) {
    var _ =
        CompletableFuture.allOf(
                catalog.getPlacement().listHolders(table.getId().key().slot()).stream()
                    .filter(name -> !name.equals(environment.nodeName()))
                    .map(
                        name ->
                            environment
                                .rpc()
                                .call(
                                    name,
                                    Lane.CONTROL,
                                    DISCARD,
                                    Message.of(table.getId()),
                                    DISCARD_TIMEOUT_MS))
                    .toArray(CompletableFuture<?>[]::new))
            .whenComplete((_, _) -> discardTable(table, corruption));
  }

  /**
   * Also deletes the tables of its ranges, from which it may have been joined, and those joined
   * from it.
   */
  private void discardTable(StoredTable table, CorruptTableException corruption) {
    TableKey key = table.getId().key();
    store.deleteCorruptTable(corruption);
    store.deleteTables(
        manifest ->
            manifest.id().key().slot().equals(key.slot())
                && manifest.id().key().streamDays().anyMatch(day -> day == key.dayStartMs())
                && !manifest.id().key().equals(key));
  }
}
