package com.caravel.adrollup.backup;

import com.caravel.adrollup.metadata.DocumentId;
import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.settings.LineageState;
import com.caravel.adrollup.transport.CorruptFileException;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.StateFile;
import com.caravel.adrollup.transport.Threads;
import com.caravel.adrollup.transport.Wakeup;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Imports the confirmed documents of earlier lineages from backup_url, once after each takeover. A
 * node that starts on an old disk has no restore that would supply them. A reclaimed lineage has
 * written a backup, so its nodes have them, unless it began with a rollback to release 0.1.0.
 * Thread-safe.
 */
public final class DocumentRecovery implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(DocumentRecovery.class);
  private static final long RETRY_DELAY_MS = 2_000;
  private static final long IDLE_TIMEOUT_MS = Duration.ofHours(1).toMillis();

  /** The lineage in which this disk has last completed an import. */
  private static final StateFile<Integer> FILE =
      new StateFile<>("document-import", 1, Integer.class);

  /**
   * An empty document that release 0.3.0 left in a cluster which it rolled back to 0.1.0. Such a
   * cluster lacks the later catalog, and reclaims a lineage without an import.
   */
  private static final DocumentId ROLLBACK_MARKER =
      new DocumentId("rollback-marker", "v1", 1, DocumentId.computeDigest(new byte[0]));

  private final NodeEnvironment environment;
  private final Wakeup wakeup;
  private volatile int importedLineage;
  private volatile @Nullable String error;
  private volatile boolean hasRollbackMarker;
  private volatile boolean closed;

  public DocumentRecovery(NodeEnvironment environment) throws IOException {
    this.environment = environment;
    wakeup = new Wakeup(environment.threads());
    try {
      importedLineage = Objects.requireNonNullElse(FILE.read(environment.disk()), 0);
    } catch (CorruptFileException e) {
      LOGGER.warn("The import of documents will be repeated: {}", e.getMessage());
    }
  }

  public void start(DocumentStore documents) {
    hasRollbackMarker = !documents.needsRevision(ROLLBACK_MARKER);
    environment.topologyStore().addListener(_ -> wakeup.sendSignal());
    environment
        .threads()
        .createFactory("document-import", Threads.Kind.COMPUTING)
        .newThread(() -> runImports(documents))
        .start();
  }

  /** Returns why this node's documents may lack a confirmed change, if they may. */
  public Optional<String> findPendingReason() {
    return isPending(new ClusterStorage(environment.topology()))
        ? Optional.of(
            "Statements, the catalog and open voids are not yet imported from backup_url after the takeover"
                + (error == null ? "" : ": " + error))
        : Optional.empty();
  }

  /** Throws {@code documents_unavailable} while an import is pending. */
  public void checkCompleted() {
    if (findPendingReason().isPresent()) {
      // Clients see this message, so it names neither the storage nor an object.
      throw ServiceException.unavailable(
          "documents_unavailable",
          "node=%s has not yet imported the documents of earlier lineages"
              .formatted(environment.nodeName()),
          RETRY_DELAY_MS);
    }
  }

  @Override
  public void close() {
    closed = true;
    wakeup.sendSignal();
  }

  private boolean isPending(ClusterStorage storage) {
    return importedLineage < storage.getLineage()
        && (hasRollbackMarker || !storage.isReclaimed())
        && !LineageState.read(storage.topology().settings()).isDrill();
  }

  private void runImports(DocumentStore documents) {
    try {
      while (!closed) {
        ClusterStorage storage = new ClusterStorage(environment.topology()).withoutArchive();
        try {
          if (isPending(storage)) {
            if (storage.hasBackupUrl()) {
              importDocuments(storage, documents);
            }
            recordImport(storage.getLineage());
          }
          error = null;
          wakeup.awaitSignal(IDLE_TIMEOUT_MS);
        } catch (IOException | RuntimeException e) {
          error = e.toString();
          LOGGER.warn("The import of documents failed, and will be repeated: {}", error);
          wakeup.awaitSignal(RETRY_DELAY_MS);
        }
      }
    } catch (InterruptedException e) {
      environment.loop().halt(e);
    }
  }

  private void importDocuments(ClusterStorage storage, DocumentStore documents) throws IOException {
    BackupRepository repository = storage.openBackups();
    if (repository.listBackups().isEmpty() && !storage.hasLineageClaim()) {
      throw new IOException(
          "backup_url has neither a backup nor a lineage; its share may not be mounted");
    }
    StoredDocuments stored = new StoredDocuments(repository);
    stored.addNewestBackups(storage.topology());
    stored.addCopies(storage.getLineage());
    try (TransferPool pool = TransferPool.createForNode(environment.threads(), () -> {})) {
      pool.transferFiles(
          stored.listNewest(),
          _ -> 0,
          id -> {
            if (!closed && documents.needsRevision(id)) {
              documents.importRevision(id, stored.readContent(id));
            }
          });
    }
  }

  private void recordImport(int lineage) throws IOException {
    if (!closed) {
      FILE.write(environment.disk(), lineage);
      importedLineage = lineage;
    }
  }
}
