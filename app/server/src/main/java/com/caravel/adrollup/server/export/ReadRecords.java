package com.caravel.adrollup.server.export;

import com.caravel.adrollup.export.changes.ReadData;
import com.caravel.adrollup.metadata.DocumentId;
import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.error.ServiceException;
import java.io.IOException;

/**
 * What queries with a log position may have read, so that the change feed can list it after a crash
 * has removed it. Each node writes one replicated document. Thread-safe; methods block.
 */
final class ReadRecords {
  private static final String DOCUMENT_KIND = DocumentId.READ_KIND;
  private static final int FORMAT_VERSION = 1;

  private record Document(int formatVersion, ReadData data) {}

  private final DocumentStore documents;
  private final DocumentFollower<Document> follower;
  private ReadData data = ReadData.NONE;

  ReadRecords(DocumentStore documents) {
    this.documents = documents;
    follower = new DocumentFollower<>(documents, DOCUMENT_KIND, FORMAT_VERSION, Document.class);
  }

  synchronized ReadData readLocalData() throws IOException, InterruptedException {
    follower.readNewRevisions(document -> data = data.union(document.data()));
    return data;
  }

  /** Copies the peers' documents first, if a majority answers. */
  ReadData fetchData() throws IOException, InterruptedException {
    try {
      var _ = documents.listDocuments(DOCUMENT_KIND);
    } catch (ServiceException _) {
      // The cursor keeps its fetched hours, which the feed lists again when the peers return.
    }
    return readLocalData();
  }

  /** The caller serializes its calls. */
  void addData(ReadData added) throws IOException, InterruptedException {
    ReadData stored = readLocalData();
    ReadData union = stored.union(added);
    if (!union.equals(stored)) {
      documents.publishOwnDocument(
          DOCUMENT_KIND, Json.toBytes(new Document(FORMAT_VERSION, union)));
    }
  }
}
