package com.caravel.adrollup.server.export;

import com.caravel.adrollup.export.changes.ExpiredData;
import com.caravel.adrollup.metadata.DocumentId;
import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.store.StoreSnapshot;
import java.io.IOException;

/**
 * What replicas held before they expired days, so that the change feed can list data that none of
 * its calls has seen. Each node writes one replicated document. Thread-safe; methods block.
 */
final class ExpiryRecords {
  private static final String DOCUMENT_KIND = DocumentId.EXPIRY_KIND;
  private static final int FORMAT_VERSION = 1;

  private record Document(int formatVersion, ExpiredData data) {}

  private final DocumentStore documents;
  private final DocumentFollower<Document> follower;
  private ExpiredData expiredData = ExpiredData.NONE;

  ExpiryRecords(DocumentStore documents) {
    this.documents = documents;
    follower = new DocumentFollower<>(documents, DOCUMENT_KIND, FORMAT_VERSION, Document.class);
  }

  /** Reads this node's copies. */
  synchronized ExpiredData readExpiredData() throws IOException, InterruptedException {
    follower.readNewRevisions(document -> expiredData = expiredData.union(document.data()));
    return expiredData;
  }

  /** Copies the documents of a majority first, so the result includes every completed record. */
  ExpiredData fetchExpiredData() throws IOException, InterruptedException {
    var _ = documents.listDocuments(DOCUMENT_KIND);
    return readExpiredData();
  }

  /**
   * Records the data of store before floorMs on a majority of the nodes. It also writes what this
   * node knows already, since that may be on fewer nodes.
   */
  void recordExpiry(ShardStore store, long floorMs) throws IOException, InterruptedException {
    ExpiredData added;
    try (StoreSnapshot snapshot = store.pinSnapshot()) {
      added = ExpiredData.readSnapshot(snapshot, floorMs);
    }
    if (!added.dayStartsMs().isEmpty()) {
      // The replica makes one call at a time, which serializes the writes.
      documents.broadcastOwnDocument(
          DOCUMENT_KIND,
          Json.toBytes(new Document(FORMAT_VERSION, fetchExpiredData().union(added))));
    }
  }
}
