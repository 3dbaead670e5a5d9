package com.caravel.adrollup.export.report;

import com.caravel.adrollup.engine.result.PartialResultCodec;
import com.caravel.adrollup.export.ExportSettings;
import com.caravel.adrollup.export.report.ReportProtocol.BlockRequest;
import com.caravel.adrollup.export.report.ReportProtocol.Lookup;
import com.caravel.adrollup.export.spill.BlockFile;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.RequestValue;
import com.caravel.adrollup.model.query.ResolvedQueryCodec;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.query.admission.FlowKeys;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.Rpc;
import com.caravel.adrollup.transport.WorkerPool;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@link ReportProtocol}: stores, runs and expires this node's reports. Confined to the
 * event loop.
 */
final class ReportHost {
  private static final int MAX_REPORTS = 100_000;
  private static final int MAX_REPORTS_PER_TOKEN = 50_000;
  private static final int MAX_REPORTS_PER_ADVERTISER = 1_000;
  private static final int MAX_RETAINED_ADVERTISERS = 8;
  private static final long QUOTA_RETRY_AFTER_MS = 600_000;

  /** Its size is bounded; the descriptor is in the cache or on disk. */
  private static final class HostedReport {
    final String id;
    final @Nullable Long quotaAdvertiser;

    /** Empty for a report of all advertisers, or of more than MAX_RETAINED_ADVERTISERS. */
    final List<Long> advertisers;

    CompletableFuture<?> lastWrite = CompletableFuture.completedFuture(null);
    boolean cancelled;

    /** Null for a report that was read from disk or copied, which uses no token's quota. */
    @Nullable String submitter;

    @Nullable ReportRun run;

    HostedReport(ReportDescriptor descriptor) {
      List<Long> named = descriptor.listAdvertisers();
      id = descriptor.id();
      quotaAdvertiser = named.isEmpty() ? null : named.getFirst();
      advertisers = named.size() <= MAX_RETAINED_ADVERTISERS ? List.copyOf(named) : List.of();
    }

    boolean mayCoverAny(Set<Long> candidates) {
      return advertisers.isEmpty() || advertisers.stream().anyMatch(candidates::contains);
    }

    void discardRun() {
      if (run != null) {
        run.discard();
        run = null;
      }
    }
  }

  private final ReportRun.Context context;
  private final NodeEnvironment environment;
  private final DefinitionFiles files;
  private final DescriptorCache descriptors = new DescriptorCache();
  private final Map<String, HostedReport> reportsById = new HashMap<>();
  private Set<Long> purgedAdvertisers;

  ReportHost(ReportRun.Context context) throws IOException {
    this.context = context;
    environment = context.environment();
    files = new DefinitionFiles(environment);
    files.loadDefinitions(
        definition -> addReport(definition.descriptor()).cancelled = definition.query() == null);
    Rpc rpc = environment.rpc();
    rpc.register(
        ReportProtocol.STORE,
        (_, request) ->
            storeDefinition(request.body().definition(), request.body().submitter())
                .thenCompose(_ -> lookUpReport(request.body().definition().descriptor().id())));
    rpc.register(ReportProtocol.GET_STATUS, (_, request) -> lookUpReport(request.body().id()));
    rpc.register(ReportProtocol.READ_BLOCK, (_, request) -> readBlock(request.body(), false));
    rpc.register(ReportProtocol.READ_NAMES, (_, request) -> readBlock(request.body(), true));
    rpc.register(
        ReportProtocol.START,
        (_, request) -> {
          startRun(request.body().id());
          return lookUpReport(request.body().id());
        });
    rpc.register(
        ReportProtocol.LIST,
        (_, _) -> CompletableFuture.completedFuture(Message.of(listReports())));
    rpc.register(
        ReportProtocol.READ_DEFINITION,
        (_, request) -> readDefinition(request.body().id()).thenApply(Message::of));
    new ParentReportCopier(
            environment, this::lacksReport, definition -> storeDefinition(definition, null))
        .startCopying();
    purgedAdvertisers = environment.settings().get(RetentionSettings.PURGED_ADVERTISERS);
    environment.topologyStore().addListener(_ -> discardPurgedRuns());
  }

