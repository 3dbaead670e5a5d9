package com.caravel.adrollup.backup;

import com.caravel.adrollup.metadata.DocumentId;
import com.caravel.adrollup.metadata.Ledger;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks the {@link DocumentCopies}, which a restore reads besides its backup. Methods block. */
final class DocumentVerifier {
  private final BackupRepository repository;
  private final StoredDocuments stored;
  private final List<String> problems = Collections.synchronizedList(new ArrayList<>());

  private DocumentVerifier(BackupRepository repository) {
    this.repository = repository;
    stored = new StoredDocuments(repository);
  }

  /** Describes each corrupt copy, and each missing one that a later ledger entry implies. */
  static List<String> verifyCopies(BackupRepository repository, BackupManifest manifest)
      throws IOException {
    // A listing is not atomic, so it can show only the later of two concurrent uploads.
    List<String> problems = new DocumentVerifier(repository).findProblems(manifest);
    return problems.isEmpty() ? problems : new DocumentVerifier(repository).findProblems(manifest);
  }

  private List<String> findProblems(BackupManifest manifest) throws IOException {
    int lastLineage =
        Stream.concat(
                Claims.openLineages(repository.storage(), manifest.clusterId())
                    .listNumbers()
                    .stream(),
                repository.listBackups().stream().map(BackupId::lineage))
            .reduce(manifest.id().lineage(), Math::max);
    stored.addBackup(manifest);
    try (TransferPool pool = TransferPool.createForCommand()) {
      pool.transferFiles(stored.addCopies(lastLineage).entrySet(), _ -> 0, this::checkCopy);
    }
    // An unreadable copy would be reported twice.
    if (problems.isEmpty()) {
      checkLedger();
    }
    return problems;
  }

  private void checkCopy(Map.Entry<String, DocumentId> copy) {
    try {
      repository.readObject(copy.getKey(), copy.getValue().digest());
    } catch (NoSuchFileException _) {
      // A backup has deleted a superseded revision since the listing.
    } catch (IOException e) {
      problems.add("key=%s: %s".formatted(copy.getKey(), e));
    }
  }

  private void checkLedger() {
    List<DocumentId> ids = stored.listNewest();
    Set<String> names =
        ids.stream()
            .filter(id -> id.version() == 0)
            .map(DocumentId::name)
            .collect(Collectors.toSet());
    int expectedSequence = 1;
    for (DocumentId id : ids.stream().filter(DocumentCopies::isLedgerEntry).toList()) {
      int sequence = Integer.parseInt(id.name());
      if (sequence != expectedSequence) {
        problems.add("The ledger entry with sequence=%d is missing".formatted(expectedSequence));
      }
      expectedSequence = sequence + 1;
      try {
        String statementId = stored.readStatementId(id);
        if (!statementId.equals(Ledger.NO_OP_ID) && !names.contains(statementId)) {
          problems.add("The statement with id=%s is missing".formatted(statementId));
        }
      } catch (IOException e) {
        problems.add(e.toString());
      }
    }
  }
}
