package com.caravel.adrollup.server.metadata;

import com.caravel.adrollup.backup.DocumentRecovery;
import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.metadata.catalog.CatalogZones;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.replica.Replica;
import com.caravel.adrollup.server.node.Feature;
import com.caravel.adrollup.server.node.NodeContext;
import com.caravel.adrollup.store.AdvertiserZones;

/** Makes the replica's cubes follow the time zones of the catalog. */
public final class CubeZoneFeature implements Feature {
  @Override
  public void install(NodeContext node) {
    if (node.getRole() == NodeRole.CENTRAL) {
      DocumentStore documents = node.getComponent(DocumentStore.class);
      DocumentRecovery recovery = node.getComponent(DocumentRecovery.class);
      CatalogZones catalog = new CatalogZones(documents);
      AdvertiserZones zones = catalog::getOffsetMs;
      node.getComponent(Replica.class)
          .setAdvertiserZones(
              zones
                  .withZoneCondition(catalog::hasZone)
                  .withCurrentCondition(
                      () -> documents.isCaughtUp() && recovery.findPendingReason().isEmpty()));
    }
  }
}
