package com.caravel.adrollup.server.billing;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.replica.Replica;
import com.caravel.adrollup.server.Features;
import com.caravel.adrollup.server.TestCluster;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.store.SnapshotDescriptor;
import com.caravel.adrollup.store.version.Manifest;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.Futures;
import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Plants faults whose files have valid checksums. */
class ReconciliationTest {
  private static final String VICTIM = "central-3";
  private static final int EVENT_COUNT = 200;
  private static BillingCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path root) throws Exception {
    cluster = new BillingCluster(root);
    cluster.sendEvents(
        IntStream.range(0, EVENT_COUNT)
            .mapToObj(
                index -> BillingCluster.createEvent(index, BillingCluster.MARCH_MS + index, 10))
            .toList());
    compactVictim();
    assertThat(reconcile(true).get("differences")).isEmpty();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void repairsARowThatOnlyThePeersLack() throws Exception {
    EventBatch batch =
        EventBatch.of(List.of(BillingCluster.createEvent(-1, BillingCluster.MARCH_MS, 1)));
    callVictim(store -> store.fold(List.of(batch), Coverage.EMPTY, Map.of()));
    assertRepaired("replica");
  }

  @Test
  void repairsARowThatACoverageClaims() throws Exception {
    compactVictim();
    Coverage coverage = getStore(VICTIM).getCoverage();
    StreamId stream = coverage.getStreams().iterator().next();
    callVictim(
        store ->
            store.fold(
                List.of(), coverage.with(stream, 0, coverage.getEndOffset(stream) + 1), Map.of()));
    callVictim(ShardStore::flush);
    cluster.nodes.stopNode(VICTIM);
    cluster.sendEvents(List.of(BillingCluster.createEvent(-2, BillingCluster.MARCH_MS, 1)));
    startVictim();
    assertRepaired("site_log");
  }

  @Test
  void rebuildsARollupWithAWrongCell() throws Exception {
    Disk disk = compactVictim();
    SnapshotDescriptor.FileEntry staleRollups =
        Manifest.FILE.read(disk).partitions().getFirst().rollups();
    byte[] staleBytes = disk.readAll("store/" + staleRollups.name());
    cluster.sendEvents(
        List.of(
            BillingCluster.createEvent(0, BillingCluster.MARCH_MS, 11).toBuilder()
                .setRevision(1)
                .build()));
    compactVictim();
    cluster.nodes.stopNode(VICTIM);
    disk.writeAtomically("store/" + staleRollups.name(), staleBytes);
    replaceFirstPartition(
        disk,
        partition ->
            List.of(
                new Manifest.PartitionEntry(
                    partition.dictionaryIndex(), partition.segments(), staleRollups, 0)));
    assertRepaired("rollup");
  }

  @Test
  void replacesAStoreWithDoubledRows() throws Exception {
    Disk disk = compactVictim();
    cluster.nodes.stopNode(VICTIM);
    SnapshotDescriptor.FileEntry segment =
        Manifest.FILE.read(disk).partitions().getFirst().segments().getFirst();
    var copy =
        new SnapshotDescriptor.FileEntry(
            "00000000" + segment.name().substring(8), segment.sizeBytes());
    disk.writeAtomically("store/" + copy.name(), disk.readAll("store/" + segment.name()));
    replaceFirstPartition(
        disk,
        partition ->
            List.of(
                partition,
                new Manifest.PartitionEntry(partition.dictionaryIndex(), List.of(copy), null, 0)));
    assertRepaired("raw_rows");
  }

  private static void assertRepaired(String expectedKind) throws Exception {
    waitUntilFolded();
    JsonNode run = reconcile(true);
    assertThat(run.findValuesAsText("kind")).as("%s", run).contains(expectedKind);
    assertThat(run.get("repaired").asBoolean()).as("%s", run).isTrue();
    waitUntilFolded();
    assertThat(reconcile(true).get("differences")).isEmpty();
    assertThat(reconcile(false).get("row_count").asLong()).isZero();
    assertThat(getStore(VICTIM).getStatus().eventCount())
        .isEqualTo(getStore("central-1").getStatus().eventCount())
        .isBetween((long) EVENT_COUNT, EVENT_COUNT + 2L);
  }

  private static JsonNode reconcile(boolean full) throws Exception {
    cluster.fetchJson("central-1", "/v1/reconciliation", Map.of("full", full));
    Callable<JsonNode> fetchRun =
        () -> cluster.fetchJson("central-1", "/v1/reconciliation", null).at("/runs/0");
    TestCluster.waitUntil(() -> fetchRun.call().hasNonNull("finished_at"));
    assertThat(fetchRun.call().get("errors")).isEmpty();
    return fetchRun.call();
  }

  private static void replaceFirstPartition(
      Disk disk, Function<Manifest.PartitionEntry, List<Manifest.PartitionEntry>> change)
      throws Exception {
    Manifest manifest = Manifest.FILE.read(disk);
    List<Manifest.PartitionEntry> partitions = new ArrayList<>(manifest.partitions());
    partitions.addAll(0, change.apply(partitions.removeFirst()));
    Manifest.FILE.write(
        disk, new Manifest(manifest.progress(), manifest.dictionaries(), partitions));
    startVictim();
  }

  private static void startVictim() throws Exception {
    cluster.nodes.startNode(VICTIM, Features.ALL);
  }

  private static Disk compactVictim() throws Exception {
    waitUntilFolded();
    callVictim(ShardStore::compact);
    return cluster.nodes.getContext(VICTIM).getEnvironment().disk();
  }

  private static void waitUntilFolded() throws Exception {
    long nowMs = System.currentTimeMillis();
    for (String node : List.of("central-1", "central-2", VICTIM)) {
      TestCluster.waitUntil(
          () ->
              cluster.nodes.getContext(node).collectNotReadyReasons().isEmpty()
                  && getStore(node).getCorruption() == null
                  && getStore(node).getWatermarksMs().getOrDefault("east", 0L) > nowMs);
    }
  }

  private static <T> void callVictim(Function<ShardStore, CompletableFuture<T>> action)
      throws InterruptedException {
    Futures.await(
        Futures.composeOn(
            cluster.nodes.getContext(VICTIM).getEnvironment().loop(),
            () -> action.apply(getStore(VICTIM))));
  }

  private static ShardStore getStore(String node) {
    return cluster.nodes.getContext(node).getComponent(Replica.class).getStore();
  }
}
