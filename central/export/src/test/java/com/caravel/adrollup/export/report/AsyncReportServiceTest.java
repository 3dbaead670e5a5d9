package com.caravel.adrollup.export.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.export.StoreCluster;
import com.caravel.adrollup.export.spill.SpillDirectory;
import com.caravel.adrollup.model.batch.BatchSplitter;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.ResolvedQueryCodec;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.ShardState;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.model.topology.TopologyBuilder;
import com.caravel.adrollup.query.admission.FlowKeys;
import com.caravel.adrollup.query.output.JsonReportWriter;
import com.caravel.adrollup.query.result.Report;
import com.caravel.adrollup.query.result.ReportRow;
import com.caravel.adrollup.simulation.SimulatedDisk;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AsyncReportServiceTest {
  private static final List<Event> EVENTS = StoreCluster.generateEvents(5_000);
  private static final ReportQuery QUERY =
      StoreCluster.createQuery("'advertiser': 1, 'group_by': ['creative']");

  /** A node that stores no report of the tests, which are submitted on the first shard. */
  private static final String READER = "central-4";

  private static final List<String> HOSTS = List.of("central-1", "central-2", "central-3");

  private final StoreCluster cluster =
      new StoreCluster(2, Settings.DEFAULTS.with("report_retention", "10m"), EVENTS);
  private final Simulation simulation = cluster.simulation;
  private final Map<String, AsyncReportService> services = new TreeMap<>();

  AsyncReportServiceTest() throws IOException {
    for (StoreCluster.Node node : cluster.getNodes()) {
      startService(node);
    }
  }

  @Test
  void spilledReportsEqualInteractiveOnes() throws IOException {
    for (String fields :
        List.of(
            "'advertiser': 9",
            "'group_by': ['creative'], 'offset': 9, 'limit': 700, 'row_count': true",
            "'group_by': ['type'], 'offset': 4",
            "'group_by': ['publisher'], 'order_by': [{'field': 'cost_micros', 'direction': 'desc'}], 'offset': 3, 'limit': 10, 'totals': true",
            "'group_by': ['publisher'], 'metrics': ['clicks'], 'order_by': [{'field': 'cpm_micros'}], 'limit': 10, 'row_count': true",
            "'from': '2026-11-01', 'to': '2026-11-06', 'group_by': ['publisher', 'day'], 'limit': 20,"
                + " 'compare': {'from': '2026-10-25', 'to': '2026-11-01'}, 'order_by': [{'field': 'cost_micros'}]",
            "'from': '2026-11-01', 'to': '2026-11-06', 'time_zone': 'America/Vancouver', 'group_by': ['publisher', 'day'], 'totals': true,"
                + " 'compare': {'from': '2026-10-25', 'to': '2026-11-01'}, 'order_by': [{'field': 'cost_micros'}], 'row_count': true",
            "'advertiser': 9, 'group_by': ['day']",
            "'group_by': ['publisher', 'creative', 'hour'], 'subtotals': [['publisher'], []], 'offset': 2, 'row_count': true",
            "'from': '2026-11-01', 'to': '2026-11-06', 'group_by': ['day', 'publisher'], 'limit_per': {'keys': ['day'], 'limit': 2, 'others': true}, 'limit': 5,"
                + " 'compare': 'previous_period', 'order_by': [{'field': 'clicks', 'direction': 'desc'}]",
            "'group_by': ['day'], 'metrics': [{'name': 'reach', 'distinct': 'publisher'}], 'order_by': [{'field': 'reach'}], 'totals': true",
            "'group_by': ['publisher', 'hour', 'creative']",
            "'group_by': ['publisher'], 'order_by': [{'field': 'revenue_micros', 'direction': 'desc'}], 'limit': 900",
            "'group_by': ['publisher'], 'order_by': [{'field': 'cpc_micros', 'direction': 'desc'}, {'field': 'ctr'}],"
                + " 'having': [{'metric': 'cost_micros', 'op': 'gt', 'value': 100}]")) {
      ReportQuery query = StoreCluster.createQuery(fields);
      assertMatchesQuery(waitUntilFinished(submitReport(query)), query);
    }
  }

  @Test
  void reportOfSeveralAdvertisersNeedsAccessToEach() {
    String id = submitReport(StoreCluster.createQuery("'advertiser': [1, 2]")).descriptor().id();
    AsyncReportService reader = getService(READER);
    assertThat(simulation.await(reader.findReport(id, null, Objects::nonNull)).descriptor().id())
        .isEqualTo(id);
    assertThatThrownBy(() -> simulation.await(reader.findReport(id, null, Long.valueOf(1)::equals)))
        .hasMessageContaining("No report has this id");
  }

  @Test
  void unrelatedListsOfAdvertisersShareNoFlow() {
    assertThat(List.of("'advertiser': [1, 2]", "'advertiser': [7, 8]", "'limit': 1"))
        .map(fields -> FlowKeys.getFlowKey(StoreCluster.createQuery(fields)))
        .doesNotHaveDuplicates();
  }

  @Test
  void quotaBelongsToOneTokenAndIsFreedByDeletion() {
    AsyncReportService service = getService("central-1");
    ReportQuery query = StoreCluster.createQuery("'advertiser': [8, 9], 'limit': 1");
    String lastId = "";
    for (int index = 0; index < 1_000; index++) {
      lastId = simulation.await(service.submitReport(query, "first")).descriptor().id();
    }
    simulation.runFor(1_000);
    assertThatThrownBy(() -> simulation.await(service.submitReport(query, "first")))
        .hasMessageContaining("at most 1000");
    assertThat(simulation.await(service.submitReport(query, "second")).error()).isNull();
    ReportQuery otherQuery = StoreCluster.createQuery("'advertiser': [6, 7], 'limit': 1");
    assertThat(simulation.await(service.submitReport(otherQuery, "first")).error()).isNull();
    simulation.await(service.cancelReport(lastId, _ -> true));
    simulation.runFor(1_000);
    assertThat(simulation.await(service.submitReport(query, "first")).error()).isNull();
  }

  @Test
  void reportRunsAgainAfterTheLossOfItsNode() throws IOException {
    ReportStatus firstRun = waitUntilFinished(submitReport(QUERY));
    simulation.getMachine(firstRun.nodeName()).kill();
    ReportStatus secondRun = waitUntilFinished(firstRun);
    assertThatThrownBy(() -> secondRun.requireResult(firstRun.runId()))
        .hasMessageContaining("no longer exists");
    startService(cluster.startNode(firstRun.nodeName()));
    assertMatchesQuery(secondRun, QUERY);
  }

  @Test
  void reportRunsAgainAfterTheDiskOfItsNodeStalls() throws IOException {
    ReportStatus submitted = submitReport(QUERY);
    simulation.getMachine(submitted.nodeName()).setDiskStalled(true);
    simulation.runFor(15_000);

    assertThat(findReport(READER, submitted).nodeName()).isNotEqualTo(submitted.nodeName());
    assertMatchesQuery(waitUntilFinished(submitted), QUERY);
  }

  @ParameterizedTest
  @ValueSource(strings = {"central-4", "central-5", "central-6"})
  void runAvoidsReplicasWithDelayedWrites(String nodeName) {
    StoreCluster.Node node =
        cluster.getNodes().stream()
            .filter(candidate -> candidate.environment().nodeName().equals(nodeName))
            .findFirst()
            .orElseThrow();
    Event revision = EVENTS.getFirst().toBuilder().setRevision(9).build();
    simulation.await(
        node.store().fold(List.of(EventBatch.of(List.of(revision))), Coverage.EMPTY, Map.of()));
    simulation.getMachine(nodeName).setDiskStalled(true);
    CompletableFuture<Coverage> flush = node.store().flush();
    simulation.runFor(2_000);

    ReportStatus submitted = submitReport(QUERY);
    simulation.runFor(3_000);

    assertThat(findReport("central-1", submitted).state()).isEqualTo(ReportState.SUCCEEDED);
    assertThat(flush).isNotDone();
  }

  @Test
  void acceptedReportSurvivesAPowerLossOfAllItsNodes() throws IOException {
    ReportStatus submitted = submitReport(QUERY);
    restartNodes("central-1", "central-2", "central-3");
    assertMatchesQuery(waitUntilFinished(submitted), QUERY);
  }

  @Test
  void runContinuesAfterAnotherShardRestarts() throws IOException {
    ReportStatus submitted = submitReport(QUERY);
    simulation.runUntil(() -> getStoredBytes() > 0, 10_000);
    restartNodes("central-4", "central-5", "central-6");
    ReportStatus finished = waitUntilFinished(submitted);
    assertThat(finished.runId()).isEqualTo(submitted.runId());
    assertMatchesQuery(finished, QUERY);
  }

  @Test
  void cancellationAndExpiryDeleteTheRows() throws IOException {
    ReportStatus submitted = submitReport(QUERY);
    simulation.runUntil(() -> getStoredBytes() > 0, 10_000);
    simulation.await(getService(READER).cancelReport(submitted.descriptor().id(), _ -> true));
    simulation.runFor(5_000);
    assertThat(getStoredBytes()).isZero();
    restartNodes("central-1", "central-2", "central-3");
    assertThat(waitUntilFinished(submitted).state()).isEqualTo(ReportState.CANCELLED);

    ReportStatus finished = waitUntilFinished(submitReport(QUERY));
    assertThat(getStoredBytes()).isPositive();
    simulation.runFor(601_000);
    assertThat(getStoredBytes()).isZero();
    assertThatThrownBy(() -> waitUntilFinished(finished))
        .hasMessageContaining("No report has this id");
  }

  @Test
  void reportsAndCancellationsSurviveASplit() throws IOException {
    ReportStatus early = waitUntilFinished(submitReport(QUERY));
    ReportStatus cancelled = submitReport(QUERY);
    Topology initial = simulation.getTopology();
    Shard parent = initial.getShardOfNode("central-1");
    Topology joining = addChildren(initial, parent);
    installTopology(joining);
    for (Shard child : joining.getChildren(parent)) {
      for (String name : child.replicas()) {
        simulation.addMachine(name, joining);
        StoreCluster.Node node = cluster.startNode(name);
        simulation.await(
            node.store()
                .fold(
                    List.of(BatchSplitter.selectRange(EventBatch.of(EVENTS), child.range())),
                    Coverage.EMPTY,
                    Map.of("east", simulation.getTimeMs())));
        startService(node);
      }
    }
    simulation.runFor(20_000);
    ReportStatus late = submitReport(QUERY);
    simulation.await(getService(READER).cancelReport(cancelled.descriptor().id(), _ -> true));

    TopologyBuilder finished = new TopologyBuilder(joining).removeShard(parent);
    joining
        .getChildren(parent)
        .forEach(child -> finished.putShard(child.withState(ShardState.ACTIVE)));
    parent.replicas().forEach(name -> simulation.getMachine(name).kill());
    installTopology(finished.build());

    for (ReportStatus submitted : List.of(early, late)) {
      assertThat(waitUntilFinished(submitted).requireResult(null).rowCount())
          .isEqualTo(early.requireResult(null).rowCount());
    }
    assertThat(waitUntilFinished(cancelled).state()).isEqualTo(ReportState.CANCELLED);
  }

  @Test
  void smallStoreLeavesReportsTheLastGigabytesOfALargeDisk() throws IOException {
    NodeEnvironment node = cluster.getNodes().iterator().next().environment();
    Disk disk =
        (Disk)
            Proxy.newProxyInstance(
                Disk.class.getClassLoader(),
                new Class<?>[] {Disk.class},
                (_, method, arguments) ->
                    method.getName().equals("getUsableBytes")
                        ? (Object) (12L << 30)
                        : method.invoke(node.disk(), arguments));
    NodeEnvironment environment =
        new NodeEnvironment(
            node.nodeName(),
            node.loop(),
            node.clock(),
            disk,
            node.rpc(),
            node.topologyStore(),
            node.random());

    new SpillDirectory(environment, () -> 1L << 30).createFile().appendBytes(new byte[1]);
    assertThatThrownBy(
            () ->
                new SpillDirectory(environment, () -> 100L << 30)
                    .createFile()
                    .appendBytes(new byte[1]))
        .hasFieldOrPropertyWithValue("code", "report_storage_full");
  }

  @Test
  void unmetRequirementFailsTheReport() {
    ReportStatus status =
        waitUntilFinished(submitReport(StoreCluster.createQuery("'require_closed': true")));
    assertThat(Objects.requireNonNull(status.error()).code()).isEqualTo("not_closed");
  }

  @Test
  void lookupsReturnTheSucceededRunWhicheverNodeAnswersFirst() {
    ReportStatus firstRun = waitUntilFinished(submitReport(QUERY));
    setIsolated(firstRun.nodeName(), true);
    assertThat(findReport(READER, firstRun).runId()).isNotEqualTo(firstRun.runId());
    setIsolated(firstRun.nodeName(), false);
    simulation.runFor(60_000);
    String runId = findReport(READER, firstRun).runId();

    for (String slowNode : HOSTS) {
      simulation.getNetwork().setLatencyMs(slowNode, READER, 50);
      assertThat(findReport(READER, firstRun).runId()).as(slowNode).isEqualTo(runId);
      simulation.getNetwork().setLatencyMs(slowNode, READER, 1);
    }
  }

  @Test
  void concurrentLookupsStartOneRun() throws IOException {
    ReportStatus submitted = submitReport(QUERY);
    simulation.runFor(1_000);
    restartNodes("central-1", "central-2", "central-3");
    simulation.runFor(10_000);

    assertThat(
            HOSTS.stream()
                .map(
                    node ->
                        getService(node).findReport(submitted.descriptor().id(), null, _ -> true))
                .toList())
        .map(lookup -> simulation.await(lookup).runId())
        .containsOnly(findReport(READER, submitted).runId());
  }

  @Test
  void nodeThatMissedTheCancellationServesNoRowsAndThenDeletesThem() {
    ReportStatus finished = waitUntilFinished(submitReport(QUERY));
    setIsolated(finished.nodeName(), true);
    simulation.await(getService(READER).cancelReport(finished.descriptor().id(), _ -> true));

    assertThatThrownBy(() -> findReport(finished.nodeName(), finished))
        .hasFieldOrPropertyWithValue("code", "report_unavailable");

    simulation.runFor(10_000);
    setIsolated(finished.nodeName(), false);
    simulation.runFor(60_000);
    assertThat(getStoredBytes()).isZero();
  }

  @Test
  void nodeThatCouldNotSaveTheDefinitionDoesNotRunTheReport() throws IOException {
    simulation.getMachine("central-1").getDisk().setTotalBytes(1);
    List<ReportStatus> reports = Stream.generate(() -> submitReport(QUERY)).limit(6).toList();
    simulation.runFor(1_000);
    simulation.getMachine("central-1").getDisk().setTotalBytes(SimulatedDisk.DEFAULT_TOTAL_BYTES);
    restartNodes("central-2", "central-3");
    HOSTS.stream().skip(1).forEach(node -> simulation.getNetwork().setLatencyMs(node, READER, 20));

    assertThat(reports).map(report -> waitUntilFinished(report).error()).containsOnlyNulls();
  }

  @Test
  void purgeDeletesTheRowsOfReportsThatCoverItsAdvertiser() {
    ReportStatus own = waitUntilFinished(submitReport(QUERY));
    ReportStatus all = waitUntilFinished(submitReport(StoreCluster.createQuery("'limit': 1")));
    ReportStatus other =
        waitUntilFinished(submitReport(StoreCluster.createQuery("'advertiser': 2")));

    Topology topology = simulation.getTopology();
    installTopology(
        topology.withSettings(
            topology.settings().with(RetentionSettings.PURGED_ADVERTISERS.key(), "1")));
    Retention purge = new Retention(Long.MIN_VALUE, Long.MIN_VALUE, Set.of(1L));
    cluster.getNodes().forEach(node -> simulation.await(node.store().applyRetention(purge)));

    assertThat(waitUntilFinished(own).requireResult(null).rowCount()).isZero();
    assertThat(waitUntilFinished(all).runId()).isNotEqualTo(all.runId());
    assertThat(waitUntilFinished(other).runId()).isEqualTo(other.runId());
  }

  @Test
  void longAdvertiserListsDoNotStayOnTheHeap() throws IOException {
    ReportQuery query =
        StoreCluster.createQuery(
            "'advertiser': " + IntStream.rangeClosed(1, 10_000).boxed().toList());
    ReportStatus submitted = submitReport(QUERY);
    ReportDescriptor first = submitted.descriptor();
    DefinitionFiles files = new DefinitionFiles(cluster.getNode("central-1").environment());
    for (int index = 0; index < 300; index++) {
      ReportDescriptor descriptor =
          new ReportDescriptor(
              "%040x".formatted(index),
              null,
              first.submittedAtMs(),
              first.expiresAtMs(),
              ResolvedQueryCodec.encodeQuery(query));
      simulation.await(files.writeDefinition(new ReportDefinition(descriptor, null)));
    }
    long initialHeapBytes = measureLiveHeapBytes();

    restartNodes(HOSTS.toArray(String[]::new));

    // The layouts take 60 MB as JSON trees.
    assertThat(measureLiveHeapBytes() - initialHeapBytes).isLessThan(30 << 20);
    assertMatchesQuery(waitUntilFinished(submitted), QUERY);
  }

  @Test
  void undeliveredCancellationsRetainNoAdvertiserLists() {
    ReportQuery query =
        StoreCluster.createQuery(
            "'advertiser': " + IntStream.rangeClosed(1_001, 4_000).boxed().toList());
    String reportId = waitUntilFinished(submitReport(query)).descriptor().id();
    simulation.getMachine("central-3").kill();
    long initialHeapBytes = measureLiveHeapBytes();

    for (int index = 0; index < 300; index++) {
      simulation.await(getService(READER).cancelReport(reportId, _ -> true));
    }
    simulation.runFor(20_000);

    // 300 layouts take 18 MB as JSON trees.
    assertThat(measureLiveHeapBytes() - initialHeapBytes).isLessThan(8 << 20);
  }

  @Test
  void isolatedNodeReceivesAllMissedCancellations() {
    List<ReportStatus> reports =
        Stream.generate(() -> waitUntilFinished(submitReport(QUERY))).limit(8).toList();
    String isolatedNode = reports.getLast().nodeName();
    setIsolated(isolatedNode, true);
    for (ReportStatus report : reports) {
      simulation.await(getService(READER).cancelReport(report.descriptor().id(), _ -> true));
    }
    simulation.runFor(120_000);
    assertThat(getStoredBytes()).isPositive();

    setIsolated(isolatedNode, false);
    simulation.runFor(60_000);

    assertThat(getStoredBytes()).isZero();
  }

  private static long measureLiveHeapBytes() {
    // The serial collector compacts the whole heap only in every fourth collection.
    return IntStream.range(0, 4)
        .mapToLong(
            _ -> {
              ManagementFactory.getMemoryMXBean().gc();
              return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
            })
        .min()
        .orElseThrow();
  }

  private ReportStatus findReport(String nodeName, ReportStatus submitted) {
    return simulation.await(
        getService(nodeName).findReport(submitted.descriptor().id(), null, _ -> true));
  }

  private void setIsolated(String nodeName, boolean isolated) {
    for (String peer : services.keySet()) {
      if (!peer.equals(nodeName)) {
        simulation.getNetwork().setBlocked(nodeName, peer, isolated);
        simulation.getNetwork().setBlocked(peer, nodeName, isolated);
      }
    }
  }

  private static Topology addChildren(Topology topology, Shard parent) {
    Topology larger = Simulation.createTopology(List.of("east"), 4, Settings.DEFAULTS);
    TopologyBuilder builder = new TopologyBuilder(topology);
    for (int index = 0; index < 2; index++) {
      Shard spare = larger.shards().get(2 + index);
      spare.replicas().stream().map(larger::getNode).forEach(builder::putNode);
      builder.putShard(
          new Shard(
              spare.id(),
              parent.range().split(2).get(index),
              spare.replicas(),
              ShardState.JOINING));
    }
    return builder.build();
  }

  private void installTopology(Topology topology) {
    for (StoreCluster.Node node : cluster.getNodes()) {
      if (topology.findNode(node.environment().nodeName()) != null) {
        simulation.await(node.environment().topologyStore().install(topology));
      }
    }
  }

  private void assertMatchesQuery(ReportStatus status, ReportQuery query) throws IOException {
    assertThat(status.error()).isNull();
    List<ReportRow> rows = new ArrayList<>();
    while (rows.size() < status.requireResult(null).rowCount()) {
      rows.addAll(simulation.await(getService(READER).readRows(status, rows.size())));
    }
    Report expected = cluster.executeQuery(query);
    assertThat(StoreCluster.formatRows(status.descriptor().parseLayout(), rows))
        .isEqualTo(StoreCluster.formatRows(query, expected.rows()));
    assertThat(status.requireResult(null).truncated()).isEqualTo(expected.truncated());
    assertThat(status.requireResult(null).summary())
        .hasToString(
            JsonReportWriter.createSummary(query, expected.rowCount(), expected.summary())
                .toString());
  }

  private ReportStatus submitReport(ReportQuery query) {
    return simulation.await(getService("central-1").submitReport(query, "token"));
  }

  private ReportStatus waitUntilFinished(ReportStatus submitted) {
    while (true) {
      ReportStatus status =
          simulation.await(
              getService(READER).findReport(submitted.descriptor().id(), null, _ -> true));
      if (status.state() != ReportState.QUEUED && status.state() != ReportState.RUNNING) {
        return status;
      }
      simulation.runFor(1_000);
    }
  }

  private void restartNodes(String... nodeNames) throws IOException {
    Arrays.stream(nodeNames).forEach(name -> simulation.getMachine(name).cutPower());
    for (String nodeName : nodeNames) {
      startService(cluster.startNode(nodeName));
    }
  }

  private void startService(StoreCluster.Node node) throws IOException {
    services.put(
        node.environment().nodeName(),
        new AsyncReportService(
            node.environment(),
            node.queries(),
            new SpillDirectory(node.environment(), () -> 0),
            (_, _, _) -> CompletableFuture.completedFuture(List.of()),
            600));
  }

  private AsyncReportService getService(String nodeName) {
    return Objects.requireNonNull(services.get(nodeName));
  }

  private long getStoredBytes() {
    return services.values().stream().mapToLong(AsyncReportService::getStoredBytes).sum();
  }
}
