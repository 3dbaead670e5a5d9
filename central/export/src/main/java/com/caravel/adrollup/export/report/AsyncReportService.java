package com.caravel.adrollup.export.report;

import com.caravel.adrollup.engine.result.PartialResultCodec;
import com.caravel.adrollup.export.ExportSettings;
import com.caravel.adrollup.export.report.ReportProtocol.BlockRequest;
import com.caravel.adrollup.export.report.ReportProtocol.ReportReference;
import com.caravel.adrollup.export.spill.ExternalSorter;
import com.caravel.adrollup.export.spill.SpillDirectory;
import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.query.Filter;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.ResolvedQueryCodec;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.ShardState;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.query.admission.AdmissionQueue;
import com.caravel.adrollup.query.report.ResultRow;
import com.caravel.adrollup.query.result.ReportRow;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.Endpoint;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.MemoryBudget;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.WorkerPool;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Asynchronous reports, which any central node serves. A report's definition is durable on at least
 * two replicas of the submitting node's shard, or after a split of one of its children. Its rows
 * are on the one node that ran it. A lookup that finds the definition but no run starts a new run.
 * Create it on the event loop; its methods are thread-safe.
 */
public final class AsyncReportService {
  private static final Pattern ID_PATTERN = Pattern.compile("[0-9a-f]{40}");
  private static final int CONCURRENT_RUNS = 2;
  private static final long READ_TIMEOUT_MS = 20_000;

  /** A lookup's wait for the last node, which may have a run that is further along. */
  private static final long STRAGGLER_TIMEOUT_MS = 250;

  /** Each concurrent run holds two copies of a round while it decodes, merges and sorts it. */
  private static final int HEAP_BYTES_PER_ROUND_ROW =
      CONCURRENT_RUNS * 2 * ReportComputation.NOMINAL_ROW_BYTES;

  /**
   * Of several runs, the one that is furthest along counts. ReportState is declared in that order.
   */
  private static final Comparator<ReportStatus> PRECEDENCE =
      Comparator.comparing(ReportStatus::state).thenComparing(ReportStatus::nodeName);

  private final NodeEnvironment environment;
  private final SpillDirectory directory;
  private final CancellationSender cancellations;

  public AsyncReportService(
      NodeEnvironment environment,
      QueryService queries,
      SpillDirectory directory,
      NameCopier nameCopier)
      throws IOException {
    this(
        environment,
        queries,
        directory,
        nameCopier,
        Math.clamp(MemoryBudget.ASYNC_REPORTS.getBytes() / HEAP_BYTES_PER_ROUND_ROW, 1, 1 << 23));
  }

  /**
   * Creates a service whose runs hold at most {@code maxRoundRows} rows from the shards in memory.
   */
  AsyncReportService(
      NodeEnvironment environment,
      QueryService queries,
      SpillDirectory directory,
      NameCopier nameCopier,
      int maxRoundRows)
      throws IOException {
    this.environment = environment;
    this.directory = directory;
    cancellations = new CancellationSender(environment);
    AdmissionQueue queue = new AdmissionQueue(CONCURRENT_RUNS, 1);
    var _ =
        new ReportHost(
            new ReportRun.Context(
                environment, queries, directory, nameCopier, queue, maxRoundRows));
  }

  /**
   * Stores {@code query} durably on two nodes, and queues it on one of them.
   *
   * @param submitter identifies the token whose quota the report uses
   */
  public CompletableFuture<ReportStatus> submitReport(ReportQuery query, String submitter) {
    Shard shard = environment.topology().getShardOfNode(environment.nodeName());
    byte[] randomBytes = new byte[16];
    environment.random().nextBytes(randomBytes);
    long nowMs = environment.clock().getWallTimeMs();
    ReportDescriptor descriptor =
        new ReportDescriptor(
            HexFormat.of()
                    .toHexDigits(
                        (int)
                            environment
                                .random()
                                .nextLong(shard.range().start(), shard.range().end()))
                + HexFormat.of().formatHex(randomBytes),
            query.advertiser(),
            nowMs,
            nowMs + environment.settings().getMillis(ExportSettings.REPORT_RETENTION),
            ResolvedQueryCodec.encodeQuery(
                query.toBuilder()
                    .filter(Filter.matchAll())
                    .currencies(Map.of())
                    .currencyPeriods(Map.of())
                    .build()));
    return storeDefinition(
            new ReportDefinition(descriptor, ResolvedQueryCodec.encodeQuery(query).toString()),
            submitter)
        .thenCompose(this::startRun);
  }

