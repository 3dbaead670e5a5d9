package com.caravel.adrollup.metadata.catalog;

import com.caravel.adrollup.metadata.DocumentId;
import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.time.Zone;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The advertisers' time zones in this node's copy of the catalog. It never waits for a peer.
 * Thread-safe.
 */
public final class CatalogZones {
  private static final Logger LOGGER = LoggerFactory.getLogger(CatalogZones.class);

  private record CachedZone(DocumentId revision, Zone zone) {}

  private final DocumentStore documents;
  private final Map<Long, CachedZone> zonesByAdvertiser = new ConcurrentHashMap<>();

  public CatalogZones(DocumentStore documents) {
    this.documents = documents;
  }

  /**
   * Returns the offset from UTC of advertiser's zone at timeMs, or 0 if the zone is unknown. May
   * read a file.
   */
  public long getOffsetMs(long advertiser, long timeMs) {
    Zone zone =
        documents
            .findStoredRevision(AdvertiserCatalog.DOCUMENT_KIND, Long.toString(advertiser))
            .map(revision -> readZone(advertiser, revision))
            .orElse(Zone.UTC);
    return 1000L * zone.toOffsetTime(timeMs).getOffset().getTotalSeconds();
  }

  private Zone readZone(long advertiser, DocumentId revision) {
    CachedZone cached = zonesByAdvertiser.get(advertiser);
    if (cached != null && cached.revision().equals(revision)) {
      return cached.zone();
    }
    try {
      byte[] content = documents.readLocalContent(revision);
      if (content != null) {
        String id = Json.fromBytes(ByteBuffer.wrap(content), AdvertiserEntry.class).timeZone();
        cached = new CachedZone(revision, id == null ? Zone.UTC : Zone.of(id));
        zonesByAdvertiser.put(advertiser, cached);
      }
    } catch (IOException | RuntimeException e) {
      LOGGER.warn("Cannot read the time zone of advertiser={}: {}", advertiser, e.toString());
    }
    return cached == null ? Zone.UTC : cached.zone();
  }
}
