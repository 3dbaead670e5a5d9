package com.caravel.adrollup.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.metadata.DocumentId;
import com.caravel.adrollup.metadata.Ledger;
import com.caravel.adrollup.model.settings.BackupUrlHistory;
import com.caravel.adrollup.model.settings.LineageSettings;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.simulation.MemoryStorage;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Which ledger entries of a previous backup_url keep their sequence numbers. */
class DocumentMigrationTest {
  private static final String STATEMENT_ID = DocumentId.computeDigest("rows".getBytes(UTF_8));

  private final MemoryStorage sourceObjects = new MemoryStorage();

  @Test
  void noOpEntryNeedsNoStatement() throws IOException {
    storeEntry("0000000001", 1, Ledger.NO_OP_ID);
    storeEntry("0000000002", 1, STATEMENT_ID);

    assertThat(migrateEntries()).containsExactly("ledger", "ledger");
  }

  @Test
  void abandonedEntryIsCopiedOnlyAsDisplaced() throws IOException {
    storeEntry("0000000001", LineageSettings.VERSIONS_PER_LINEAGE, STATEMENT_ID);
    storeEntry("0000000002", 1, STATEMENT_ID);

    assertThat(migrateEntries()).containsExactlyInAnyOrder("ledger", "displaced-ledger");
  }

  /** Returns the kinds under which a migration copies the entries to an empty location. */
  private List<String> migrateEntries() throws IOException {
    storeCopy("statement-content", STATEMENT_ID, 0, "rows");
    MemoryStorage targetObjects = new MemoryStorage();
    Topology topology = OwnershipRun.createStorage(sourceObjects).topology();
    ClusterStorage target =
        new ClusterStorage(
            topology.withSettings(
                BackupUrlHistory.applyChanges(
                    topology.settings(), Map.of("backup_url", "/target"))),
            url -> url.equals("/target") ? targetObjects : sourceObjects);
    DocumentMigration.planMigration(target, _ -> {}).copyDocuments(2);
    return DocumentCopies.listCopies(targetObjects, 0).values().stream()
        .map(DocumentId::kind)
        .filter(kind -> kind.endsWith("ledger"))
        .toList();
  }

  private void storeEntry(String name, long version, String statementId) throws IOException {
    storeCopy("ledger", name, version, "{\"id\":\"%s\"}".formatted(statementId));
  }

  private void storeCopy(String kind, String name, long version, String text) throws IOException {
    byte[] content = text.getBytes(UTF_8);
    var id = new DocumentId(kind, name, version, DocumentId.computeDigest(content));
    sourceObjects.putObject(DocumentCopies.getKey(0, id, 1), content);
  }
}
