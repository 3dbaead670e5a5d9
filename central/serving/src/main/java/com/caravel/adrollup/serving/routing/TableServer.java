package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.schedule.Cancellation;
import com.caravel.adrollup.engine.schedule.JobControl;
import com.caravel.adrollup.engine.schedule.MemoryQuota;
import com.caravel.adrollup.engine.schedule.Priority;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.query.report.GroupOperation;
import com.caravel.adrollup.serving.exchange.ChunkStore;
import com.caravel.adrollup.serving.exchange.SourceOutput;
import com.caravel.adrollup.serving.lifecycle.DayCoverage;
import com.caravel.adrollup.serving.lifecycle.ScanTables;
import com.caravel.adrollup.serving.lifecycle.StoredTable;
import com.caravel.adrollup.serving.lifecycle.TableStore;
import com.caravel.adrollup.serving.placement.TableKey;
import com.caravel.adrollup.serving.placement.TableSlot;
import com.caravel.adrollup.serving.routing.TableProtocol.ScanId;
import com.caravel.adrollup.serving.routing.TableProtocol.ScanParameters;
import com.caravel.adrollup.serving.routing.TableProtocol.ScanResponse;
import com.caravel.adrollup.serving.routing.TableProtocol.ScanState;
import com.caravel.adrollup.serving.routing.TableProtocol.TableScan;
import com.caravel.adrollup.serving.scan.TableScanner;
import com.caravel.adrollup.serving.shard.TableSpan;
import com.caravel.adrollup.serving.table.CorruptTableException;
import com.caravel.adrollup.store.RowDigest;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.Rpc;
import com.caravel.adrollup.transport.Timer;
import com.caravel.adrollup.transport.WorkerPool;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Serves {@link TableProtocol} from this node's verified tables. Confined to the event loop. */
final class TableServer {
  private static final long MIN_TRANSFER_BYTES_PER_MS = 5_000;
  private static final long MIN_LINGER_MS = 100;

  private static final class RunningScan {
    final ScanId id;
    final Cancellation cancellation = new Cancellation();
    Timer leaseTimer = () -> {};
    JobControl control = Priority.NORMAL;

    RunningScan(ScanId id) {
      this.id = id;
    }
  }

  private final NodeEnvironment environment;
  private final QueryService queries;
  private final TableStore store;
  private final ChunkStore chunks;
  private final TableScanner scanner;
  private final Map<ScanId, RunningScan> scansById = new HashMap<>();
  private long scanCount;

  TableServer(QueryService queries, TableStore store, TableScanner scanner, ChunkStore chunks) {
    environment = queries.getEnvironment();
    this.queries = queries;
    this.store = store;
    this.chunks = chunks;
    this.scanner = scanner;
  }

  void registerEndpoints() {
    Rpc rpc = environment.rpc();
    new TableListing(environment, store).registerEndpoints();
    rpc.register(TableProtocol.SCAN, (_, request) -> serveScan(request));
    rpc.register(
        TableProtocol.PROBE,
        (_, request) -> {
          environment.checkDiskNotStalled();
          Optional<RunningScan> scan = Optional.ofNullable(scansById.get(request.body()));
          scan.ifPresent(this::renewLease);
          return CompletableFuture.completedFuture(
              Message.of(
                  new ScanState(
                      scan.isPresent(),
                      scan.map(running -> running.control.getCompletedNanos() / 1_000_000)
                          .orElse(0L))));
        });
    rpc.register(
        TableProtocol.CANCEL,
        (_, request) -> {
          Optional.ofNullable(scansById.get(request.body()))
              .ifPresent(scan -> scan.cancellation.cancel());
          // The scan may have ended, with a response that its coordinator will ignore.
          chunks.removeOutput(request.body().value());
          return CompletableFuture.completedFuture(Empty.MESSAGE);
        });
  }

  long getScanCount() {
    return scanCount;
  }

  private CompletableFuture<Message<ScanResponse>> serveScan(Message<ScanId> message) {
    environment.checkDiskNotStalled();
    EventLoop loop = environment.loop();
    RunningScan running = new RunningScan(message.body());
    scansById.put(message.body(), running);
    renewLease(running);
    return TableProtocol.SCAN_CODEC
        .decodeValue(loop, WorkerPool.QUERY, message.payload())
        .thenCompose(scan -> confirmAndRun(scan, running))
        .whenComplete(
            (response, failure) -> {
              // A scan counts as running while its response may be on its way.
              long transferMs =
                  failure == null ? response.payload().remaining() / MIN_TRANSFER_BYTES_PER_MS : 0;
              Runnable removal =
                  () -> {
                    running.leaseTimer.cancel();
                    scansById.remove(message.body(), running);
                  };
              if (transferMs < MIN_LINGER_MS) {
                removal.run();
              } else {
                loop.schedule(transferMs, removal);
              }
              if (failure != null
                  && Futures.unwrap(failure) instanceof CorruptTableException corruption) {
                store.deleteCorruptTable(corruption);
              }
            });
  }

