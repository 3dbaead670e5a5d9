package com.caravel.adrollup.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.settings.LineageSettings;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.model.topology.TopologyBuilder;
import com.caravel.adrollup.transport.StateFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** The migration of documents that an earlier release confirmed once any two nodes had them. */
class DocumentImportTest {
  private static final String KIND = "catalog";

  @Test
  void migrationFindsEveryConfirmedRevisionDespiteCrashesAndOneStoppedNode() throws IOException {
    for (int seed = 0; seed < 30; seed++) {
      LogCluster cluster = new LogCluster(seed, 3);
      RandomGenerator random = cluster.simulation.getRandom();
      List<String> nodeNames = new ArrayList<>(cluster.listNodes());
      for (int number = 10; number < 30; number++) {
        Collections.shuffle(nodeNames, random);
        for (int index = 0; index < 5; index++) {
          int version = index < 2 ? 2 : 1;
          storeFile(
              cluster,
              nodeNames.get(index),
              LogCluster.createRevision(KIND, "n" + number, version, "v" + version));
        }
      }
      nodeNames.remove("central-" + random.nextInt(4, 10));
      nodeNames.forEach(cluster::startNode);
      List<MetadataReplica.View> views = new ArrayList<>();
      for (int step = 0; step < 40; step++) {
        String nodeName = nodeNames.get(random.nextInt(nodeNames.size()));
        if (random.nextBoolean()) {
          cluster.simulation.getMachine(nodeName).cutPower();
          cluster.startNode(nodeName);
        } else {
          var _ = cluster.getLog(nodeName).readCommitted().thenAccept(views::add);
        }
        cluster.simulation.runFor(random.nextInt(200));
      }
      cluster.simulation.runFor(20_000);
      views.add(cluster.readCommitted("central-1"));

      for (MetadataReplica.View view : views) {
        assertThat(view.documents().listIds(KIND))
            .as("seed=%d", seed)
            .hasSize(20)
            .allMatch(id -> id.version() == 2);
      }
      assertThat(nodeNames).allMatch(name -> cluster.getLog(name).getLocalDocuments().isEmpty());
    }
  }

  @Test
  void topologyChangesButNoReadsPrecedeTheMigration() {
    LogCluster cluster = new LogCluster(1, 2);
    cluster.listNodes().subList(0, 4).forEach(cluster::startNode);
    cluster.simulation.runFor(5_000);
    Topology successor = cluster.getTopology().withSettings(cluster.getTopology().settings());

    assertThat(cluster.simulation.await(cluster.getLog("central-4").publishTopology(successor)))
        .isTrue();
    assertThatThrownBy(() -> cluster.readCommitted("central-4"))
        .hasMessageContaining("[central-5, central-6] have yet to import");
  }

  @Test
  void versionThatAnEarlierReleaseChoseKeepsItsContent() throws IOException {
    LogCluster cluster = new LogCluster(1, 2);
    Topology initial = cluster.getTopology();
    Topology chosen = initial.withSettings(initial.settings().with("marker", "chosen"));
    Topology competitor = initial.withSettings(initial.settings().with("marker", "competitor"));
    storeVote(cluster, "central-1", 1, competitor);
    storeVote(cluster, "central-2", 2, chosen);
    storeVote(cluster, "central-3", 2, chosen);

    cluster.listNodes().subList(0, 5).forEach(cluster::startNode);

    assertThat(cluster.simulation.await(cluster.getLog("central-4").publishTopology(competitor)))
        .isFalse();
    assertThat(cluster.getTopology()).isEqualTo(chosen);
  }

  @Test
  void lateNodeReplacesNoDocumentAndDisplacesItsLedgerEntries() throws IOException {
    LogCluster cluster = new LogCluster(1, 2);
    storeFile(cluster, "central-6", LogCluster.createRevision(KIND, "7", 9, "unconfirmed"));
    storeFile(
        cluster,
        "central-6",
        LogCluster.createRevision(Ledger.DOCUMENT_KIND, "0000000001", 9, "late"));
    cluster.listNodes().subList(0, 5).forEach(cluster::startNode);
    cluster.simulation.runFor(5_000);
    cluster.writeRevisions(
        "central-4",
        LogCluster.createRevision(KIND, "7", 1, "confirmed"),
        LogCluster.createRevision(Ledger.DOCUMENT_KIND, "0000000001", 1, "first"));

    cluster.startAllNodes();
    cluster.simulation.runFor(5_000);

    assertThat(cluster.readContents("central-6", KIND)).containsExactly("confirmed");
    assertThat(cluster.readContents("central-6", Ledger.DOCUMENT_KIND)).containsExactly("first");
    assertThat(cluster.readContents("central-6", Ledger.DISPLACED_KIND)).containsExactly("late");
  }

  @Test
  void takeoverStartsANewLogFromTheSurvivingNodesCopies() throws IOException {
    LogCluster cluster = new LogCluster(1, 2);
    cluster.startAllNodes();
    cluster.writeRevisions("central-4", LogCluster.createRevision(KIND, "7", 1, "a"));
    cluster.simulation.runFor(1_000);
    TopologyBuilder builder =
        new TopologyBuilder(cluster.getTopology()).setVersion(LineageSettings.VERSIONS_PER_LINEAGE);
    List<String> lostNodes = LogHead.listCandidates(cluster.getTopology());
    lostNodes.forEach(
        name -> builder.putNode(cluster.getTopology().getNode(name).withGeneration(2)));

    for (String nodeName : lostNodes) {
      cluster.simulation.getMachine(nodeName).kill();
      cluster.simulation.addMachine(nodeName, builder.build());
    }
    cluster.startAllNodes();

    assertThat(cluster.readContents("central-1", KIND)).containsExactly("a");
  }

  @Test
  void emptyNodeHasNotCaughtUpWhileTheMigrationCannotStart() throws IOException {
    LogCluster cluster = new LogCluster(1, 1);
    storeFile(cluster, "central-1", LogCluster.createRevision(KIND, "7", 1, "a"));
    cluster.listNodes().subList(0, 2).forEach(cluster::startNode);
    cluster.simulation.runFor(5_000);

    assertThat(cluster.getLog("central-1").isCaughtUp()).isTrue();
    assertThat(cluster.getLog("central-2").isCaughtUp()).isFalse();
  }

  private static void storeVote(LogCluster cluster, String nodeName, int round, Topology accepted)
      throws IOException {
    Map<String, Long> ballot =
        Map.of("version", accepted.version(), "round", (long) round, "nonce", 7L);
    new StateFile<>("topology-votes", 1, Object.class)
        .write(
            cluster.simulation.getMachine(nodeName).getDisk(),
            Map.of("promised_ballot", ballot, "accepted_ballot", ballot, "accepted", accepted));
  }

  private static void storeFile(LogCluster cluster, String nodeName, Revision revision)
      throws IOException {
    new LocalDocuments(cluster.simulation.getMachine(nodeName).getDisk())
        .writeContent(revision.getId(), revision.getContent());
  }
}
