package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.Subquery;
import com.caravel.adrollup.engine.schedule.Cancellation;
import com.caravel.adrollup.engine.schedule.Priority;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.query.WarmupQueries;
import com.caravel.adrollup.query.session.ShardRequest;
import com.caravel.adrollup.serving.exchange.SourceOutput;
import com.caravel.adrollup.serving.lifecycle.ScanTables;
import com.caravel.adrollup.serving.lifecycle.StoredTable;
import com.caravel.adrollup.serving.lifecycle.TableManifest;
import com.caravel.adrollup.serving.lifecycle.TableStore;
import com.caravel.adrollup.serving.placement.TableKey;
import com.caravel.adrollup.serving.placement.TableSlot;
import com.caravel.adrollup.serving.routing.TableProtocol.Action;
import com.caravel.adrollup.serving.routing.TableProtocol.ScanParameters;
import com.caravel.adrollup.serving.scan.TableScanner;
import com.caravel.adrollup.serving.shard.DigestMap;
import com.caravel.adrollup.transport.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * Runs typical reports on this node's tables, one at a time and on idle cores, so that the JVM
 * compiles their scans before clients wait for them. Confined to the event loop.
 */
final class TableWarmup {
  /** A report reads up to this many consecutive tables of one slot. */
  private static final int MAX_TABLE_COUNT = 8;

  /** It reads no further table once it has this many events. */
  private static final long MAX_EVENT_COUNT = 200_000;

  private final RoutingContext context;
  private final TableStore store;
  private final TableScanner scanner;
  private final long deadlineMs;
  private int queryCount;
  private int executedCount;

  private TableWarmup(RoutingContext context, TableStore store, TableScanner scanner) {
    this.context = context;
    this.store = store;
    this.scanner = scanner;
    deadlineMs = context.environment().clock().getMonotonicMs() + WarmupQueries.MAX_DURATION_MS;
  }

  /** Completes with the number of reports that ran. One that fails is skipped. */
  static CompletableFuture<Integer> runQueries(
      RoutingContext context, TableStore store, TableScanner scanner) {
    TableWarmup warmup = new TableWarmup(context, store, scanner);
    return Futures.repeatWhile(context.environment().loop(), warmup::runNextQuery)
        .thenApply(_ -> warmup.executedCount);
  }

  private CompletableFuture<Boolean> runNextQuery() {
    return Futures.invokeSafely(this::drawAndRunQuery)
        .handle(
            (hasRun, failure) -> {
              executedCount += failure == null && hasRun ? 1 : 0;
              return ++queryCount < WarmupQueries.MAX_QUERY_COUNT
                  && context.environment().clock().getMonotonicMs() < deadlineMs;
            });
  }

  private CompletableFuture<Boolean> drawAndRunQuery() {
    RandomGenerator random = context.environment().random();
    TableManifest first =
        WarmupQueries.drawElement(store.listVerifiedTables(), random).getManifest();
    long advertiser =
        WarmupQueries.drawElement(first.digests().streamKeys().boxed().toList(), random);
    TableSlot slot = first.id().key().slot();
    long fromMs = first.id().key().dayStartMs();
    List<StoredTable> tables = new ArrayList<>();
    long eventCount = 0;
    long toMs = fromMs;
    for (StoredTable table : store.listTables(slot, fromMs, Long.MAX_VALUE)) {
      if (tables.size() < MAX_TABLE_COUNT && eventCount < MAX_EVENT_COUNT) {
        store.recordRead(table);
        tables.add(table);
        eventCount +=
            table.getManifest().digests().getDigest(advertiser).rowCount() / slot.partitionCount();
        toMs = table.getManifest().id().key().dayStartMs() + TableKey.DAY_MS;
      }
    }
    long offsetMs = random.nextInt(4) * TableKey.DAY_MS / 8;
    ReportQuery query = WarmupQueries.drawQuery(random, advertiser, fromMs + offsetMs, toMs);
    return slot.listDimensions().containsAll(query.getRequiredDimensions())
        ? runQuery(query, tables).thenApply(_ -> true)
        : CompletableFuture.completedFuture(false);
  }

  /** The report runs twice, the second time with the first one's rows as a delta. */
  private CompletableFuture<SourceOutput> runQuery(ReportQuery query, List<StoredTable> tables) {
    GroupSelection selection =
        TablePlan.addEventCount(new Subquery(query)).selectReport(WarmupQueries.MAX_ROW_COUNT);
    ScanParameters parameters =
        new ScanParameters(
            List.of(),
            DigestMap.EMPTY,
            Action.FINISH,
            selection,
            null,
            0,
            TableScanner.NO_SEARCH,
            0);
    ShardRequest<ScanParameters> request =
        TableProtocol.REQUEST_CODEC
            .decoder()
            .apply(
                TableProtocol.REQUEST_CODEC.encoder().apply(new ShardRequest<>(query, parameters)));
    return runScan(request, tables, List.of())
        .thenCompose(
            output -> {
              SourceOutput decoded =
                  SourceOutput.CODEC.decoder().apply(SourceOutput.CODEC.encoder().apply(output));
              return runScan(request, tables, List.of(decoded.groups().withOmittedGroupCount(0)));
            });
  }

  private CompletableFuture<SourceOutput> runScan(
      ShardRequest<ScanParameters> request, List<StoredTable> tables, List<PartialResult> deltas) {
    return new ScanExecution(
            context.queries().getEngine(),
            scanner,
            request.query(),
            Set.of(),
            new ScanTables(tables),
            deltas,
            TableScanner.NO_SEARCH,
            new Cancellation(),
            Priority.LOW)
        .scanTables(request.parameters(), context.chunks(), 0);
  }
}