  /** Reads no table unless each has the digest that the shards have left to it. */
  private CompletableFuture<Message<ScanResponse>> confirmAndRun(
      TableScan scan, RunningScan running) {
    ScanParameters parameters = scan.request().parameters();
    TableSlot slot = scan.input().slot();
    Long advertiser = scan.request().query().advertiser();
    List<StoredTable> tables = new ArrayList<>();
    List<Long> unconfirmedDays = new ArrayList<>();
    for (TableSpan span : parameters.spans()) {
      RowDigest digest = parameters.digestsByDay().getDigest(span.dayStartMs());
      if (!digest.equals(RowDigest.EMPTY)) {
        selectTables(Objects.requireNonNull(slot), advertiser, span, digest)
            .ifPresentOrElse(tables::addAll, () -> unconfirmedDays.add(span.dayStartMs()));
      }
    }
    if (!unconfirmedDays.isEmpty()) {
      return CompletableFuture.completedFuture(Message.of(new ScanResponse(unconfirmedDays)));
    }
    tables.forEach(store::recordRead);
    ScanTables readable = store.findAlternatives(tables);
    scanCount += tables.isEmpty() ? 0 : 1;
    return chunks
        .consumeChunks(scan.input().chunks(), parts -> runScan(scan, readable, parts, running))
        .thenCompose(
            output ->
                SourceOutput.CODEC.encodeValue(
                    environment.loop(),
                    WorkerPool.QUERY,
                    output,
                    queries.getGroupOperation().estimateResultBytes(output.groups())))
        .thenApply(TableServer::createResponse);
  }

  /**
   * {@code digest} is that of the advertiser's rows, or of all rows of a sealed table that stands
   * for it. The latter comes from a coordinator that has not called the shards, or has no
   * advertiser.
   */
  private Optional<List<StoredTable>> selectTables(
      TableSlot slot, @Nullable Long advertiser, TableSpan span, RowDigest digest) {
    Optional<List<StoredTable>> whole =
        Optional.ofNullable(
                span.hasCutoff() ? null : store.findVerified(new TableKey(slot, span.dayStartMs())))
            .filter(
                table ->
                    (advertiser == null || table.getManifest().findDigest(advertiser).isPresent())
                        && table.getManifest().digests().sumDigests().equals(digest))
            .map(List::of);
    return advertiser == null || whole.isPresent()
        ? whole
        : store.selectTables(
            slot, advertiser, new DayCoverage(span.dayStartMs(), span.cutoffMs(), digest));
  }

  private CompletableFuture<SourceOutput> runScan(
      TableScan scan, ScanTables tables, List<PartialResult> fetchedParts, RunningScan running) {
    ReportQuery query = scan.request().query();
    ScanParameters parameters = scan.request().parameters();
    return Futures.collectAll(
            scan.deltas().stream()
                .map(
                    bytes ->
                        GroupOperation.RESULT_CODEC.decodeValue(
                            environment.loop(), WorkerPool.QUERY, bytes))
                .toList())
        .thenCompose(
            deltas ->
                queries.runAdmittedWork(
                    query,
                    parameters.priorCostMs(),
                    control -> {
                      running.control = control;
                      ScanExecution execution =
                          new ScanExecution(
                              queries.getEngine(),
                              scanner,
                              query,
                              environment.settings().get(RetentionSettings.PURGED_ADVERTISERS),
                              tables,
                              Stream.concat(deltas.stream(), fetchedParts.stream()).toList(),
                              fetchedParts.isEmpty()
                                  ? parameters.searchId()
                                  : TableScanner.NO_SEARCH,
                              running.cancellation,
                              control);
                      return scan.input().slot() == null
                          ? execution.mergeDeltas(parameters.selection())
                          : execution.scanTables(parameters, chunks, running.id.value());
                    }));
  }

  private static Message<ScanResponse> createResponse(ByteBuffer encodedOutput) {
    if (encodedOutput.remaining() > Message.MAX_PAYLOAD_BYTES) {
      throw MemoryQuota.createExceededError(Message.MAX_PAYLOAD_BYTES);
    }
    return new Message<>(new ScanResponse(List.of()), encodedOutput);
  }

  private void renewLease(RunningScan scan) {
    scan.leaseTimer.cancel();
    scan.leaseTimer =
        environment.loop().schedule(TableProtocol.LEASE_MS, scan.cancellation::cancel);
  }
}
