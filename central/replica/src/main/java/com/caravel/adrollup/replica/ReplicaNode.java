package com.caravel.adrollup.replica;

import com.caravel.adrollup.log.LogProtocol;
import com.caravel.adrollup.mirror.CoverageDelta;
import com.caravel.adrollup.mirror.MirrorProtocol;
import com.caravel.adrollup.mirror.MirrorSettings;
import com.caravel.adrollup.mirror.NodeHealth;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.replica.ReplicaProtocol.StateRequest;
import com.caravel.adrollup.replica.ReplicaProtocol.StateResponse;
import com.caravel.adrollup.store.DamagedDay;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.transport.MemoryBudget;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Connects the parts of a replica whose store is open, and drives their timers. Event loop only.
 */
final class ReplicaNode {
  private final ReplicaContext context;
  private final Consumer<ReplicaStatus> statusListener;
  private final Map<String, PeerMonitor> peersByNode = new TreeMap<>();
  private final Map<String, GroupSubscription> subscriptionsByGroup = new TreeMap<>();
  private final WatermarkTracker watermarks;
  private final HandoffLog handoffLog;
  private final HandoffReader handoffReader;
  private final LagMonitor lagMonitor;
  private final FoldQueue foldQueue;
  private final CatchUp catchUp;
  private final AntiEntropy antiEntropy;
  private final SnapshotServer snapshotServer;
  private final ReleaseReporter releaseReporter;
  private final RetentionEnforcer retentionEnforcer;
  private final SealCoordinator sealCoordinator;
  private final CoverageDelta.Encoder encoder;

  ReplicaNode(
      ReplicaContext context,
      ClockCorrections corrections,
      ExpiryRecorder expiryRecorder,
      NodeHealth health,
      Consumer<ReplicaStatus> statusListener) {
    this.context = context;
    this.statusListener = statusListener;
    watermarks = new WatermarkTracker(context, corrections);
    handoffLog = new HandoffLog(context, peersByNode.values(), MemoryBudget.REPAIRS.getBytes() / 2);

    foldQueue =
        new FoldQueue(
            context,
            watermarks,
            handoffLog,
            ReplicaSettings.getFoldMemoryBytes(context.environment().settings()));
    lagMonitor =
        new LagMonitor(context, peersByNode.values(), health, foldQueue.getDecodingSpeed());
    catchUp = new CatchUp(context, peersByNode.values(), this::publishStatus);
    antiEntropy = new AntiEntropy(context, peersByNode.values(), foldQueue, catchUp);
    handoffReader = new HandoffReader(context, peersByNode.values(), foldQueue, antiEntropy);
    snapshotServer = new SnapshotServer(context);
    releaseReporter = new ReleaseReporter(context, peersByNode.values());
    retentionEnforcer = new RetentionEnforcer(context, expiryRecorder);
    // A child seals and archives days during its copy, because they may not all fit on its disk.
    sealCoordinator = new SealCoordinator(context, () -> catchUp.isReady() || context.isJoining());
    encoder = new CoverageDelta.Encoder(context.environment());
  }

  void start() {
    NodeEnvironment environment = context.environment();
    environment
        .rpc()
        .register(
            ReplicaProtocol.GET_STATE,
            (_, request) -> {
              context.checkIntact();
              return CompletableFuture.completedFuture(Message.of(describeState(request.body())));
            });
    environment
        .rpc()
        .register(
            ReplicaProtocol.POLL_STATE,
            (_, request) ->
                CompletableFuture.completedFuture(Message.of(answerPoll(request.body()))));
    environment
        .rpc()
        .register(
            ReplicaProtocol.READ_HANDOFF, (_, request) -> handoffLog.readBatches(request.body()));
    environment.rpc().register(MirrorProtocol.GET_RELEASABLE, releaseReporter);
    environment
        .rpc()
        .register(
            LogProtocol.GET_CENTRAL_TIME,
            (_, _) -> CompletableFuture.completedFuture(Message.of(readCentralTime())));
    snapshotServer.start();
    sealCoordinator.start();
    environment.topologyStore().addListener(this::applyTopology);
    applyTopology(environment.topology());
    runMaintenance();
  }

  /** Thread-safe. */
  ReplicaContext getContext() {
    return context;
  }

  /** Thread-safe. */
  boolean isAnswering() {
    return catchUp.isAnswering();
  }

  /** Thread-safe. */
  @Nullable String getLagReason() {
    return lagMonitor.getLagReason();
  }