  /**
   * Returns a report's status, after starting it again if its run is lost.
   *
   * @param preferredRunId the run to return if it still exists
   * @param mayReadAdvertiser a report whose advertiser it rejects is indistinguishable from none
   */
  public CompletableFuture<ReportStatus> findReport(
      String reportId,
      @Nullable String preferredRunId,
      Predicate<@Nullable Long> mayReadAdvertiser) {
    Predicate<ReportStatus> isPreferred =
        status ->
            status.state() == ReportState.CANCELLED
                || (status.runId() != null
                    && (preferredRunId == null || status.runId().equals(preferredRunId)));
    return lookUpReport(reportId, isPreferred, mayReadAdvertiser)
        .thenCompose(
            statuses ->
                statuses.stream()
                    .filter(isPreferred)
                    .max(PRECEDENCE)
                    .or(
                        () ->
                            statuses.stream()
                                .filter(status -> status.runId() != null)
                                .max(PRECEDENCE))
                    .map(CompletableFuture::completedFuture)
                    .orElseGet(() -> startRun(selectRunner(statuses))));
  }

  /** Concurrent lookups select the same node, so that they start one run. */
  private static ReportStatus selectRunner(List<ReportStatus> statuses) {
    List<ReportStatus> sorted =
        statuses.stream().sorted(Comparator.comparing(ReportStatus::nodeName)).toList();
    return sorted.get(Math.floorMod(sorted.getFirst().descriptor().id().hashCode(), sorted.size()));
  }

  /** Stops a report and deletes its rows. */
  public CompletableFuture<ReportStatus> cancelReport(
      String reportId, Predicate<@Nullable Long> mayReadAdvertiser) {
    return lookUpReport(reportId, _ -> true, mayReadAdvertiser)
        .thenCompose(
            statuses -> {
              ReportDefinition cancellation =
                  new ReportDefinition(statuses.getFirst().descriptor(), null);
              findNodes(reportId)
                  .forEach(nodeName -> cancellations.deliverCancellation(nodeName, cancellation));
              return storeDefinition(cancellation, null);
            });
  }

  /** Returns the rows of a succeeded run from {@code startRow} to the end of that row's block. */
  public CompletableFuture<List<ReportRow>> readRows(ReportStatus status, long startRow) {
    ReportQuery layout = status.descriptor().parseLayout();
    // A run's file also has the rows that the offset skips.
    long fileRow = startRow + layout.options().offset();
    return readBlock(
            ReportProtocol.READ_BLOCK, status, (int) (fileRow / ExternalSorter.OUTPUT_BLOCK_ROWS))
        .thenCompose(
            block ->
                environment
                    .loop()
                    .offload(
                        WorkerPool.QUERY,
                        () ->
                            ResultRow.listRows(
                                layout, PartialResultCodec.decodeResult(block.payload()))))
        .thenApply(
            rows -> rows.subList((int) (fileRow % ExternalSorter.OUTPUT_BLOCK_ROWS), rows.size()));
  }

  /** Returns a block that the {@link NameCopier} of a succeeded run has written. */
  public CompletableFuture<ByteBuffer> readNames(ReportStatus status, int blockIndex) {
    return readBlock(ReportProtocol.READ_NAMES, status, blockIndex).thenApply(Message::payload);
  }

  private CompletableFuture<Message<Empty>> readBlock(
      Endpoint<BlockRequest, Empty> endpoint, ReportStatus status, int blockIndex) {
    BlockRequest request =
        new BlockRequest(
            status.descriptor().id(), Objects.requireNonNull(status.runId()), blockIndex);
    return environment
        .rpc()
        .call(status.nodeName(), Lane.BACKLOG, endpoint, Message.of(request), READ_TIMEOUT_MS)
        .exceptionally(
            failure -> {
              throw Futures.unwrap(failure) instanceof ServiceException error
                  ? error
                  : ServiceException.unavailable(
                      "report_unavailable",
                      "node=%s, which has the report's rows, did not answer"
                          .formatted(status.nodeName()),
                      ReportProtocol.RETRY_AFTER_MS);
            });
  }

