package com.caravel.adrollup.mirror;

import com.caravel.adrollup.log.LogClient;
import com.caravel.adrollup.mirror.WorkerProtocol.PartsResponse;
import com.caravel.adrollup.mirror.WorkerProtocol.ReadPartsRequest;
import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.Rpc;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Ships site logs to shard replicas. A node mirrors a group for as long as replicas ask it to; all
 * of its state, apart from the {@link DiskRegistry}, is in memory and can be rebuilt from the site.
 */
public final class Mirror {
  private final NodeEnvironment environment;
  private final LogClient client;
  private final DiskRegistry disks;
  private final ChunkLoader loader;
  private final MirrorWorker worker;
  private final Map<String, GroupMirror> mirrorsByGroup = new TreeMap<>();
  private final Map<String, MirrorStatus.Traffic> closedTrafficByGroup = new TreeMap<>();
  private final NodeHealth health = new NodeHealth();
  private final ContactTracker contacts = new ContactTracker();
  private volatile MirrorStatus status = new MirrorStatus(List.of(), Map.of(), List.of());
  private boolean maintenanceScheduled;

  public Mirror(NodeEnvironment environment) {
    this.environment = environment;
    client = new LogClient(environment.rpc());
    disks = new DiskRegistry(environment);
    loader = new ChunkLoader(environment, client);
    worker = new MirrorWorker(environment, loader, health, this::computeShare);
  }

  /** Starts serving replicas. Call it once, on any thread. */
  public void start() {
    disks.start();
    worker.start();
    new StandbyConnections(environment).start();
    Rpc rpc = environment.rpc();
    environment
        .topologyStore()
        .addListener(topology -> closeMirrors(mirror -> !mirror.applyTopology(topology)));
    rpc.register(
        MirrorProtocol.READ_FRESH,
        (caller, request) ->
            openMirror(request.body().group()).readFresh(caller.nodeName(), request.body()));
    rpc.register(
        MirrorProtocol.READ_BACKLOG,
        (caller, request) ->
            openMirror(request.body().group()).readBacklog(caller.nodeName(), request.body()));
    rpc.register(WorkerProtocol.FORWARD_PARTS, (_, request) -> forwardParts(request.body()));
    rpc.register(
        MirrorProtocol.PROBE,
        (_, request) ->
            CompletableFuture.completedFuture(
                Message.of(openMirror(request.body().group()).answerProbe(request.body()))));
  }

  public DiskRegistry getDiskRegistry() {
    return disks;
  }

  /** Returns the health of this node, which its replica must keep up to date. */
  public NodeHealth getHealth() {
    return health;
  }

  /** Returns the state as of the last poll. Thread-safe. */
  public MirrorStatus getStatus() {
    return status;
  }

  /** Returns the bytes that this node has fetched as a worker of other mirrors. Thread-safe. */
  public long getWorkerFetchedBytes() {
    return worker.getFetchedBytes();
  }

  private CompletableFuture<Message<PartsResponse>> forwardParts(ReadPartsRequest request) {
    long sessionId = request.parts().sessionId();
    return mirrorsByGroup.values().stream()
        .filter(mirror -> mirror.getSessionId() == sessionId)
        .findFirst()
        .orElseThrow(
            () ->
                ServiceException.unavailable(
                    "unknown_session",
                    "node=%s has no mirror with sessionId=%d"
                        .formatted(environment.nodeName(), sessionId),
                    0))
        .forwardParts(request);
  }

  private GroupMirror openMirror(String groupName) {
    GroupMirror mirror = mirrorsByGroup.get(groupName);
    if (mirror == null) {
      SiteGroup group = environment.topology().findGroup(groupName);
      if (group == null) {
        throw new ServiceException(
            ErrorCategory.NOT_FOUND,
            "unknown_group",
            "group=%s is not in topology version=%d"
                .formatted(groupName, environment.topology().version()));
      }
      mirror = new GroupMirror(environment, client, loader, disks, health, group);
      mirrorsByGroup.put(groupName, mirror);
      mirror.runMaintenance(computeShare(mirror));
      scheduleMaintenance();
    }
    mirror.recordRequest();
    return mirror;
  }

  private void scheduleMaintenance() {
    if (!maintenanceScheduled && !mirrorsByGroup.isEmpty()) {
      maintenanceScheduled = true;
      environment
          .loop()
          .schedule(MirrorSettings.getPollIntervalMs(environment.topology()), this::runMaintenance);
    }
  }

  private void runMaintenance() {
    maintenanceScheduled = false;
    closeMirrors(GroupMirror::isUnused);
    Map<String, MirrorStatus.Traffic> trafficByGroup = new TreeMap<>(closedTrafficByGroup);
    mirrorsByGroup.forEach(
        (_, mirror) -> {
          mirror.runMaintenance(computeShare(mirror));
          trafficByGroup.merge(
              mirror.getGroupName(), mirror.getTraffic(), MirrorStatus.Traffic::plus);
        });
    status =
        new MirrorStatus(
            mirrorsByGroup.values().stream().map(GroupMirror::createStatus).toList(),
            Collections.unmodifiableMap(trafficByGroup),
            contacts.updateContacts(environment.topology(), mirrorsByGroup.values()));
    scheduleMaintenance();
  }

  private void closeMirrors(Predicate<GroupMirror> condition) {
    for (var entries = mirrorsByGroup.entrySet().iterator(); entries.hasNext(); ) {
      var entry = entries.next();
      if (condition.test(entry.getValue())) {
        closedTrafficByGroup.merge(
            entry.getValue().getGroupName(),
            entry.getValue().getTraffic(),
            MirrorStatus.Traffic::plus);
        entry.getValue().close();
        entries.remove();
      }
    }
  }

  private CacheShare computeShare(CacheShare.User user) {
    List<CacheShare.User> users = new ArrayList<>(mirrorsByGroup.values());
    users.addAll(worker.listCacheUsers());
    return CacheShare.computeShare(
        MirrorSettings.getCacheBytes(environment.settings()), user, users);
  }
}