  long getHandoffBatchCount() {
    return handoffReader.getBatchCount();
  }

  /** Thread-safe. */
  StoreSnapshot pinSnapshot() {
    foldQueue.getBacklogLimiter().recordQuery();
    return context.store().pinSnapshot(watermarks::limitWatermarkMs);
  }

  private void applyTopology(Topology topology) {
    updatePeers(topology);
    GroupSubscription.updateSubscriptions(
        context,
        subscriptionsByGroup,
        group ->
            new GroupSubscription(
                context,
                group,
                foldQueue,
                watermarks,
                antiEntropy,
                handoffReader,
                peersByNode.values()));
  }

  private void updatePeers(Topology topology) {
    Shard shard = topology.findShard(context.shardId());
    if (shard == null) {
      peersByNode.clear();
      return;
    }
    Shard parent = topology.findParent(shard);
    List<String> nodeNames = new ArrayList<>(shard.getPeers(context.environment().nodeName()));
    nodeNames.addAll(parent == null ? List.of() : parent.replicas());
    peersByNode.keySet().retainAll(nodeNames);
    nodeNames.forEach(
        nodeName ->
            peersByNode.computeIfAbsent(
                nodeName,
                _ ->
                    new PeerMonitor(
                        context, watermarks, nodeName, shard.replicas().contains(nodeName))));
  }

  private void runMaintenance() {
    watermarks.discardFutureTimes();
    peersByNode.values().forEach(peer -> peer.runMaintenance(this::updateRecovery));
    subscriptionsByGroup.values().forEach(GroupSubscription::runMaintenance);
    foldQueue.resumeDeferred();
    foldQueue.getBacklogLimiter().runMaintenance();
    snapshotServer.runMaintenance();
    releaseReporter.runMaintenance();
    retentionEnforcer.runMaintenance();
    handoffLog.runMaintenance(
        foldQueue
            .getUndecodable()
            .union(foldQueue.getUnsupported())
            .union(context.environment().topology().getLostCoverage()));
    lagMonitor.runMaintenance(catchUp.isAnswering());
    updateRecovery();
    publishStatus();
    context
        .getLoop()
        .schedule(
            MirrorSettings.getPollIntervalMs(context.environment().topology()),
            this::runMaintenance);
  }

  private LogProtocol.CentralTime readCentralTime() {
    return new LogProtocol.CentralTime(
        context.environment().clock().getWallTimeMs(),
        watermarks.getValidWatermarksMs().values().stream().reduce(0L, Math::max));
  }

  private void updateRecovery() {
    if (!catchUp.isReady()) {
      catchUp.updatePhase(
          context.environment().topology().getReportedGroups().stream()
              .map(group -> subscriptionsByGroup.get(group.name()))
              .allMatch(subscription -> subscription != null && subscription.hasFreshWatermark()));
    }
    antiEntropy.runMaintenance(subscriptionsByGroup);
    handoffReader.runMaintenance();
  }

  private ReplicaProtocol.PollResponse answerPoll(StateRequest request) {
    context.checkReadable();
    return new ReplicaProtocol.PollResponse(
        describeState(request),
        context.isCorrupt(),
        context.store().listDamagedDays().stream().map(DamagedDay::dayStartMs).toList(),
        watermarks.readMeasuredClocksMs(),
        watermarks.readSuspectedCorrections(),
        handoffLog.getCoverage(),
        lagMonitor.createReport());
  }

  private StateResponse describeState(StateRequest request) {
    // All three only grow, so in this order the response never overstates a watermark or
    // durability.
    Map<String, Long> watermarksMs = watermarks.getValidWatermarksMs();
    Coverage durable = context.store().getDurableCoverage();
    Coverage coverage = context.store().getCoverage();
    return new StateResponse(
        catchUp.isReady(),
        encoder.encodeCoverage(coverage, request.baseId()),
        coverage.difference(durable),
        watermarksMs,
        catchUp.getInitialCoverage(),
        watermarks.getClockCorrections());
  }

  private void publishStatus() {
    statusListener.accept(
        new ReplicaStatus(
            context.shardId(),
            catchUp.isAnswering(),
            catchUp.isReady(),
            catchUp.describeWait(),
            subscriptionsByGroup.values().stream().map(GroupSubscription::createStatus).toList(),
            peersByNode.values().stream().map(PeerMonitor::createStatus).toList(),
            antiEntropy.createStatus(),
            antiEntropy.getCompletedRepairCount(),
            sealCoordinator.createStatus(),
            null));
  }
}
