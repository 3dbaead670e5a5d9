package com.caravel.adrollup.server.export;

import com.caravel.adrollup.export.ExportSettings;
import com.caravel.adrollup.export.changes.ChangeFeed;
import com.caravel.adrollup.export.changes.ReadCopier;
import com.caravel.adrollup.export.changes.ReadData;
import com.caravel.adrollup.export.changes.ReadTracker;
import com.caravel.adrollup.export.raw.RawEventService;
import com.caravel.adrollup.export.report.AsyncReportService;
import com.caravel.adrollup.export.spill.SpillDirectory;
import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.model.settings.Setting;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.reconcile.RepairRecords;
import com.caravel.adrollup.reconcile.SnapshotOperation;
import com.caravel.adrollup.replica.Replica;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.node.Feature;
import com.caravel.adrollup.server.node.NodeContext;
import com.caravel.adrollup.server.query.ReportRequests;
import com.caravel.adrollup.server.query.ResponseMemory;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Raw event drill-down and asynchronous reports on central nodes. */
public final class ExportFeature implements Feature {
  @Override
  public List<Setting<?>> getSettings() {
    return ExportSettings.ALL;
  }

  @Override
  public void install(NodeContext node) throws IOException {
    if (node.getRole() != NodeRole.CENTRAL) {
      return;
    }
    QueryService queries = node.getComponent(QueryService.class);
    RawEventService rawEvents = new RawEventService(node.getEnvironment().loop(), queries);
    ReportRequests requests = node.getComponent(ReportRequests.class);
    AsyncReportService reports = createReportService(node, queries, requests);
    node.addComponent(RawEventService.class, rawEvents);

    ResponseMemory responseMemory = node.getComponent(ResponseMemory.class);
    RawRoutes.addRoutes(node.getRouter(), requests, responseMemory, rawEvents);
    new ReportRoutes(reports, requests, responseMemory).addRoutes(node.getRouter());
    RawExportRoute rawExport = new RawExportRoute(rawEvents, requests, responseMemory);
    node.addResource(rawExport);
    node.getRouter().addRoute("POST", "/v1/raw/export", Scope.REPORT, rawExport::sendFile);
    ExpiryRecords expiries = new ExpiryRecords(node.getComponent(DocumentStore.class));
    node.getComponent(Replica.class)
        .setExpiryRecorder(
            (store, floorMs) ->
                SnapshotOperation.runTask(
                    node.getEnvironment().loop(),
                    task -> Thread.ofVirtual().name("expiry-recorder").start(task),
                    () -> {
                      expiries.recordExpiry(store, floorMs);
                      return true;
                    }));
    ReadRecords reads =
        new ReadRecords(node.getComponent(DocumentStore.class), node.getEnvironment().nodeName());
    ReadTracker readTracker = createReadTracker(node.getEnvironment(), reads);
    queries.setReadListener(readTracker);
    ChangeRoute changes =
        new ChangeRoute(
            new ChangeFeed(node.getEnvironment(), queries, reads),
            new RepairRecords(node.getEnvironment(), node.getComponent(DocumentStore.class)),
            new AdvertiserRecords(node.getComponent(DocumentStore.class)),
            expiries,
            reads,
            readTracker,
            responseMemory);
    node.getRouter().addRoute("GET", "/v1/changes", Scope.REPORT, changes::sendPage);
    node.getMetrics()
        .addSource(
            sink ->
                sink.addCounter(
                    "adrollup_exported_events_total",
                    "Events in finished raw exports.",
                    rawExport.getExportedEventCount()));
    node.getMetrics()
        .addSource(
            sink ->
                sink.addGauge(
                    "adrollup_report_storage_bytes",
                    "Disk space that asynchronous reports use.",
                    reports.getStoredBytes()));
  }

  private static ReadTracker createReadTracker(NodeEnvironment environment, ReadRecords reads) {
    Function<ReadData, CompletableFuture<?>> localWriter =
        data ->
            SnapshotOperation.runTask(
                environment.loop(),
                task -> environment.threads().startThread("read-recorder", task),
                () -> {
                  reads.addData(data);
                  return true;
                });
    ReadCopier copier = new ReadCopier(environment, reads, localWriter);
    return new ReadTracker(
        environment.loop(),
        data ->
            localWriter
                .apply(data)
                .thenComposeAsync(_ -> copier.copyData().thenApply(_ -> true), environment.loop()));
  }

  private static AsyncReportService createReportService(
      NodeContext node, QueryService queries, ReportRequests requests) throws IOException {
    Replica replica = node.getComponent(Replica.class);
    return new AsyncReportService(
        node.getEnvironment(),
        queries,
        new SpillDirectory(node.getEnvironment(), replica::getStoreBytes),
        (query, rows, names) ->
            SnapshotOperation.runTask(
                node.getEnvironment().loop(),
                task -> Thread.ofVirtual().name("report-names").start(task),
                () -> RunNames.copyNames(requests.createNameSource(query), query, rows, names)));
  }
}
