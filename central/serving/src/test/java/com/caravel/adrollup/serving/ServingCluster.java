package com.caravel.adrollup.serving;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.engine.ShardEngine;
import com.caravel.adrollup.engine.aggregate.Resources;
import com.caravel.adrollup.engine.aggregate.Tuning;
import com.caravel.adrollup.engine.gather.ReportGatherer;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.batch.BatchSplitter;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.query.ReportQueryParser;
import com.caravel.adrollup.model.query.RequestContext;
import com.caravel.adrollup.model.query.RequestValue;
import com.caravel.adrollup.model.schema.Schema;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.model.topology.TopologyBuilder;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.query.output.JsonReportWriter;
import com.caravel.adrollup.query.result.Report;
import com.caravel.adrollup.query.result.Timestamp;
import com.caravel.adrollup.serving.placement.TableKey;
import com.caravel.adrollup.simulation.MemoryStorage;
import com.caravel.adrollup.simulation.SimulatedDisk;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.store.AdvertiserZones;
import com.caravel.adrollup.store.DaySealer;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.store.access.ShardStores;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.workload.reference.ReferenceEvaluator;
import com.caravel.adrollup.workload.reference.ReferenceReport;
import com.caravel.adrollup.workload.reference.RowComparison;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;

/**
 * Simulated central nodes with real stores and serving tables, into which a test folds events
 * directly.
 */
final class ServingCluster {
  static final long DAY_MS = TableKey.DAY_MS;

  /**
   * The start of the first of {@link #SEALED_DAY_COUNT} days that are closed when a test begins.
   */
  static final long FIRST_DAY_MS = Simulation.START_TIME_MS - 6 * DAY_MS;

  static final int SEALED_DAY_COUNT = 3;
  static final long ROUND_MS = 1_000;
  static final long MAX_SEAL_STATUS_AGE_MS = 500;
  static final Settings SETTINGS =
      Settings.DEFAULTS
          .with("serving_min_day_rows", "1")
          .with("serving_partition_rows", "40")
          .with("store_flush_interval", "1s")
          .with("store_rollup_min_rows", "1");

  private static final long TABLE_TIMEOUT_MS = 120_000;

  /** The components of one process. */
  record Node(
      NodeEnvironment environment,
      ShardStore store,
      QueryService queries,
      ServingService serving) {}

  final MemoryStorage archive = new MemoryStorage();
  final Simulation simulation;
  private final Map<String, Node> nodesByName = new TreeMap<>();
  private final List<Event> sentEvents = new ArrayList<>();
  private final int maxRoundRowCount;
  private List<Event> winningEvents = List.of();
  private Topology topology;

  private final AdvertiserZones zones;

  /** The number of sent events after the last fold of each highest watermark so far. */
  private final NavigableMap<Long, Integer> eventCountsByWatermark = new TreeMap<>();

  private int earlierAnswerCount;

  ServingCluster(long seed, int shardCount, Settings settings) {
    this(seed, shardCount, settings, 1 << 20);
  }

  /** A small {@code maxRoundRowCount} makes reports take several rounds. */
  ServingCluster(long seed, int shardCount, Settings settings, int maxRoundRowCount) {
    this(seed, Simulation.createTopology(List.of("east"), shardCount, settings), maxRoundRowCount);
  }

  ServingCluster(long seed, Topology topology, int maxRoundRowCount) {
    this.maxRoundRowCount = maxRoundRowCount;
    this.topology = topology;
    // Only an advertiser with a zone gets daily rollups.
    zones =
        seed % 2 == 0
            ? (_, _) -> Duration.ofHours(-5).toMillis()
            : AdvertiserZones.UTC.withZoneCondition(_ -> seed % 4 == 3);
    simulation = new Simulation(seed, topology);
    topology.getCentralNodes().forEach(node -> startNode(node.name()));
  }

  /** Starts a node, or restarts it after a crash. */
  void startNode(String nodeName) {
    startNode(nodeName, snapshot -> snapshot);
  }

  /** Starts a node that reads its store through {@code snapshotWrapper}. */
  void startNode(String nodeName, UnaryOperator<StoreSnapshot> snapshotWrapper) {
    NodeEnvironment environment = simulation.getMachine(nodeName).start();
    ShardStore store = simulation.await(ShardStores.openStore(environment, _ -> archive));
    ShardEngine engine =
        new ShardEngine(
            environment.loop(),
            new Resources(1L << 28, Tuning.DEFAULT),
            new ReportGatherer(environment.loop(), maxRoundRowCount, 1));
    QueryService queries =
        new QueryService(environment, () -> snapshotWrapper.apply(store.pinSnapshot()), engine);
    ServingService serving = new ServingService(queries, () -> store.getStatus().sumFileBytes());
    serving.setAdvertiserZones(zones);
    serving.start();
    nodesByName.put(nodeName, new Node(environment, store, queries, serving));
  }