  /** Deletes the rows that may count a newly purged advertiser. The next lookup runs them again. */
  private void discardPurgedRuns() {
    Set<Long> added =
        new HashSet<>(environment.settings().get(RetentionSettings.PURGED_ADVERTISERS));
    added.removeAll(purgedAdvertisers);
    purgedAdvertisers = environment.settings().get(RetentionSettings.PURGED_ADVERTISERS);
    if (!added.isEmpty()) {
      reportsById.values().stream()
          .filter(report -> report.run != null && report.mayCoverAny(added))
          .forEach(HostedReport::discardRun);
    }
  }

  private ReportProtocol.ReportList listReports() {
    return new ReportProtocol.ReportList(
        reportsById.values().stream()
            .map(report -> new ReportProtocol.ListedReport(report.id, report.cancelled))
            .toList());
  }

  private boolean lacksReport(ReportProtocol.ListedReport listed) {
    HostedReport report = reportsById.get(listed.id());
    return report == null || (listed.cancelled() && !report.cancelled);
  }

  private CompletableFuture<ReportDefinition> readDefinition(String reportId) {
    HostedReport report = reportsById.get(reportId);
    return report == null
        ? CompletableFuture.failedFuture(new NoSuchFileException(reportId))
        : report.lastWrite.thenCompose(
            _ -> environment.loop().offload(WorkerPool.DISK, () -> files.readDefinition(reportId)));
  }

  private CompletableFuture<?> storeDefinition(
      ReportDefinition definition, @Nullable String submitter) {
    HostedReport report = reportsById.get(definition.descriptor().id());
    boolean cancels = definition.query() == null;
    boolean changed = report == null || (cancels && !report.cancelled);
    if (report == null) {
      Long advertiser = FlowKeys.selectAdvertiser(definition.descriptor().parseLayout());
      if (submitter != null) {
        checkQuota(submitter, advertiser);
      }
      report = addReport(definition.descriptor());
      descriptors.addDescriptor(definition.descriptor());
      report.submitter = submitter;
    }
    if (cancels) {
      report.cancelled = true;
      report.discardRun();
    }
    if (changed || (report.lastWrite.isCompletedExceptionally() && cancels == report.cancelled)) {
      report.lastWrite = files.writeDefinition(definition);
      var _ =
          report.lastWrite.whenCompleteAsync(
              (_, failure) -> {
                if (failure != null) {
                  forgetUnsavedReport(definition.descriptor().id());
                }
              },
              environment.loop());
    }
    return report.lastWrite;
  }

  /** Without its file a report cannot run here, and must neither be offered nor use a quota. */
  private void forgetUnsavedReport(String reportId) {
    HostedReport report = reportsById.get(reportId);
    if (report != null && !report.cancelled && report.lastWrite.isCompletedExceptionally()) {
      report.discardRun();
      reportsById.remove(reportId);
    }
  }

  /** A cancelled report keeps a file, so it counts toward all limits but the advertiser's. */
  private void checkQuota(String submitter, @Nullable Long advertiser) {
    List<HostedReport> ownReports =
        reportsById.values().stream().filter(report -> submitter.equals(report.submitter)).toList();
    long advertiserCount =
        ownReports.stream()
            .filter(report -> !report.cancelled)
            .filter(report -> Objects.equals(report.quotaAdvertiser, advertiser))
            .count();
    if (advertiserCount >= MAX_REPORTS_PER_ADVERTISER
        || ownReports.size() >= MAX_REPORTS_PER_TOKEN
        || reportsById.size() >= MAX_REPORTS) {
      throw ServiceException.overloaded(
          "too_many_reports",
          ("Within report_retention, a node takes at most %d undeleted reports of one token and"
                  + " advertiser, %d of one token, and %d in all")
              .formatted(MAX_REPORTS_PER_ADVERTISER, MAX_REPORTS_PER_TOKEN, MAX_REPORTS),
          QUOTA_RETRY_AFTER_MS);
    }
  }

