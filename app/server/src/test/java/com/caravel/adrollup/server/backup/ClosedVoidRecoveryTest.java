package com.caravel.adrollup.server.backup;

import static com.caravel.adrollup.server.backup.RecoverySteps.MARCH;
import static com.caravel.adrollup.server.backup.RecoverySteps.assertTotals;
import static com.caravel.adrollup.server.backup.RecoverySteps.createBackup;
import static com.caravel.adrollup.server.backup.RecoverySteps.destroyCentralNodes;
import static com.caravel.adrollup.server.backup.RecoverySteps.sendEvents;
import static com.caravel.adrollup.server.backup.RecoverySteps.startCentralNodes;
import static com.caravel.adrollup.server.backup.RecoverySteps.takeOver;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.caravel.adrollup.backup.BackupRepository;
import com.caravel.adrollup.metadata.DocumentId;
import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.reconcile.OpenVoids;
import com.caravel.adrollup.reconcile.OpenVoids.OpenVoid;
import com.caravel.adrollup.server.TestCluster;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.billing.BillingCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The closing of an automatic void, which no request confirms. */
class ClosedVoidRecoveryTest {
  private Path storage;
  private BillingCluster cluster;
  private OpenVoid openVoid;

  @BeforeEach
  void startCluster(@TempDir Path root) throws Exception {
    storage = Files.createDirectory(root.resolve("storage"));
    cluster =
        new BillingCluster(
            root.resolve("cluster"),
            Map.of("backup_url", storage.toString(), "open_void_interval", "100ms"));
    assertThat(createBackup(cluster, "central-1").requestError()).isNull();
    cluster.fetchJson("central-1", "/v1/open-voids", MARCH);
    openVoid = getOpenVoids().listVoids().getFirst();
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void restoreKeepsBackfillsThatFollowTheClosing() throws Exception {
    // The first pass voids this event, so the closing follows the copy of the automatic revision.
    cluster.sendEvents(List.of(BillingCluster.createEvent(100, BillingCluster.MARCH_MS, 1)));
    String path = "/v1/open-voids/%s/automatic".formatted(openVoid.id());
    assertThat(cluster.sendRequest("central-1", Scope.BACKFILL, path, Map.of()).statusCode())
        .isEqualTo(200);
    waitUntilClosed();
    sendEvents(cluster, 0, 10);
    assertTotals(cluster, "central-1", 10);

    destroyCentralNodes(cluster);
    takeOver(cluster);
    NodeRestore.restoreNode(
        cluster.nodes.readConfig("central-1"), BackupRepository.open(storage.toString()), null);
    startCentralNodes(cluster);

    waitUntilClosed();
    assertTotals(cluster, "central-1", 10);
  }

  @Test
  void voidStaysOpenIfItsClosingIsNotUploaded() throws Exception {
    assertThatIOException()
        .isThrownBy(
            () ->
                getOpenVoids()
                    .closeVoid(
                        openVoid,
                        (_, _, _) -> {
                          throw new IOException("The storage is unavailable");
                        }));

    assertThat(getOpenVoids().listVoids()).containsExactly(openVoid);
  }

  @Test
  void repeatedVoidOutranksAClosingThatWasOnlyUploaded() throws Exception {
    List<DocumentId> uploadedIds = new ArrayList<>();
    assertThatIOException()
        .isThrownBy(
            () ->
                getOpenVoids()
                    .closeVoid(
                        openVoid,
                        (_, id, _) -> {
                          uploadedIds.add(id);
                          throw new IOException("The response is lost");
                        }));

    cluster.fetchJson("central-1", "/v1/open-voids", MARCH);

    DocumentStore documents = getOpenVoids().documents();
    assertThat(documents.findStoredRevision("open-void", openVoid.id()).orElseThrow().version())
        .isGreaterThan(uploadedIds.getFirst().version());
  }

  private void waitUntilClosed() throws Exception {
    TestCluster.waitUntil(
        () -> cluster.fetchJson("central-1", "/v1/open-voids", null).get("open_voids").isEmpty());
  }

  private OpenVoids getOpenVoids() {
    return cluster.nodes.getContext("central-1").getComponent(OpenVoids.class);
  }
}
