package com.caravel.adrollup.backup;

import com.caravel.adrollup.metadata.DocumentId;
import com.caravel.adrollup.metadata.Ledger;
import com.caravel.adrollup.metadata.catalog.CurrencyHistory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link DocumentCopies} of ledger entries that a later lineage lacked. After a rollback,
 * release 0.2.0 would read them as part of the ledger. Methods block.
 */
final class AbandonedCopies {
  private static final Logger LOGGER = LoggerFactory.getLogger(AbandonedCopies.class);

  private AbandonedCopies() {}

  /** Deletes, in all lineages, those whose statements are cancelled or have another entry. */
  static void deleteObsoleteCopies(ClusterStorage storage) throws IOException {
    BackupRepository repository = storage.openBackups();
    StoredDocuments stored = new StoredDocuments(repository);
    Map<String, DocumentId> idsByKey = stored.addCopies(storage.getLineage());
    for (DocumentId entry : listObsoleteEntries(stored)) {
      storage.checkOwnership();
      for (Map.Entry<String, DocumentId> copy : idsByKey.entrySet()) {
        if (copy.getValue().getKey().equals(entry.getKey())) {
          repository.storage().deleteObject(copy.getKey());
        }
      }
    }
  }

  /** Returns a suffix of the entries, last first, so that no deletion leaves a gap. */
  private static List<DocumentId> listObsoleteEntries(StoredDocuments stored) {
    List<DocumentId> ids = stored.listNewest();
    List<DocumentId> entries = ids.stream().filter(DocumentCopies::isLedgerEntry).toList();
    List<DocumentId> abandonedEntries = Ledger.selectAbandoned(entries);
    List<DocumentId> obsoleteEntries = new ArrayList<>();
    if (abandonedEntries.isEmpty()) {
      return obsoleteEntries;
    }
    Set<String> resolvedIds = new HashSet<>(Set.of(Ledger.NO_OP_ID));
    ids.stream()
        .filter(id -> id.kind().equals(CurrencyHistory.CANCELLATION_KIND))
        .forEach(id -> resolvedIds.add(id.name()));
    try {
      for (DocumentId entry : entries.subList(0, entries.size() - abandonedEntries.size())) {
        resolvedIds.add(stored.readStatementId(entry));
      }
      for (DocumentId entry : abandonedEntries.reversed()) {
        if (!ids.contains(Ledger.createDisplacedId(entry))
            || !resolvedIds.contains(stored.readStatementId(entry))) {
          break;
        }
        obsoleteEntries.add(entry);
      }
    } catch (IOException e) {
      // A corrupt copy must not stop backups.
      LOGGER.warn("Copies of abandoned ledger entries remain at backup_url: {}", e.toString());
    }
    return obsoleteEntries;
  }
}
