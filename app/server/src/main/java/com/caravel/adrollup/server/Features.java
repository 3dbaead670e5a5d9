package com.caravel.adrollup.server;

import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.model.settings.LatenessSettings;
import com.caravel.adrollup.model.settings.LineageSettings;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.settings.Setting;
import com.caravel.adrollup.model.settings.SplitSettings;
import com.caravel.adrollup.server.auth.AuthSettings;
import com.caravel.adrollup.server.backup.ArchiveFeature;
import com.caravel.adrollup.server.backup.BackupFeature;
import com.caravel.adrollup.server.billing.BillingFeature;
import com.caravel.adrollup.server.dashboard.DashboardFeature;
import com.caravel.adrollup.server.events.EventsFeature;
import com.caravel.adrollup.server.export.ExportFeature;
import com.caravel.adrollup.server.health.HealthFeature;
import com.caravel.adrollup.server.http.HttpSettings;
import com.caravel.adrollup.server.metadata.CubeZoneFeature;
import com.caravel.adrollup.server.metadata.MetadataFeature;
import com.caravel.adrollup.server.node.Feature;
import com.caravel.adrollup.server.openapi.OpenApiFeature;
import com.caravel.adrollup.server.query.QueryFeature;
import com.caravel.adrollup.server.query.ServingFeature;
import com.caravel.adrollup.server.query.TimeZoneFeature;
import com.caravel.adrollup.server.replica.ReplicaFeature;
import com.caravel.adrollup.server.sitelog.SiteLogFeature;
import com.caravel.adrollup.server.sql.SqlFeature;
import com.caravel.adrollup.server.topology.TopologyFeature;
import java.util.ArrayList;
import java.util.List;

/** The features of every node. */
public final class Features {
  /** In order of installation: a feature may use the components of those before it. */
  public static final List<Feature> ALL =
      List.of(
          // One feature per line.
          new OpenApiFeature(() -> Features.ALL),
          new HealthFeature(),
          new SiteLogFeature(),
          new EventsFeature(),
          new ReplicaFeature(),
          new MetadataFeature(),
          new TopologyFeature(),
          new CubeZoneFeature(),
          new DashboardFeature(),
          new TimeZoneFeature(),
          new QueryFeature(),
          new ServingFeature(),
          new BackupFeature(),
          new ArchiveFeature(),
          new ExportFeature(),
          new SqlFeature(),
          new BillingFeature());

  private Features() {}

  /** Returns every cluster setting. */
  public static List<Setting<?>> getAllSettings() {
    List<Setting<?>> settings = new ArrayList<>(CommonSettings.ALL);
    settings.addAll(AuthSettings.ALL);
    settings.addAll(HttpSettings.ALL);
    settings.addAll(LatenessSettings.ALL);
    settings.addAll(RetentionSettings.ALL);
    settings.addAll(LineageSettings.ALL);
    settings.add(SplitSettings.CANCELLED_SHARDS);
    ALL.forEach(feature -> settings.addAll(feature.getSettings()));
    return settings;
  }
}