  void killNode(String nodeName) {
    simulation.getMachine(nodeName).kill();
    nodesByName.remove(nodeName);
  }

  List<String> listRunningNodes() {
    return List.copyOf(nodesByName.keySet());
  }

  Node getNode(String nodeName) {
    return Objects.requireNonNull(nodesByName.get(nodeName), nodeName);
  }

  Topology getTopology() {
    return topology;
  }

  List<Event> getWinningEvents() {
    return winningEvents;
  }

  /** Folds {@code events} into every running replica. */
  void foldEvents(List<Event> events) {
    foldEvents(events, _ -> true, simulation.getTimeMs());
  }

  /**
   * Folds {@code events} into the replicas that {@code isSelected} accepts. The reference counts
   * them at once.
   */
  void foldEvents(List<Event> events, Predicate<String> isSelected, long watermarkMs) {
    sentEvents.addAll(events);
    winningEvents = ReferenceEvaluator.deduplicateEvents(sentEvents);
    eventCountsByWatermark.put(
        eventCountsByWatermark.isEmpty()
            ? watermarkMs
            : Math.max(watermarkMs, eventCountsByWatermark.lastKey()),
        sentEvents.size());
    EventBatch batch = EventBatch.of(events);
    runOnNodes(
        isSelected,
        node ->
            node.store()
                .fold(
                    List.of(
                        BatchSplitter.selectRange(
                            batch, topology.getShardOfNode(node.environment().nodeName()).range())),
                    Coverage.EMPTY,
                    Map.of("east", watermarkMs)));
  }

  void flushStores() {
    runOnNodes(_ -> true, node -> node.store().flush());
  }

  /** Seals the closed days on all running replicas. */
  void sealDays() {
    flushStores();
    // A real day is announced as pending long before it is sealed.
    simulation.runFor(3 * ROUND_MS);
    for (int day = 0; day < SEALED_DAY_COUNT; day++) {
      sealDay(FIRST_DAY_MS + day * DAY_MS, _ -> true);
    }
  }

  /**
   * Seals a day's present rows on the nodes that {@code isSelected} accepts, if they are not
   * sealed.
   */
  void sealDay(long dayStartMs, Predicate<String> isSelected) {
    flushStores();
    runOnNodes(
        isSelected,
        node -> {
          DaySealer sealer = node.store().startSealing();
          return sealer.listDays().stream()
                  .anyMatch(day -> day.dayStartMs() == dayStartMs && !day.hasSealed(day.rows()))
              ? sealer.sealDay(dayStartMs)
              : CompletableFuture.completedFuture(true);
        });
  }

  void publishSchema(Schema schema) {
    topology = new TopologyBuilder(topology).setSchema(schema).build();
    runOnNodes(_ -> true, node -> node.environment().topologyStore().install(topology));
  }

  /** Publishes a topology with other settings, and has each store apply {@code retention}. */
  void changeSettings(UnaryOperator<Settings> change, Retention retention) {
    topology = topology.withSettings(change.apply(topology.settings()));
    runOnNodes(_ -> true, node -> node.environment().topologyStore().install(topology));
    runOnNodes(_ -> true, node -> node.store().applyRetention(retention));
  }

  /** Runs until no running node has a table left to build, copy or verify. */
  void waitForTables() {
    long deadlineMs = simulation.getTimeMs() + TABLE_TIMEOUT_MS;
    // Two rounds index and announce a new seal.
    simulation.runFor(2 * ROUND_MS);
    do {
      assertThat(simulation.getTimeMs()).as("statuses=%s", listStatuses()).isLessThan(deadlineMs);
      simulation.runFor(ROUND_MS);
    } while (sumStatuses(ServingStatus::pendingCount) > 0);
  }

  long sumStatuses(ToLongFunction<ServingStatus> field) {
    return listStatuses().stream().mapToLong(field).sum();
  }

  /** Returns the paths of a node's verified tables. */
  List<String> listTableFiles(String nodeName) {
    return simulation.getMachine(nodeName).getDisk().getFileSizes().keySet().stream()
        .filter(path -> path.endsWith(".table"))
        .toList();
  }

  /** Returns the running nodes that have each verified table, by its path. */
  Map<String, List<String>> listHoldersByFile() {
    Map<String, List<String>> holdersByFile = new TreeMap<>();
    for (String nodeName : listRunningNodes()) {
      listTableFiles(nodeName)
          .forEach(
              path -> holdersByFile.computeIfAbsent(path, _ -> new ArrayList<>()).add(nodeName));
    }
    return holdersByFile;
  }