  private HostedReport addReport(ReportDescriptor descriptor) {
    HostedReport report = new HostedReport(descriptor);
    reportsById.put(descriptor.id(), report);
    environment
        .loop()
        .schedule(
            // The upper limit applies to a report that was submitted while a clock was ahead.
            Math.clamp(
                descriptor.expiresAtMs() - environment.clock().getWallTimeMs(),
                0,
                environment.settings().getMillis(ExportSettings.REPORT_RETENTION)),
            () -> {
              reportsById.remove(report.id);
              report.discardRun();
              files.deleteDefinition(report.id);
            });
    return report;
  }

  private void startRun(String reportId) {
    HostedReport report = reportsById.get(reportId);
    if (report != null && !report.cancelled && report.run == null) {
      report.run = new ReportRun(context, reportId);
      report.run.start(
          report.quotaAdvertiser,
          () ->
              readDefinition(reportId)
                  .thenCompose(
                      definition ->
                          environment
                              .loop()
                              .offload(WorkerPool.DISK, () -> parseQuery(definition))));
    }
  }

  private static ReportQuery parseQuery(ReportDefinition definition) {
    String json = definition.query();
    if (json == null) {
      throw new CancellationException();
    }
    return ResolvedQueryCodec.decodeQuery(
        RequestValue.parseTrustedBody(StandardCharsets.UTF_8.encode(json)).node());
  }

  private CompletableFuture<Message<Lookup>> lookUpReport(String reportId) {
    // No run can finish on a stalled disk. Without this status, the caller starts one elsewhere.
    environment.checkDiskNotStalled();
    HostedReport report = reportsById.get(reportId);
    if (report == null) {
      return CompletableFuture.completedFuture(Message.of(new Lookup(null)));
    }
    return readDescriptor(report)
        .thenApply(
            descriptor -> {
              descriptors.addDescriptor(descriptor);
              return Message.of(new Lookup(getStatus(report, descriptor)));
            });
  }

  private CompletableFuture<ReportDescriptor> readDescriptor(HostedReport report) {
    ReportDescriptor cached = descriptors.findDescriptor(report.id);
    // After a failed cancellation, the previous file has the same descriptor.
    return cached != null
        ? CompletableFuture.completedFuture(cached)
        : report
            .lastWrite
            .handle((_, _) -> true)
            .thenCompose(
                _ ->
                    environment
                        .loop()
                        .offload(
                            WorkerPool.DISK, () -> files.readDefinition(report.id).descriptor()));
  }

  private ReportStatus getStatus(HostedReport report, ReportDescriptor descriptor) {
    return report.run != null
        ? report.run.getStatus(descriptor)
        : new ReportStatus(
            descriptor,
            report.cancelled ? ReportState.CANCELLED : ReportState.QUEUED,
            environment.nodeName(),
            null,
            0,
            null,
            null);
  }

  private CompletableFuture<Message<Empty>> readBlock(BlockRequest request, boolean readsNames) {
    HostedReport report = reportsById.get(request.id());
    ReportRun.Result result =
        report == null || report.run == null ? null : report.run.findResult(request.runId());
    BlockFile file = result == null ? null : readsNames ? result.names() : result.rows();
    if (report == null || file == null) {
      throw ReportProtocol.createRestartedError(request.id());
    }
    Objects.checkIndex(request.blockIndex(), file.getBlockCount());
    return environment
        .loop()
        .offload(
            WorkerPool.DISK,
            () -> {
              if (readsNames) {
                return new Message<>(new Empty(), file.readBytes(request.blockIndex()));
              }
              ByteBuffer block = file.readBlock(request.blockIndex());
              var _ = PartialResultCodec.decodeResult(block);
              return new Message<>(new Empty(), block);
            })
        .exceptionally(
            _ -> {
              // The file is missing or corrupt. Without its run, the next lookup starts the report
              // again.
              if (report.run != null && report.run.findResult(request.runId()) != null) {
                report.discardRun();
              }
              throw ReportProtocol.createRestartedError(request.id());
            });
  }
}
