package com.caravel.adrollup.backup;

import com.caravel.adrollup.metadata.DocumentId;
import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.metadata.Ledger;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.settings.LineageSettings;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.ObjectStorage;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Copies of the statements beside the backups, so that a restore has those that are newer than its
 * backup. Methods block.
 *
 * <p>Format version 1: {@code statements/LINEAGE/ID-TOKEN} has the content of the document with
 * that {@link DocumentId}, which includes its digest. The random token keeps concurrent uploads
 * apart.
 */
public final class StatementCopies {
  private static final long RETRY_AFTER_MS = 5_000;
  private static final Pattern OBJECT_NAME = Pattern.compile("(.+)-\\p{XDigit}{16}");

  private StatementCopies() {}

  /**
   * Copies the statements that backup_url lacks, unless backups are off or the cluster is a drill.
   *
   * @throws ServiceException {@code backup_unavailable}, naming statementId
   */
  public static void uploadStatements(
      NodeEnvironment environment, DocumentStore documents, String statementId)
      throws InterruptedException {
    ClusterStorage storage = new ClusterStorage(environment.topology());
    if (!storage.hasBackupUrl() || LineageSettings.isDrill(storage.topology().settings())) {
      return;
    }
    try {
      uploadMissing(storage.withoutArchive(), documents, environment.random().nextLong());
    } catch (IOException e) {
      throw ServiceException.unavailable(
          "backup_unavailable",
          "The statement with id=%s exists, but a restore would lose it, because it cannot be copied to backup_url: %s"
              .formatted(statementId, e),
          RETRY_AFTER_MS);
    }
  }

  /** Writes to disk the statements that manifest lacks, from its lineage up to lastLineage. */
  static void downloadStatements(
      BackupRepository repository, BackupManifest manifest, int lastLineage, Disk disk)
      throws IOException {
    Set<String> backedUpPaths = manifest.listPaths();
    int firstLineage = manifest.id().lineage();
    for (int lineage = firstLineage; lineage <= Math.max(firstLineage, lastLineage); lineage++) {
      for (String name : repository.storage().listNames(getDirectory(lineage))) {
        // An interrupted upload can leave a temporary file.
        Matcher match = OBJECT_NAME.matcher(name);
        if (!match.matches()) {
          continue;
        }
        DocumentId id = DocumentId.parse(match.group(1));
        String path = DocumentStore.getPath(id);
        if (!backedUpPaths.contains(path)) {
          disk.createDirectory(Disk.getParent(path));
          disk.writeAtomically(
              path, repository.readObject(getDirectory(lineage) + "/" + name, id.digest()));
        }
      }
    }
  }

  /**
   * Returns whether id is a statement, the only immutable kind of document, or its ledger entry.
   */
  static boolean isStatementDocument(DocumentId id) {
    return id.version() == 0 || isLedgerEntry(id);
  }

  private static void uploadMissing(ClusterStorage storage, DocumentStore documents, long token)
      throws IOException, InterruptedException {
    storage.checkOwnership();
    ObjectStorage objects = storage.openBackups().storage();
    String directory = getDirectory(storage.getLineage());
    Set<String> uploadedNames = new HashSet<>(objects.listNames(directory));
    // Ledger entries come last, so that none refers to a missing statement.
    List<DocumentId> ids =
        documents.listAllDocuments().stream()
            .filter(id -> isStatementDocument(id) && !uploadedNames.contains(id.toString()))
            .sorted(
                Comparator.comparing(StatementCopies::isLedgerEntry)
                    .thenComparing(DocumentId::name))
            .toList();
    for (DocumentId id : ids) {
      byte[] content = documents.readLocalContent(id);
      if (content == null) {
        throw new IOException("document=%s was replaced during the upload".formatted(id));
      }
      objects.putObject("%s/%s-%016x".formatted(directory, id, token), content);
    }
    // A restore that follows a later takeover finds these objects.
    storage.checkOwnership();
  }

  private static boolean isLedgerEntry(DocumentId id) {
    return id.kind().equals(Ledger.DOCUMENT_KIND);
  }

  private static String getDirectory(int lineage) {
    return "statements/" + lineage;
  }
}
