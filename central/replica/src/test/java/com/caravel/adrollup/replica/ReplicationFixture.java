package com.caravel.adrollup.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.log.LogRecord;
import com.caravel.adrollup.log.LogSettings;
import com.caravel.adrollup.log.SiteLog;
import com.caravel.adrollup.mirror.Mirror;
import com.caravel.adrollup.mirror.MirrorAssignment;
import com.caravel.adrollup.mirror.MirrorStatus;
import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.simulation.TaskCosts;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Simulated site logs, mirrors and replicas, with a writer that measures freshness. */
final class ReplicationFixture {
  static final String SITE = "east";
  static final int EVENTS_PER_BATCH = 20;
  private static final int WRITE_INTERVAL_MS = 50;
  private static final int ONE_WAY_LATENCY_MS = 125;

  private record SavedBatch(StreamId stream, long offset, long timeMs) {}

  final Simulation simulation;
  final List<String> siteNodes;
  final List<String> centralNodes;
  private final Map<String, NodeEnvironment> environments = new TreeMap<>();
  private final Map<String, SiteLog> logs = new TreeMap<>();
  private final Map<String, Replica> replicas = new TreeMap<>();
  private final List<Mirror> mirrors = new ArrayList<>();
  private final Map<String, Mirror> currentMirrorsByNode = new TreeMap<>();
  private final Set<String> pausedNodes = new TreeSet<>();
  private final Set<String> slowNodes = new TreeSet<>();
  private final List<SavedBatch> invisibleBatches = new ArrayList<>();
  private TaskCosts costs = TaskCosts.NONE;
  private long maxFreshnessMs;
  private long savedEventCount;
  private long savedBytes;
  private long refusalCount;
  private long maxLatenessMs = 1;

  /** Starts a cluster with a round trip of 250 ms between its one site and the central nodes. */
  ReplicationFixture(long seed, int shardCount, Settings settings) {
    this(seed, shardCount, settings, List.of(""));
  }

  /** Assigns zones to the central nodes in turn. */
  ReplicationFixture(long seed, int shardCount, Settings settings, List<String> zones) {
    this(seed, shardCount, settings, zones, List.of(SITE));
  }

  /** Sites other than {@link #SITE} have no latency, and get only bursts of writes. */
  ReplicationFixture(
      long seed, int shardCount, Settings settings, List<String> zones, List<String> sites) {
    Topology topology =
        Simulation.createZonedTopology(
            sites, shardCount, settings.with(LogSettings.DISK_RESERVE.key(), "0B"), zones);
    simulation = new Simulation(seed, topology);
    siteNodes = topology.getGroup(SITE).nodes();
    centralNodes = topology.getCentralNodes().stream().map(NodeSpec::name).toList();
    siteNodes.forEach(
        site ->
            centralNodes.forEach(
                central ->
                    simulation.getNetwork().setLatencyMs(site, central, ONE_WAY_LATENCY_MS)));
    topology.nodes().forEach(node -> startNode(node.name()));
    awaitConvergence(10_000);
  }

  void startNode(String nodeName) {
    NodeEnvironment environment = simulation.getMachine(nodeName).start();
    environments.put(nodeName, environment);
    if (environment.topology().getCurrentOrRetiredNode(nodeName).role() == NodeRole.SITE) {
      logs.put(nodeName, new SiteLog(environment));
      simulation.await(getLog(nodeName).start());
    } else {
      mirrors.add(new Mirror(environment));
      mirrors.getLast().start();
      currentMirrorsByNode.put(nodeName, mirrors.getLast());
      replicas.put(nodeName, new Replica(environment));
      getReplica(nodeName).setHealth(mirrors.getLast().getHealth());
      simulation.await(getReplica(nodeName).start());
    }
  }

  void setPaused(String nodeName, boolean paused) {
    simulation.getMachine(nodeName).setPaused(paused);
    var _ = paused ? pausedNodes.add(nodeName) : pausedNodes.remove(nodeName);
  }

  /** Gives each machine costs, so that it can process workerBytesPerSecond. */
  void setThroughput(long workerBytesPerSecond) {
    costs = TaskCosts.ofThroughput(workerBytesPerSecond);
    environments.keySet().forEach(nodeName -> setSlowdown(nodeName, 1));
  }

  /** Multiplies the costs of nodeName. While that makes it slow, its freshness is not measured. */
  void setSlowdown(String nodeName, double factor) {
    simulation.getMachine(nodeName).setCosts(costs.multiply(factor));
    var _ = factor > 1 ? slowNodes.add(nodeName) : slowNodes.remove(nodeName);
  }

  MirrorStatus getMirrorStatus(String nodeName) {
    return Objects.requireNonNull(currentMirrorsByNode.get(nodeName)).getStatus();
  }

  /** Returns the bytes that nodeName has fetched for the mirrors of other nodes. */
  long getWorkerBytes(String nodeName) {
    return Objects.requireNonNull(currentMirrorsByNode.get(nodeName)).getWorkerFetchedBytes();
  }

  void setLinkCut(boolean cut) {
    simulation.getNetwork().setPartitioned(siteNodes, centralNodes, cut);
  }

  /** Limits the link from the site to the central nodes. */
  void setBandwidth(long bytesPerSecond) {
    simulation.getNetwork().setBandwidth(siteNodes, centralNodes, bytesPerSecond);
  }

  Replica getReplica(String nodeName) {
    return Objects.requireNonNull(replicas.get(nodeName));
  }

  NodeEnvironment getEnvironment(String nodeName) {
    return Objects.requireNonNull(environments.get(nodeName));
  }