  /** Returns the heap that one call of {@link #readRows} needs: a block, encoded and decoded. */
  public static long estimateReadBytes(ReportStatus status) {
    ResultSummary result = status.requireResult(null);
    if (result.maxBlockBytes() > 0 || result.rowCount() == 0) {
      return 2 * result.maxBlockBytes();
    }
    return 2L
        * ExternalSorter.OUTPUT_BLOCK_ROWS
        * ReportComputation.estimateMaxRowBytes(status.descriptor().parseLayout());
  }

  /** Returns the disk space that this node's reports use. */
  public long getStoredBytes() {
    return directory.getUsedBytes();
  }

  private CompletableFuture<List<ReportStatus>> lookUpReport(
      String reportId,
      Predicate<ReportStatus> isSufficient,
      Predicate<@Nullable Long> mayReadAdvertiser) {
    return ReportAnswers.callNodes(
            environment,
            findNodes(reportId),
            ReportProtocol.GET_STATUS,
            new ReportReference(reportId),
            isSufficient,
            STRAGGLER_TIMEOUT_MS)
        .thenApply(
            answers -> {
              // One node alone may have missed the cancellation.
              answers.checkQuorum();
              if (answers.statuses().isEmpty()
                  || !answers.statuses().getFirst().descriptor().isReadable(mayReadAdvertiser)) {
                throw createNotFoundError();
              }
              return answers.statuses();
            });
  }

  /** Returns the status on the node that stored {@code definition} first. */
  private CompletableFuture<ReportStatus> storeDefinition(
      ReportDefinition definition, @Nullable String submitter) {
    ReportProtocol.StoreRequest request = new ReportProtocol.StoreRequest(definition, submitter);
    String reportId = definition.descriptor().id();
    // A joining child may take over at any moment. If it does not answer, it copies the definition
    // later.
    var childCalls =
        environment.topology().shards().stream()
            .filter(
                shard ->
                    shard.state() == ShardState.JOINING
                        && ReportDescriptor.isStoredBy(reportId, shard))
            .map(shard -> sendDefinition(shard.replicas(), request))
            .toList();
    return sendDefinition(findNodes(reportId), request)
        .thenCombine(Futures.collectAll(childCalls), (answers, _) -> answers)
        .thenApply(
            answers -> {
              answers.checkQuorum();
              return answers.statuses().stream()
                  .findFirst()
                  .orElseThrow(AsyncReportService::createNotFoundError);
            });
  }

  private CompletableFuture<ReportAnswers> sendDefinition(
      List<String> nodeNames, ReportProtocol.StoreRequest request) {
    return ReportAnswers.callNodes(
        environment, nodeNames, ReportProtocol.STORE, request, _ -> true, 0);
  }

  /** If the request fails, the report stays queued, and the next lookup starts it. */
  private CompletableFuture<ReportStatus> startRun(ReportStatus status) {
    return environment
        .rpc()
        .call(
            status.nodeName(),
            Lane.QUERY,
            ReportProtocol.START,
            Message.of(new ReportReference(status.descriptor().id())),
            ReportProtocol.TIMEOUT_MS)
        .handle(
            (response, failure) ->
                failure != null
                    ? status
                    : Objects.requireNonNullElse(response.body().status(), status));
  }

  private List<String> findNodes(String reportId) {
    return environment.topology().getActiveShards().stream()
        .filter(
            shard ->
                ID_PATTERN.matcher(reportId).matches()
                    && ReportDescriptor.isStoredBy(reportId, shard))
        .findFirst()
        .orElseThrow(AsyncReportService::createNotFoundError)
        .replicas();
  }

  private static ServiceException createNotFoundError() {
    return new ServiceException(
        ErrorCategory.NOT_FOUND, "report_not_found", "No report has this id. It may have expired.");
  }
}