  /** Inverts one bit in each 64 bytes of a file, so that every read of it fails. */
  void corruptFile(String nodeName, String path) throws IOException {
    SimulatedDisk disk = simulation.getMachine(nodeName).getDisk();
    long sizeBytes = Objects.requireNonNull(disk.getFileSizes().get(path));
    for (long offset = 0; offset < sizeBytes; offset += 64) {
      disk.flipBit(path, offset * Byte.SIZE);
    }
  }

  /**
   * Returns the JSON answer to {@code request} on {@code nodeName}, which has all folded events. An
   * answer that has skipped the shards under an earlier watermark must equal the reference at that
   * watermark, and is replaced by the one of half a second later.
   */
  ObjectNode executeRequest(String nodeName, JsonNode request) {
    long skipCount = countSkips(nodeName);
    Report report = runReport(nodeName, request);
    Timestamp watermark = report.completeness().watermark();
    if (countSkips(nodeName) > skipCount
        && watermark != null
        && watermark.epochMs() < eventCountsByWatermark.lastKey()) {
      assertThat(eventCountsByWatermark).containsKey(watermark.epochMs());
      int eventCount = Objects.requireNonNull(eventCountsByWatermark.get(watermark.epochMs()));
      checkRows(
          request,
          formatReport(report),
          ReferenceEvaluator.deduplicateEvents(sentEvents.subList(0, eventCount)));
      earlierAnswerCount++;
      simulation.runFor(MAX_SEAL_STATUS_AGE_MS);
      report = runReport(nodeName, request);
    }
    return formatReport(report);
  }

  /** Returns how many answers {@link #executeRequest} has checked at an earlier watermark. */
  int getEarlierAnswerCount() {
    return earlierAnswerCount;
  }

  Report runReport(String nodeName, JsonNode request) {
    return simulation.await(
        getNode(nodeName)
            .queries()
            .execute(
                ReportQueryParser.parseQuery(
                    new RequestValue("", request),
                    RequestContext.NONE.withSchema(topology.schema()))));
  }

  /** Returns the number of a node's reports that have called no shard. */
  long countSkips(String nodeName) {
    return simulation.await(getNode(nodeName).serving().fetchStatus()).routing().skipCount();
  }

  /**
   * Checks that the answer to {@code request} equals the shards' and the reference evaluator's, and
   * returns it.
   */
  ObjectNode checkRequest(String nodeName, ObjectNode request) {
    ObjectNode answer = executeRequest(nodeName, request);
    ObjectNode shardAnswer = executeRequest(nodeName, request.deepCopy().put("source", "shards"));
    List<String> varyingFields = List.of("stats", "completeness");
    assertThat(countServingRows(shardAnswer)).isZero();
    assertThat((Object) answer.deepCopy().remove(varyingFields))
        .as("request=%s", request)
        .isEqualTo(shardAnswer.remove(varyingFields));
    if (!request.has("compare")) {
      checkRows(request, answer, winningEvents);
    }
    return answer;
  }

  private void checkRows(JsonNode request, JsonNode answer, List<Event> winners) {
    ReferenceReport expected = new ReferenceReport(request, Map.of(), topology.schema());
    winners.forEach(expected::addEvent);
    assertThat(RowComparison.findDifference(expected.getRows(), answer.path("rows")))
        .as("request=%s, completeness=%s", request, answer.path("completeness"))
        .isEmpty();
  }

  static long countServingRows(JsonNode answer) {
    return answer.requiredAt("/stats/serving_rows_scanned").asLong();
  }

  static ObjectNode formatReport(Report report) {
    try {
      ByteArrayOutputStream output = new ByteArrayOutputStream();
      JsonReportWriter.writeReport(report, output);
      return (ObjectNode) Json.MAPPER.readTree(output.toByteArray());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<ServingStatus> listStatuses() {
    return simulation.await(
        Futures.collectAll(
            nodesByName.values().stream().map(node -> node.serving().fetchStatus()).toList()));
  }

  private void runOnNodes(
      Predicate<String> isSelected, Function<Node, CompletableFuture<?>> action) {
    simulation.await(
        Futures.collectAll(
            nodesByName.entrySet().stream()
                .filter(entry -> isSelected.test(entry.getKey()))
                .map(
                    entry ->
                        Futures.composeOn(
                            entry.getValue().environment().loop(),
                            () -> action.apply(entry.getValue()).thenApply(_ -> true)))
                .toList()));
  }
}