  SiteLog getLog(String nodeName) {
    return Objects.requireNonNull(logs.get(nodeName));
  }

  ReplicaStatus.Group getGroupStatus(String nodeName) {
    return getReplica(nodeName).getStatus().groups().getFirst();
  }

  /** Returns the site's mirror candidate of the given rank. */
  String getCandidate(int rank) {
    return MirrorAssignment.rankCandidates(simulation.getTopology(), SITE, centralNodes.getFirst())
        .get(rank);
  }

  /** Returns the bytes that all mirrors have fetched, divided by the bytes that the site saved. */
  double getLinkAmplification() {
    return mirrors.stream()
            .flatMap(mirror -> mirror.getStatus().trafficByGroup().values().stream())
            .mapToLong(MirrorStatus.Traffic::getTotalBytes)
            .sum()
        / (double) savedBytes;
  }

  /** Returns the live central nodes that read the site's inventories. */
  List<String> listPollingNodes() {
    return currentMirrorsByNode.entrySet().stream()
        .filter(entry -> isLive(entry.getKey()) && !entry.getValue().getStatus().groups().isEmpty())
        .map(Map.Entry::getKey)
        .toList();
  }

  long getSavedBytes() {
    return savedBytes;
  }

  long getSavedEventCount() {
    return savedEventCount;
  }

  long getRefusalCount() {
    return refusalCount;
  }

  /** Writes for durationMs; returns the longest time until a write was on every live replica. */
  long writeFor(long durationMs) {
    invisibleBatches.clear();
    maxFreshnessMs = 0;
    for (int index = 0; index < durationMs / WRITE_INTERVAL_MS; index++) {
      List<String> writers = siteNodes.stream().filter(this::isLive).toList();
      writeBatch(getLog(writers.get(index % writers.size())));
      simulation.runFor(WRITE_INTERVAL_MS);
      invisibleBatches.removeIf(
          batch -> {
            maxFreshnessMs = Math.max(maxFreshnessMs, simulation.getTimeMs() - batch.timeMs());
            return centralNodes.stream()
                .filter(name -> isLive(name) && !slowNodes.contains(name))
                .allMatch(
                    name ->
                        getReplica(name)
                            .getStore()
                            .getCoverage()
                            .contains(batch.stream(), batch.offset()));
          });
    }
    return maxFreshnessMs;
  }

  /** Waits until every live replica is ready and current, and checks the stored event counts. */
  void awaitConvergence(long timeoutMs) {
    long startMs = simulation.getTimeMs();
    simulation.runUntil(
        () ->
            centralNodes.stream()
                .filter(this::isLive)
                .allMatch(
                    name -> getWatermarkMs(name) > startMs && getReplica(name).getStatus().ready()),
        timeoutMs);
    long totalCount = 0;
    for (Shard shard : simulation.getTopology().shards()) {
      List<Long> counts =
          shard.replicas().stream()
              .filter(this::isLive)
              .map(name -> getReplica(name).getStatus().getStoredEventCount())
              .distinct()
              .toList();
      assertThat(counts).hasSize(1);
      totalCount += counts.getFirst();
    }
    assertThat(totalCount).isEqualTo(savedEventCount);
  }

  /** Spreads the event times of later writes over the given time before their saving. */
  void setMaxLatenessMs(long latenessMs) {
    maxLatenessMs = latenessMs;
  }

  /** Gives each replica of the one shard events that the site has deleted from its log long ago. */
  void addHistory(List<Event> events, Coverage coverage) {
    for (String name : centralNodes) {
      ShardStore store = getReplica(name).getStore();
      simulation.await(
          store
              .fold(List.of(EventBatch.of(events)), coverage, Map.of())
              .thenCompose(_ -> store.compact()));
    }
    savedEventCount += events.size();
  }

  void writeBurst(int batchCount) {
    writeBurst(siteNodes.getFirst(), batchCount);
  }

  void writeBurst(String nodeName, int batchCount) {
    for (int index = 0; index < batchCount; index++) {
      writeBatch(getLog(nodeName));
    }
  }

  long getWatermarkMs(String nodeName) {
    return getReplica(nodeName).getStore().getWatermarksMs().getOrDefault(SITE, 0L);
  }

  private boolean isLive(String nodeName) {
    return simulation.getMachine(nodeName).isRunning() && !pausedNodes.contains(nodeName);
  }

  private void writeBatch(SiteLog log) {
    RandomGenerator random = simulation.getRandom();
    List<Event> events =
        Stream.generate(
                () ->
                    Event.builder(
                            Long.toString(random.nextLong()),
                            simulation.getTimeMs()
                                - (maxLatenessMs > 1 ? random.nextLong(maxLatenessMs) : 0),
                            EventType.IMPRESSION,
                            random.nextInt(5))
                        .setSavedAtMs(simulation.getTimeMs())
                        .setPlacement(
                            random
                                .longs(25)
                                .mapToObj(Long::toHexString)
                                .collect(Collectors.joining()))
                        .build())
            .limit(EVENTS_PER_BATCH)
            .toList();
    ByteBuffer batch = BatchCodec.encode(EventBatch.of(events));
    int recordBytes = LogRecord.create(log.getStream(), 0, 0, 0, batch).getSizeBytes();
    var _ =
        log.append(batch, events.size())
            .whenComplete(
                (offset, failure) -> {
                  if (failure == null) {
                    invisibleBatches.add(
                        new SavedBatch(log.getStream(), offset, simulation.getTimeMs()));
                    savedEventCount += events.size();
                    savedBytes += recordBytes;
                  } else {
                    refusalCount++;
                  }
                });
  }
}
