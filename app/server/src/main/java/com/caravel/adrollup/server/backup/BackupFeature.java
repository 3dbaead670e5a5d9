package com.caravel.adrollup.server.backup;

import com.caravel.adrollup.backup.BackupService;
import com.caravel.adrollup.backup.BackupSettings;
import com.caravel.adrollup.backup.BackupStatus;
import com.caravel.adrollup.backup.ClusterStorage;
import com.caravel.adrollup.backup.storage.ObjectStorages;
import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.model.settings.LineageState;
import com.caravel.adrollup.model.settings.Setting;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.replica.Replica;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.metrics.MetricSink;
import com.caravel.adrollup.server.node.Feature;
import com.caravel.adrollup.server.node.NodeContext;
import com.caravel.adrollup.transport.ObjectStorage;
import java.util.List;
import java.util.Map;

/** Runs backups on central nodes. */
public final class BackupFeature implements Feature {
  public static final String PATH = "/v1/backup";

  /** The name of the status section that holds a {@link BackupStatus}. */
  public static final String STATUS_SECTION = "backup";

  private final ObjectStorage.Factory storageFactory;

  public BackupFeature() {
    this(ObjectStorages::openStorage);
  }

  BackupFeature(ObjectStorage.Factory storageFactory) {
    this.storageFactory = storageFactory;
  }

  @Override
  public List<Setting<?>> getSettings() {
    return BackupSettings.ALL;
  }

  @Override
  public void install(NodeContext node) {
    if (node.getRole() != NodeRole.CENTRAL) {
      return;
    }
    BackupService service =
        new BackupService(
            node.getEnvironment(),
            node.getComponent(Replica.class),
            node.getComponent(DocumentStore.class),
            storageFactory);
    service.start();
    node.addResource(service);
    node.addComponent(BackupService.class, service);
    node.addStatusSection(STATUS_SECTION, service::getStatus);
    node.getRouter()
        .addRoute(
            "POST",
            PATH,
            Scope.ADMIN,
            exchange -> exchange.sendJson(202, Map.of("request", service.requestBackup())));
    node.getRouter()
        .addRoute(
            "GET", PATH, Scope.MONITOR, exchange -> exchange.sendJson(200, service.getStatus()));
    node.getMetrics()
        .addSource(sink -> collectMetrics(sink, service, node.getEnvironment().topology()));
  }

  private static void collectMetrics(MetricSink sink, BackupService service, Topology topology) {
    if (!LineageState.read(topology.settings()).isDrill()) {
      sink.addGauge(
          "adrollup_backup_enabled",
          "1 if the setting backup_url is not empty.",
          service.isConfigured() ? 1 : 0);
    }
    if (!service.isConfigured()) {
      return;
    }
    BackupStatus status = service.getStatus();
    sink.addGauge(
        "adrollup_backup_last_success_timestamp_seconds",
        "Snapshot time of the newest backup of this node's shard, or 0.",
        status.lastSuccessMs() / 1e3);
    sink.addGauge(
        "adrollup_backup_interval_seconds",
        "The setting backup_interval.",
        topology.settings().getMillis(BackupSettings.INTERVAL) / 1e3);
    sink.addGauge(
        "adrollup_backup_reclaim_pending",
        "1 from a takeover until the earlier lineage's storage is reclaimed.",
        new ClusterStorage(topology).isReclaimed() ? 0 : 1);
    sink.addCounter(
        "adrollup_backup_uploaded_bytes_total",
        "Bytes that this node's completed backups have uploaded.",
        status.uploadedBytes());
  }
}
