package com.caravel.adrollup.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.simulation.SimulatedDisk;
import com.caravel.adrollup.simulation.SimulatedNetwork;
import com.caravel.adrollup.transport.DiskReserve;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MetadataLogTest {
  private static final String KIND = "statement";
  private static final List<String> VOTERS = List.of("central-1", "central-2", "central-3");

  private LogCluster cluster;

  @Test
  void continuesWithOneNodeOfEveryShardStopped() throws IOException {
    startCluster(4);
    List.of("central-1", "central-5", "central-9", "central-10").forEach(this::killNode);

    writeDocument("central-4", "a");

    assertThat(cluster.readContents("central-12", KIND)).containsExactly("a");
  }

  @Test
  void doesNotWaitForTheTimeoutOfAPausedVoter() {
    startCluster(2);
    cluster.simulation.getMachine("central-1").setPaused(true);
    long startMs = cluster.simulation.getTimeMs();

    writeDocument("central-4", "a");

    assertThat(cluster.simulation.getTimeMs() - startMs).isLessThan(500);
  }

  @Test
  void doesNotWaitForTheTimeoutOfAProposerThatIsCutOffDuringAChange() {
    startCluster(2);
    VOTERS
        .subList(1, 3)
        .forEach(name -> cluster.simulation.getNetwork().setLatencyMs("central-1", name, 40));
    long startMs = cluster.simulation.getTimeMs();
    var write =
        cluster
            .getLog("central-5")
            .writeRevisions(0, List.of(), List.of(LogCluster.createRevision(KIND, "a", 0, "a")));
    cluster.simulation.runFor(100);

    cluster.simulation.getMachine("central-1").setPaused(true);

    assertThat(cluster.simulation.await(write)).isTrue();
    assertThat(cluster.simulation.getTimeMs() - startMs).isLessThan(3_500);
  }

  /** The first voter answers central-4 too late to be its proposer, as under overload. */
  @Test
  void competingProposersFailNoChange() {
    startCluster(2);
    SimulatedNetwork network = cluster.simulation.getNetwork();
    VOTERS.forEach(
        source ->
            VOTERS.stream()
                .filter(target -> !target.equals(source))
                .forEach(target -> network.addLatencyMs(source, target, 120)));
    network.setLatencyMs("central-1", "central-4", 200);
    long endMs = cluster.simulation.getTimeMs() + 60_000;
    Map<String, Integer> countsByOutcome = new TreeMap<>();

    for (String nodeName : List.of("central-4", "central-5", "central-6")) {
      offerRevisionsUntil(endMs, nodeName, countsByOutcome);
    }
    cluster.simulation.runFor(70_000);

    assertThat(countsByOutcome).containsOnlyKeys("central-4", "central-5", "central-6");
    assertThat(countsByOutcome.values()).allMatch(count -> count >= 10);
  }

  @Test
  void ownDocumentsOfAllNodesEnterTheLogOnceThereIsAQuorum() throws IOException {
    startCluster(2);
    VOTERS.subList(0, 2).forEach(name -> cluster.simulation.getMachine(name).setPaused(true));
    for (String nodeName : cluster.listNodes().subList(2, 6)) {
      var _ =
          new DocumentStore(cluster.getEnvironment(nodeName), cluster.getLog(nodeName))
              .storeOwnDocument(DocumentId.READ_KIND, nodeName.getBytes(StandardCharsets.UTF_8));
    }
    cluster.simulation.runFor(10_000);

    VOTERS.forEach(name -> cluster.simulation.getMachine(name).setPaused(false));
    cluster.simulation.runFor(5_000);

    assertThat(cluster.readContents("central-1", DocumentId.READ_KIND))
        .isEqualTo(cluster.listNodes().subList(2, 6));
    assertThat(cluster.listNodes())
        .allMatch(name -> cluster.getLog(name).getLocalDocuments().isEmpty());
  }

  @Test
  void voterThatRestartsRightAfterAnotherIsLostWaitsForIt() throws IOException {
    startCluster(1);
    killNode("central-3");
    writeDocument("central-1", "a");
    killNode("central-1");
    emptyDisk("central-2");
    cluster.startNode("central-3");
    cluster.simulation.runFor(2 * VoterMonitor.SUSPENSION_DELAY_MS);

    assertThatThrownBy(() -> cluster.readCommitted("central-3"))
        .hasMessageContaining("has not reached central-1");

    cluster.startNode("central-1");
    assertThat(cluster.readContents("central-3", KIND)).containsExactly("a");
  }

  @Test
  void remainingVotersMayRestartAndLoseADiskOnceALostOneIsSuspended() throws IOException {
    startCluster(2);
    List.of("central-1", "central-4").forEach(this::killNode);
    cluster.simulation.runFor(VoterMonitor.SUSPENSION_DELAY_MS + 3_000);
    writeDocument("central-5", "a");

    emptyDisk("central-2");
    cluster.simulation.getMachine("central-3").cutPower();
    cluster.startNode("central-3");
    writeDocument("central-6", "b");
    assertThat(cluster.readContents("central-2", KIND)).containsExactly("a", "b");

    // The lost voter is ready only once it votes again, so a rolling restart can continue.
    emptyDisk("central-1");
    cluster.startAllNodes();
    killNode("central-2");
    assertThat(cluster.readContents("central-1", KIND)).containsExactly("a", "b");
  }

  @Test
  void suspendedVoterIsNotReadyBecauseAPeerIsBrieflySlow() {
    startCluster(1);
    killNode("central-3");
    cluster.simulation.runFor(VoterMonitor.SUSPENSION_DELAY_MS + 3_000);
    cluster.simulation.getMachine("central-2").setPaused(true);
    cluster
        .simulation
        .getScheduler()
        .schedule(3_000, () -> cluster.simulation.getMachine("central-2").setPaused(false));

    cluster.startNode("central-3");
    cluster.simulation.runUntil(cluster.getLog("central-3")::hasJoined, 10_000);

    assertThat(cluster.getLog("central-3").getStatus().voters()).isEqualTo(VOTERS);
  }

  @Test
  void cutOffVoterNeitherReadsNorWrites() {
    startCluster(1);
    cluster
        .simulation
        .getNetwork()
        .setPartitioned(List.of("central-1"), VOTERS.subList(1, 3), true);
    cluster.simulation.runFor(2 * VoterMonitor.SUSPENSION_DELAY_MS);

    assertThatThrownBy(() -> cluster.readCommitted("central-1"))
        .hasFieldOrPropertyWithValue("code", "documents_unavailable");
    assertThatThrownBy(() -> writeDocument("central-1", "a"))
        .hasFieldOrPropertyWithValue("code", "documents_unavailable");
  }

  /** Each cut leaves another state of the vote, as when a coordinator is killed during it. */
  @Test
  void readUnderANewTopologyDecidesAPendingAppend() throws IOException {
    Set<Integer> entryCounts = new TreeSet<>();
    for (int cutMs = 0; cutMs < 60; cutMs++) {
      startCluster(1);
      long baseIndex = cluster.readCommitted("central-1").head().index();
      var _ =
          cluster
              .getLog("central-1")
              .writeRevisions(
                  baseIndex,
                  List.of(LogHead.TOPOLOGY),
                  List.of(LogCluster.createRevision(KIND, "a", 0, "a")));
      cluster.simulation.runFor(cutMs);
      cluster
          .simulation
          .getNetwork()
          .setPartitioned(List.of("central-1"), VOTERS.subList(1, 3), true);
      Topology fence = cluster.getTopology().withSettings(cluster.getTopology().settings());
      cluster.simulation.await(cluster.getEnvironment("central-2").topologyStore().install(fence));

      List<String> contents = cluster.readContents("central-2", KIND);
      cluster.simulation.getNetwork().unblockAll();
      cluster.simulation.runFor(10_000);

      assertThat(cluster.readContents("central-1", KIND)).as("cutMs=%d", cutMs).isEqualTo(contents);
      entryCounts.add(contents.size());
    }
    assertThat(entryCounts).containsExactly(0, 1);
  }

  @Test
  void readFindsAnEntryThatOnlyItsProposerKnowsAsCommitted() throws IOException {
    startCluster(1);
    VOTERS
        .subList(1, 3)
        .forEach(name -> cluster.simulation.getNetwork().addLatencyMs("central-1", name, 80));
    var _ =
        cluster
            .getLog("central-1")
            .writeRevisions(0, List.of(), List.of(LogCluster.createRevision(KIND, "a", 0, "a")));
    cluster.simulation.runUntil(
        () -> !cluster.getLog("central-1").getView().documents().listIds(KIND).isEmpty(), 5_000);
    killNode("central-1");

    assertThat(cluster.getLog("central-2").getView().documents().listIds(KIND)).isEmpty();
    cluster.simulation.getNetwork().addLatencyMs("central-1", "central-2", -80);
    assertThat(cluster.readContents("central-2", KIND)).containsExactly("a");
  }

  /** central-2 accepts, loses its disk and recovers, all before central-1 accepts. */
  @Test
  void entryThatTwoVotersNeverHeldAtOnceIsNotCommitted() {
    startCluster(1);
    Topology initial = cluster.getTopology();
    SimulatedNetwork network = cluster.simulation.getNetwork();
    network.setRequestsBlocked("central-1", "central-3", true);
    var _ =
        cluster
            .getLog("central-1")
            .publishTopology(initial.withSettings(initial.settings().with("marker", "1")));
    // The poll, and then the request for promises, wait for central-3.
    cluster.simulation.runFor(MetadataProtocol.STRAGGLER_TIMEOUT_MS * 7 / 4);
    cluster.simulation.getMachine("central-1").setDiskStalled(true);
    cluster.simulation.runFor(200);
    emptyDisk("central-2");
    cluster.simulation.runFor(500);
    network.setPartitioned(List.of("central-1"), VOTERS.subList(1, 3), true);
    cluster.simulation.getMachine("central-1").setDiskStalled(false);
    cluster.simulation.runFor(500);

    Topology other = initial.withSettings(initial.settings().with("marker", "2"));
    assertThat(cluster.simulation.await(cluster.getLog("central-3").publishTopology(other)))
        .isTrue();
    assertThat(cluster.getEnvironment("central-1").topology()).isEqualTo(initial);
  }

  @Test
  void commitsACatalogOf100000EntriesAndCopiesItToAnEmptyNode() throws IOException {
    startCluster(1);
    killNode("central-3");
    for (int version = 1; version <= 2; version++) {
      long uploadVersion = version;
      cluster.writeRevisions(
          "central-2",
          IntStream.range(0, 100_000)
              .mapToObj(
                  id ->
                      LogCluster.createRevision(
                          "catalog", Integer.toString(id), uploadVersion, "v" + uploadVersion))
              .toArray(Revision[]::new));
    }
    cluster.simulation.runFor(3_000);
    emptyDisk("central-3");
    cluster.startAllNodes();

    assertThat(cluster.readContents("central-3", "catalog")).hasSize(100_000).containsOnly("v2");
    assertThat(cluster.getLog("central-3").getStatus().segmentCount()).isEqualTo(1);
  }

  @Test
  void deletesTheSegmentsOfSupersededRevisions() {
    startCluster(1);
    for (int version = 1; version <= 200; version++) {
      cluster.writeRevisions(
          "central-2", LogCluster.createRevision(KIND, "a", version, "x".repeat(100)));
    }
    cluster.simulation.runFor(60_000);

    for (String nodeName : VOTERS) {
      assertThat(listSegmentPaths(nodeName)).hasSizeBetween(1, 8);
    }
  }

  @Test
  void repairsASegmentThatIsCorruptOnAllNodesButOne() throws IOException {
    startCluster(2);
    writeDocument("central-4", "a");
    cluster.simulation.runFor(1_000);
    for (String nodeName : cluster.listNodes().subList(0, 5)) {
      SimulatedDisk disk = cluster.simulation.getMachine(nodeName).getDisk();
      String path = listSegmentPaths(nodeName).getFirst();
      disk.flipBit(path, 8L * disk.getFileSizes().get(path) - 1);
    }

    cluster.simulation.runFor(130_000);

    for (String nodeName : cluster.listNodes()) {
      assertThat(cluster.readContents(nodeName, KIND)).containsExactly("a");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {DocumentId.READ_KIND, DocumentId.EXPIRY_KIND, "repeats"})
  void storesWhatQueriesAndExpiriesNeedOnFullDisks(String kind) throws IOException {
    startCluster(1);
    for (String nodeName : VOTERS) {
      SimulatedDisk disk = cluster.simulation.getMachine(nodeName).getDisk();
      DiskReserve.fillReserve(disk);
      disk.setTotalBytes(disk.getTotalBytes() - disk.getUsableBytes());
    }
    Revision revision = LogCluster.createRevision(kind, "central-2", 1, "a");

    if (kind.equals(DocumentId.READ_KIND)) {
      cluster
          .getLog("central-2")
          .getLocalDocuments()
          .writeContent(revision.getId(), revision.getContent());
    }
    cluster.writeRevisions("central-2", revision);

    assertThat(cluster.readContents("central-3", kind)).containsExactly("a");
  }

  /** A statement must fail as a whole, and succeed once there is space. */
  @Test
  void ledgerEntryWaitsForSpaceOnAQuorum() throws IOException {
    startCluster(2);
    List<SimulatedDisk> disks =
        VOTERS.subList(0, 2).stream()
            .map(name -> cluster.simulation.getMachine(name).getDisk())
            .toList();
    disks.forEach(disk -> disk.setTotalBytes(disk.getTotalBytes() - disk.getUsableBytes()));
    Revision[] revisions = {
      LogCluster.createRevision(KIND, "a", 0, "x".repeat(100_000)),
      LogCluster.createRevision(Ledger.DOCUMENT_KIND, "0000000001", 1, "a")
    };

    assertThatThrownBy(() -> cluster.writeRevisions("central-4", revisions))
        .hasFieldOrPropertyWithValue("code", "documents_unavailable");
    assertThat(cluster.listNodes())
        .allMatch(name -> cluster.getLog(name).getView().documents().getKinds().isEmpty());

    disks.getLast().setTotalBytes(SimulatedDisk.DEFAULT_TOTAL_BYTES);
    cluster.writeRevisions("central-4", revisions);
    assertThat(cluster.readContents("central-5", Ledger.DOCUMENT_KIND)).containsExactly("a");
    assertThat(cluster.readContents("central-5", KIND)).hasSize(1);
  }

  /** The voters replace the revision, and delete its segment, while an empty node copies it. */
  @Test
  void copiesTheSuccessorOfARevisionThatIsReplacedDuringACopy() throws IOException {
    startCluster(2);
    cluster.writeRevisions(
        "central-1", LogCluster.createRevision(KIND, "a", 1, "x".repeat(4 << 20)));
    SimulatedNetwork network = cluster.simulation.getNetwork();
    List<String> others = cluster.listNodes().subList(0, 5);
    others.forEach(name -> network.setLatencyMs(name, "central-6", 100));
    emptyDisk("central-6");
    cluster.simulation.runUntil(() -> !listSegmentPaths("central-6").isEmpty(), 10_000);
    cluster.simulation.getMachine("central-6").setPaused(true);
    assertThat(cluster.getLog("central-6").getView().documents().listIds(KIND)).isEmpty();
    String replacedPath = listSegmentPaths("central-1").getFirst();

    cluster.writeRevisions("central-1", LogCluster.createRevision(KIND, "a", 2, "new"));
    cluster.simulation.runUntil(
        () -> others.stream().noneMatch(name -> listSegmentPaths(name).contains(replacedPath)),
        120_000);
    cluster.simulation.getMachine("central-6").setPaused(false);
    cluster.simulation.runUntil(cluster.getLog("central-6")::isCaughtUp, 30_000);

    assertThat(cluster.getLog("central-6").getView().documents().listIds(KIND))
        .extracting(DocumentId::version)
        .containsExactly(2L);
    assertThat(cluster.readContents("central-6", KIND)).containsExactly("new");
  }

  private void startCluster(int shardCount) {
    cluster = new LogCluster(1, shardCount);
    cluster.startAllNodes();
  }

  private void writeDocument(String nodeName, String name) {
    cluster.writeRevisions(nodeName, LogCluster.createRevision(KIND, name, 0, name));
  }

  /** Counts the successes by nodeName, and the failures by their message. */
  private void offerRevisionsUntil(long endMs, String nodeName, Map<String, Integer> counts) {
    long nowMs = cluster.simulation.getTimeMs();
    if (nowMs < endMs) {
      var _ =
          cluster
              .getLog(nodeName)
              .offerRevision(LogCluster.createRevision(KIND, nodeName, nowMs, "a"))
              .whenComplete(
                  (_, failure) -> {
                    counts.merge(failure == null ? nodeName : failure.toString(), 1, Integer::sum);
                    offerRevisionsUntil(endMs, nodeName, counts);
                  });
    }
  }

  private void killNode(String nodeName) {
    cluster.simulation.getMachine(nodeName).kill();
  }

  private void emptyDisk(String nodeName) {
    cluster.simulation.getMachine(nodeName).replaceDisk(new SimulatedDisk(1));
    cluster.startNode(nodeName);
  }

  private List<String> listSegmentPaths(String nodeName) {
    return cluster.simulation.getMachine(nodeName).getDisk().getFileSizes().keySet().stream()
        .filter(path -> path.startsWith("metadata/segments/"))
        .toList();
  }
}
