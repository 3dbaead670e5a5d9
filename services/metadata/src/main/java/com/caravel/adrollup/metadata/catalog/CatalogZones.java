package com.caravel.adrollup.metadata.catalog;

import com.caravel.adrollup.metadata.DocumentId;
import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.model.time.Zone;
import com.caravel.adrollup.model.time.ZoneDatabase;
import java.io.IOException;
import java.io.InputStream;
import java.time.DateTimeException;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The advertisers' time zones in this node's copy of the catalog. It never waits for a peer.
 * Thread-safe.
 */
public final class CatalogZones {
  private static final Logger LOGGER = LoggerFactory.getLogger(CatalogZones.class);

  private record Revisions(
      Optional<DocumentId> entry, Optional<DocumentId> formerZones, String rulesVersion) {}

  /** Each zone applies to the times between the previous key and its own. */
  private record CachedZones(
      Revisions revisions, NavigableMap<Long, Zone> zonesByEndMs, boolean hasZone) {}

  private final DocumentStore documents;
  private final ZoneDatabase database = ZoneDatabase.getInstalled();
  private final Map<Long, CachedZones> zonesByAdvertiser = new ConcurrentHashMap<>();

  public CatalogZones(DocumentStore documents) {
    this.documents = documents;
  }

  /**
   * Returns the offset from UTC of advertiser's zone at timeMs, or 0 if the zone is unknown. An
   * expired time has the zone of its expiry. May read files.
   */
  public long getOffsetMs(long advertiser, long timeMs) {
    CachedZones cached = readZones(advertiser);
    Zone zone = cached == null ? Zone.UTC : cached.zonesByEndMs().higherEntry(timeMs).getValue();
    return 1000L * zone.toOffsetTime(timeMs).getOffset().getTotalSeconds();
  }

  /** Returns whether advertiser's entry names a zone. May read files. */
  public boolean hasZone(long advertiser) {
    CachedZones cached = readZones(advertiser);
    return cached != null && cached.hasZone();
  }

  private static Zone resolveZone(long advertiser, String id) {
    try {
      return Zone.of(id);
    } catch (DateTimeException _) {
      LOGGER.warn(
          "No zone rules have time_zone={} of advertiser={}, so its rollups are aligned with UTC",
          id,
          advertiser);
      return Zone.UTC;
    }
  }

  private @Nullable CachedZones readZones(long advertiser) {
    String name = Long.toString(advertiser);
    Revisions revisions =
        new Revisions(
            documents.findStoredRevision(AdvertiserCatalog.DOCUMENT_KIND, name),
            documents.findStoredRevision(FormerZones.DOCUMENT_KIND, name),
            database.getVersion());
    CachedZones cached = zonesByAdvertiser.get(advertiser);
    if (revisions.entry().isEmpty() || (cached != null && cached.revisions().equals(revisions))) {
      return cached;
    }
    try {
      NavigableMap<Long, Zone> zonesByEndMs = new TreeMap<>();
      if (revisions.formerZones().isPresent()) {
        FormerZones.decode(documents.readLocalContent(revisions.formerZones().get()))
            .zonesByRawFloorMs()
            .forEach((floorMs, id) -> zonesByEndMs.put(floorMs, resolveZone(advertiser, id)));
      }
      try (InputStream content = documents.openLocalContent(revisions.entry().get())) {
        if (content != null) {
          String id = EntryParser.parseSummary(content).timeZone();
          zonesByEndMs.put(Long.MAX_VALUE, id == null ? Zone.UTC : resolveZone(advertiser, id));
          cached = new CachedZones(revisions, zonesByEndMs, id != null);
          zonesByAdvertiser.put(advertiser, cached);
        }
      }
    } catch (IOException | RuntimeException e) {
      LOGGER.warn("Cannot read the time zone of advertiser={}: {}", advertiser, e.toString());
    }
    return cached;
  }
}
