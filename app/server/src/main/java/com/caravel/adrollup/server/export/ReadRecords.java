package com.caravel.adrollup.server.export;

import com.caravel.adrollup.export.changes.ReadData;
import com.caravel.adrollup.export.changes.ReadExchange;
import com.caravel.adrollup.metadata.DocumentId;
import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.reconcile.VersionedDocuments;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * What queries with a log position may have read, so that the change feed can list it after a crash
 * has removed it. Each node writes one document, which enters the metadata log in the background.
 * Thread-safe; methods block, except those of {@link ReadExchange}.
 */
final class ReadRecords implements ReadExchange {
  private static final String DOCUMENT_KIND = DocumentId.READ_KIND;
  private static final int FORMAT_VERSION = 1;

  private record Document(int formatVersion, ReadData data) {}

  /** A revision of this node's document, and what it adds to the committed ones. */
  private record Addition(DocumentId revision, ReadData data) {}

  private final DocumentStore documents;
  private final DocumentFollower<Document> follower;
  private final AtomicReference<ReadData> peerData = new AtomicReference<>(ReadData.NONE);
  private ReadData storedData = ReadData.NONE;
  private volatile @Nullable Addition lastAddition;

  ReadRecords(DocumentStore documents, String nodeName) throws IOException {
    this.documents = documents;
    follower = new DocumentFollower<>(documents, DOCUMENT_KIND, FORMAT_VERSION, Document.class);
    DocumentId id = documents.findStoredRevision(DOCUMENT_KIND, nodeName).orElse(null);
    byte[] content = id == null ? null : documents.readUncommittedContent(id);
    if (id != null && content != null) {
      lastAddition =
          new Addition(
              id, VersionedDocuments.parseDocument(content, FORMAT_VERSION, Document.class).data());
    }
  }

  @Override
  public ReadData getUncommittedData() {
    Addition addition = lastAddition;
    return addition == null || documents.isCommitted(addition.revision())
        ? ReadData.NONE
        : addition.data();
  }

  @Override
  public void addPeerData(ReadData data) {
    if (!data.equals(ReadData.NONE)) {
      peerData.accumulateAndGet(data, ReadData::union);
    }
  }

  ReadData readLocalData() throws IOException, InterruptedException {
    return readStoredData().union(Objects.requireNonNull(peerData.get()));
  }

  /** Copies the committed documents first, if a majority answers. */
  ReadData fetchData() throws IOException, InterruptedException {
    try {
      var _ = documents.listDocuments(DOCUMENT_KIND);
    } catch (ServiceException _) {
      // The cursor keeps its fetched hours, which the feed lists again when the peers return.
    }
    return readLocalData();
  }

  /** Durably stores added on this node. */
  synchronized void addData(ReadData added) throws IOException, InterruptedException {
    ReadData stored = readStoredData();
    ReadData difference = added.difference(stored);
    if (!difference.equals(ReadData.NONE)) {
      ReadData uncommitted = getUncommittedData().union(difference);
      byte[] content = Json.toBytes(new Document(FORMAT_VERSION, stored.union(difference)));
      lastAddition = new Addition(documents.storeOwnDocument(DOCUMENT_KIND, content), uncommitted);
    }
  }

  private synchronized ReadData readStoredData() throws IOException, InterruptedException {
    follower.readNewRevisions(document -> storedData = storedData.union(document.data()));
    return storedData;
  }
}
