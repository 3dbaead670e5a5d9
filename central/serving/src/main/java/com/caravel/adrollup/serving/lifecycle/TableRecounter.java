package com.caravel.adrollup.serving.lifecycle;

import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.serving.placement.TableKey;
import com.caravel.adrollup.serving.table.CorruptTableException;
import com.caravel.adrollup.transport.Access;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.Endpoint;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies tables of sealed days against the shards' raw rows again: now and then a random one, and
 * all on request. Checksums show only that a table is unchanged, and this that it is right.
 * Confined to the event loop.
 */
public final class TableRecounter {
  private static final Logger LOGGER = LoggerFactory.getLogger(TableRecounter.class);
  private static final int MIN_PAUSE_ROUND_COUNT = 360;

  /** A recount is followed by a pause of this many times its duration. */
  private static final int PAUSE_FACTOR = 100;

  private static final int MAX_FAILURE_COUNT = 3;

  /** Archived days come last, and all nodes reach an advertiser's partitions at about one time. */
  private static final Comparator<StoredTable> RECOUNT_ORDER =
      Comparator.comparingLong((StoredTable table) -> -table.getId().key().dayStartMs())
          .thenComparingInt(table -> -table.getId().key().slot().partitionCount());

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
      long startRound = round;
      var _ =
          recountTable(tables.get(environment.random().nextInt(tables.size())))
              .whenComplete(
                  (_, _) ->
                      nextRound =
                          round
                              + Math.max(
                                  MIN_PAUSE_ROUND_COUNT, PAUSE_FACTOR * (round - startRound)));
    }
  }

  /**
   * Recounts this node's share of the tables of the sealed days that overlap {@code range}, and
   * describes each wrong one, which it has deleted. It skips a table whose rows the shards cannot
   * send, such as an archived day's, and ends after several of those in a row. It never fails.
   */
  public CompletableFuture<List<String>> recountTables(TimeRange range) {
    Iterator<StoredTable> tables =
        store.listVerifiedTables().stream()
            .filter(
                table -> {
                  TableKey key = table.getId().key();
                  return key.dayStartMs() < range.toMs()
                      && key.dayStartMs() + TableKey.DAY_MS > range.fromMs()
                      && isFirstHolder(key);
                })
            .sorted(RECOUNT_ORDER)
            .iterator();
    List<String> descriptions = new ArrayList<>();
    AtomicInteger failureCount = new AtomicInteger();
    return Futures.repeatWhile(
            environment.loop(),
            () -> {
              if (!tables.hasNext() || failureCount.get() == MAX_FAILURE_COUNT) {
                return CompletableFuture.completedFuture(false);
              }
              StoredTable table = tables.next();
              return !isCurrent(table)
                  ? CompletableFuture.completedFuture(true)
                  : recountTable(table)
                      .handle(
                          (description, failure) -> {
                            failureCount.set(failure == null ? 0 : failureCount.get() + 1);
                            if (failure == null) {
                              description.ifPresent(descriptions::add);
                            }
                            return true;
                          });
            })
        .thenApply(_ -> descriptions);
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

  /** The copies of a table have the same bytes, so one holder recounts it. */
  private boolean isFirstHolder(TableKey key) {
    return catalog.getPlacement().listHolders(key.slot()).stream()
        .filter(name -> name.equals(environment.nodeName()) || catalog.isReachable(name))
        .limit(1)
        .anyMatch(environment.nodeName()::equals);
  }

  /**
   * Completes with a description of {@code table} if it is wrong, after deleting its copies. Fails
   * if the shards do not answer.
   */
  private CompletableFuture<Optional<String>> recountTable(StoredTable table) {
    TableKey key = table.getId().key();
    DayLayout layout = Objects.requireNonNull(catalog.findLayout(key));
    return Futures.invokeSafely(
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
                    .thenApply(
                        _ -> {
                          recountCount++;
                          return Optional.<String>empty();
                        }))
        .exceptionallyCompose(
            failure -> {
              if (Futures.unwrap(failure) instanceof CorruptTableException corruption) {
                return handleMismatch(table, corruption);
              }
              LOGGER.info("The recount of {} failed: {}", key, Futures.unwrap(failure).toString());
              return CompletableFuture.failedFuture(failure);
            });
  }

  /** A table that is damaged only here, or has been replaced meanwhile, is not wrong. */
  private CompletableFuture<Optional<String>> handleMismatch(
      StoredTable table, CorruptTableException corruption) {
    return new TableScrubber(environment, store)
        .scrubTable(table)
        .thenCompose(
            _ ->
                table.equals(store.findVerified(table.getId().key()))
                    ? discardCopies(table, corruption)
                        .thenApply(_ -> Optional.ofNullable(corruption.getMessage()))
                    : CompletableFuture.completedFuture(Optional.empty()));
  }

  /**
   * The other holders go first, because this node would otherwise copy the same table from them.
   */
  private CompletableFuture<Boolean> discardCopies(
      StoredTable table, CorruptTableException corruption) {
    return CompletableFuture.allOf(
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
        .handle(
            (_, _) -> {
              discardTable(table, corruption);
              return true;
            });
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
