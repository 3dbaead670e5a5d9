package com.caravel.adrollup.backup;

import com.caravel.adrollup.metadata.DocumentId;
import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.metadata.Ledger;
import com.caravel.adrollup.metadata.catalog.AdvertiserCatalog;
import com.caravel.adrollup.metadata.catalog.FormerCurrencies;
import com.caravel.adrollup.metadata.catalog.FormerZones;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.settings.LineageState;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.ObjectStorage;
import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Copies of the statements, catalog entries and open voids beside the backups. Sites cannot replay
 * these documents, so a change is confirmed only once it has a copy. Methods block.
 *
 * <p>Format version 1: {@code statements/LINEAGE/ID-TOKEN} has the content of the document with
 * that {@link DocumentId}, which includes its digest. The random token keeps concurrent uploads
 * apart.
 */
public final class DocumentCopies {
  private static final long RETRY_AFTER_MS = 5_000;
  private static final Pattern OBJECT_NAME = Pattern.compile("(.+)-\\p{XDigit}{16}");
  private static final Set<String> MUTABLE_KINDS =
      Set.of(
          AdvertiserCatalog.DOCUMENT_KIND,
          FormerZones.DOCUMENT_KIND,
          FormerCurrencies.DOCUMENT_KIND,
          "open-void",
          "repeat-check");

  private DocumentCopies() {}

  /**
   * Copies the documents that backup_url lacks, unless backups are off or the cluster is a drill.
   *
   * @param change names the stored change, as the subject of the error's message
   * @throws ServiceException {@code backup_unavailable}
   */
  public static void uploadDocuments(
      NodeEnvironment environment, DocumentStore documents, String change)
      throws InterruptedException {
    uploadDocuments(environment, new ClusterStorage(environment.topology()), documents, change);
  }

  /** Works like {@link #uploadDocuments(NodeEnvironment, DocumentStore, String)}, with storage. */
  public static void uploadDocuments(
      NodeEnvironment environment, ClusterStorage storage, DocumentStore documents, String change)
      throws InterruptedException {
    if (!storage.hasBackupUrl() || LineageState.read(storage.topology().settings()).isDrill()) {
      return;
    }
    try (TransferPool pool = TransferPool.createForNode(environment.threads(), () -> {})) {
      MountCheck.claimLocation(storage, documents, environment.random().nextLong());
      uploadMissing(storage.withoutArchive(), documents, pool, environment.random().nextLong());
    } catch (IOException e) {
      throw ServiceException.unavailable(
          "backup_unavailable",
          "%s exists, but a restore would lose it, because it cannot be copied to backup_url: %s"
              .formatted(change, e),
          RETRY_AFTER_MS);
    }
  }

  /**
   * Copies a revision before any node stores it, for a change that has no request to confirm. Does
   * nothing if backups are off or the cluster is a drill.
   */
  public static void uploadRevision(
      NodeEnvironment environment, DocumentStore documents, DocumentId id, byte[] content)
      throws IOException, InterruptedException {
    ClusterStorage storage = new ClusterStorage(environment.topology()).withoutArchive();
    if (storage.hasBackupUrl() && !LineageState.read(storage.topology().settings()).isDrill()) {
      storage.checkOwnership();
      MountCheck.claimLocation(storage, documents, environment.random().nextLong());
      String key = getKey(storage.getLineage(), id, environment.random().nextLong());
      storage.openBackups().storage().putObject(key, content);
      storage.checkOwnership();
    }
  }

  static void uploadMissing(
      ClusterStorage storage, DocumentStore documents, TransferPool pool, long token)
      throws IOException, InterruptedException {
    storage.checkOwnership();
    ObjectStorage objects = storage.openBackups().storage();
    Set<DocumentId> uploadedIds = new HashSet<>(listCopies(objects, storage.getLineage()).values());
    List<DocumentId> ids =
        documents.listAllDocuments().stream()
            .filter(id -> needsCopy(id) && !uploadedIds.contains(id))
            .toList();
    transferInOrder(
        pool, ids, id -> uploadNewestRevision(objects, storage.getLineage(), documents, id, token));
    // A restore that follows a later takeover finds these objects.
    storage.checkOwnership();
  }

  /** Uploads the ledger entries last and in order, so that none refers to a missing document. */
  static void transferInOrder(
      TransferPool pool, List<DocumentId> ids, TransferPool.FileTask<DocumentId> upload)
      throws IOException {
    pool.transferFiles(ids.stream().filter(id -> !isLedgerEntry(id)).toList(), _ -> 0, upload);
    for (DocumentId id : ids) {
      if (isLedgerEntry(id)) {
        upload.transferFile(id);
      }
    }
  }

  static String getKey(int lineage, DocumentId id, long token) {
    return "%s/%s-%016x".formatted(getDirectory(lineage), id, token);
  }

  /** Deletes the lineage's copies of each revision of which it has a successor. */
  static void deleteSuperseded(ClusterStorage storage) throws IOException {
    ObjectStorage objects = storage.openBackups().storage();
    Map<String, DocumentId> idsByKey = listCopies(objects, storage.getLineage());
    Set<DocumentId> newestIds = new HashSet<>(DocumentId.selectNewest(idsByKey.values()));
    // A later lineage lists those successors, and so reads none of the deleted objects.
    storage.checkOwnership();
    for (Map.Entry<String, DocumentId> copy : idsByKey.entrySet()) {
      if (!newestIds.contains(copy.getValue())) {
        objects.deleteObject(copy.getKey());
      }
    }
  }

  /** Returns the revisions that lineage has copied, by the keys of their objects. */
  static Map<String, DocumentId> listCopies(ObjectStorage objects, int lineage) throws IOException {
    Map<String, DocumentId> idsByKey = new LinkedHashMap<>();
    for (String name : objects.listNames(getDirectory(lineage))) {
      // An interrupted upload can leave a temporary file.
      Matcher match = OBJECT_NAME.matcher(name);
      if (match.matches()) {
        idsByKey.put(getDirectory(lineage) + "/" + name, DocumentId.parse(match.group(1)));
      }
    }
    return idsByKey;
  }

  /** Returns false for the documents that nodes compute, such as the results of reconciliation. */
  static boolean needsCopy(DocumentId id) {
    return isStatementDocument(id) || MUTABLE_KINDS.contains(id.kind());
  }

  /**
   * Returns whether id belongs to a statement. Only its documents are immutable, except for its
   * ledger entry.
   */
  static boolean isStatementDocument(DocumentId id) {
    return id.version() == 0 || isLedgerEntry(id);
  }

  static boolean isLedgerEntry(DocumentId id) {
    return id.kind().equals(Ledger.DOCUMENT_KIND);
  }

  /** A concurrent write may have replaced the revision id. */
  private static void uploadNewestRevision(
      ObjectStorage objects, int lineage, DocumentStore documents, DocumentId id, long token)
      throws IOException {
    while (true) {
      DocumentId revision =
          documents
              .findStoredRevision(id.kind(), id.name())
              .orElseThrow(() -> new IOException("document=%s is corrupt".formatted(id)));
      byte[] content = documents.readLocalContent(revision);
      if (content != null) {
        objects.putObject(getKey(lineage, revision, token), content);
        return;
      }
    }
  }

  private static String getDirectory(int lineage) {
    return "statements/" + lineage;
  }
}
