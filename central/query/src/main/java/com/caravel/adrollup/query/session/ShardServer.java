package com.caravel.adrollup.query.session;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.query.admission.AdmissionController;
import com.caravel.adrollup.query.admission.AdmissionErrors;
import com.caravel.adrollup.query.session.ShardProtocol.Activity;
import com.caravel.adrollup.query.session.ShardProtocol.CallRequest;
import com.caravel.adrollup.query.session.ShardProtocol.CallResponse;
import com.caravel.adrollup.query.session.ShardProtocol.CallResult;
import com.caravel.adrollup.query.session.ShardProtocol.ChunkRequest;
import com.caravel.adrollup.query.session.ShardProtocol.NodeState;
import com.caravel.adrollup.query.session.ShardProtocol.ProbeRequest;
import com.caravel.adrollup.query.session.ShardProtocol.ProbeResponse;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.MemoryBudget;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.Rpc;
import com.caravel.adrollup.transport.WorkerPool;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves {@link ShardProtocol} on a central node. Confined to the event loop. */
final class ShardServer {
  private static final long MAX_NORMAL_WRITE_DELAY_MS = 1_000;

  private static final int MAX_SESSIONS = 16_384;
  private static final int BUSY_SESSION_COUNT = 3;
  private static final long EXPIRY_INTERVAL_MS = 1_000;
  private static final long WARM_UP_PENALTY_MS = 1_000;

  /** The least slowdown of a node that has found itself slow. It suffices for forwarding. */
  private static final double SLOW_NODE_SLOWDOWN = 3;

  private static final long WATERMARK_LIFETIME_MS = 20;

  private final NodeEnvironment environment;
  private final Supplier<StoreSnapshot> snapshotSupplier;
  private final AdmissionController admission;
  private final Function<CallRequest, ClusterSession> subtreeFactory;
  private final Map<String, ShardOperation<?, ?>> operationsByName = new HashMap<>();
  private final Map<Long, ShardSession> sessionsById = new LinkedHashMap<>();
  private final Map<Long, Integer> sessionCountByFlow = new HashMap<>();
  private final BusyFlows busyFlows;
  private ReadListener readListener = ReadListener.NONE;
  private final Slowdown slowdown;
  private @Nullable Map<String, Long> watermarkMsByGroup;
  private long watermarkExpiryMs;
  private BooleanSupplier slowCheck = () -> false;
  private boolean warmingUp;

  private boolean expiryScheduled;

  ShardServer(
      NodeEnvironment environment,
      Supplier<StoreSnapshot> snapshotSupplier,
      AdmissionController admission,
      Function<CallRequest, ClusterSession> subtreeFactory) {
    this.environment = environment;
    this.snapshotSupplier = snapshotSupplier;
    this.admission = admission;
    this.subtreeFactory = subtreeFactory;
    busyFlows = new BusyFlows(environment.clock());
    slowdown = new Slowdown(environment.clock());
    Rpc rpc = environment.rpc();
    rpc.register(
        ShardProtocol.CALL,
        (_, request) -> serveCall(getOperation(request.body().operation()), request));
    rpc.register(
        ShardProtocol.READ_CHUNK,
        (_, request) ->
            CompletableFuture.completedFuture(
                new Message<>(new Empty(), readChunk(request.body()))));
    rpc.register(
        ShardProtocol.PROBE,
        (_, request) -> CompletableFuture.completedFuture(Message.of(serveProbe(request.body()))));
    rpc.register(
        ShardProtocol.CLOSE,
        (_, request) -> {
          closeSession(request.body().sessionId());
          return CompletableFuture.completedFuture(Empty.MESSAGE);
        });
  }

  void setReadListener(ReadListener listener) {
    readListener = listener;
  }

  void setWarmingUp(boolean warmingUp) {
    if (warmingUp) {
      admission.recordColdStart();
    }
    this.warmingUp = warmingUp;
  }

  void setSlowCheck(BooleanSupplier check) {
    slowCheck = check;
  }

  double getSlowdown() {
    return Math.max(slowdown.getFactor(), slowCheck.getAsBoolean() ? SLOW_NODE_SLOWDOWN : 0);
  }

  NodeState getState() {
    long nowMs = environment.clock().getMonotonicMs();
    if (nowMs >= watermarkExpiryMs || watermarkMsByGroup == null) {
      watermarkExpiryMs = nowMs + WATERMARK_LIFETIME_MS;
      try (StoreSnapshot snapshot = snapshotSupplier.get()) {
        watermarkMsByGroup = snapshot.getWatermarksMs();
      } catch (ServiceException _) {
        watermarkMsByGroup = null;
      }
    }
    // A session may have to wait for a flush, so coordinators should prefer the peers of a slow
    // disk.
    long diskDelayMs =
        Math.max(0, environment.disk().getWriteDelayMs() - MAX_NORMAL_WRITE_DELAY_MS);
    return new NodeState(
        watermarkMsByGroup,
        admission.getLoad(),
        diskDelayMs + (warmingUp ? WARM_UP_PENALTY_MS : 0),
        getSlowdown(),
        busyFlows.listFlows());
  }

  void registerOperation(ShardOperation<?, ?> operation) {
    operationsByName.put(operation.getName(), operation);
  }

  /** Runs a call of this node's own coordinator, without encoding. */
  <P, R> CompletableFuture<CallResult<R>> callLocally(
      CallRequest header, ShardOperation<P, R> operation, ShardRequest<P> request) {
    ShardSession session = getOrOpenSession(header);
    return closeOnFailure(session, () -> session.getSource().runOperation(operation, request))
        .thenApply(
            result -> {
              boolean keepOpen =
                  header.keepsSessionOpen() || operation.needsFurtherCalls(request, result);
              return new CallResult<>(
                  session.getSnapshotInfo(), retainSession(session, keepOpen), result);
            });
  }

  void closeSession(long sessionId) {
    ShardSession session = sessionsById.get(sessionId);
    if (session != null) {
      closeSession(session);
    }
  }

  private void closeSession(ShardSession session) {
    if (sessionsById.remove(session.getSessionId(), session)) {
      sessionCountByFlow.computeIfPresent(
          session.getFlowKey(), (_, count) -> count == 1 ? null : count - 1);
      session.getSource().close();
    }
  }

  int getSessionCount() {
    return sessionsById.size();
  }

  private <P, R> CompletableFuture<Message<CallResponse>> serveCall(
      ShardOperation<P, R> operation, Message<CallRequest> message) {
    ShardSession session = getOrOpenSession(message.body());
    return closeOnFailure(
        session,
        () ->
            operation
                .getRequestCodec()
                .decodeValue(environment.loop(), WorkerPool.QUERY, message.payload())
                .thenCompose(request -> runCall(session, message.body(), operation, request)));
  }

  private <P, R> CompletableFuture<Message<CallResponse>> runCall(
      ShardSession session,
      CallRequest header,
      ShardOperation<P, R> operation,
      ShardRequest<P> request) {
    return session
        .getSource()
        .runOperation(operation, request)
        .thenCompose(
            result -> {
              boolean keepOpen =
                  header.keepsSessionOpen() || operation.needsFurtherCalls(request, result);
              long resultBytes = operation.estimateResultBytes(result);
              return operation
                  .getResultCodec()
                  .encodeValue(environment.loop(), WorkerPool.QUERY, result, resultBytes)
                  .thenApply(encodedResult -> createResponse(session, encodedResult, keepOpen));
            });
  }

  private Message<CallResponse> createResponse(
      ShardSession session, ByteBuffer encodedResult, boolean keepOpen) {
    int resultBytes = encodedResult.remaining();
    checkUnsentMemory(session, resultBytes);
    int resultId = session.addResult(encodedResult);
    ByteBuffer firstChunk = Objects.requireNonNull(session.readChunk(resultId, 0));
    return new Message<>(
        new CallResponse(
            session.getSnapshotInfo(),
            retainSession(session, keepOpen || firstChunk.remaining() < resultBytes),
            resultId,
            resultBytes,
            getState()),
        firstChunk);
  }

  /**
   * Refuses a large result while those of other sessions fill the memory, as when their coordinator
   * is paused. Background work sizes its own results, and cannot be repeated in part.
   */
  private void checkUnsentMemory(ShardSession session, int resultBytes) {
    if (resultBytes <= ShardProtocol.CHUNK_BYTES || session.isBackground()) {
      return;
    }
    long otherBytes =
        sessionsById.values().stream().mapToLong(ShardSession::getUnsentBytes).sum()
            - session.getUnsentBytes();
    if (otherBytes > 0 && otherBytes + resultBytes > MemoryBudget.UNSENT_RESULTS.getBytes()) {
      throw SessionErrors.createMemoryError(environment.nodeName(), "unsent results");
    }
  }

  private ByteBuffer readChunk(ChunkRequest request) {
    ByteBuffer chunk =
        getSession(request.sessionId(), request.snapshotId())
            .readChunk(request.resultId(), request.offset());
    if (chunk == null) {
      throw SessionErrors.createSessionLostError(
          environment.nodeName(), "resultId=" + request.resultId() + " is unknown");
    }
    return chunk;
  }

  private ProbeResponse serveProbe(ProbeRequest request) {
    List<Activity> activities = new ArrayList<>();
    for (long sessionId : request.sessionIds()) {
      ShardSession session = sessionsById.get(sessionId);
      activities.add(
          session == null
              ? Activity.NONE
              : session.renewLease(environment.clock().getMonotonicMs()));
    }
    slowdown.addSamples(request.samples());
    return new ProbeResponse(getState(), activities);
  }

  private ShardSession getOrOpenSession(CallRequest request) {
    slowdown.addSamples(request.samples());
    if (request.snapshotId() != ShardProtocol.NEW_SNAPSHOT) {
      return getSession(request.sessionId(), request.snapshotId());
    }
    if (sessionsById.size() >= MAX_SESSIONS) {
      throw AdmissionErrors.createOverloadError(
          "node=" + environment.nodeName() + " serves " + MAX_SESSIONS + " queries", 0);
    }
    scheduleExpiry();
    return sessionsById.computeIfAbsent(request.sessionId(), _ -> createSession(request));
  }

  private ShardSession createSession(CallRequest request) {
    ShardSession session =
        new ShardSession(
            request,
            environment.random().nextLong() | 1,
            createSource(request),
            environment.clock().getMonotonicMs());
    if (sessionCountByFlow.merge(session.getFlowKey(), 1, Integer::sum) >= BUSY_SESSION_COUNT) {
      busyFlows.addFlow(session.getFlowKey());
    }
    return session;
  }

  private SessionSource createSource(CallRequest request) {
    if (request.shards().size() > 1 || !request.peers().isEmpty()) {
      return new SubtreeSource(subtreeFactory.apply(request));
    }
    HashRange expectedRange = request.shards().getFirst().range();
    if (environment.topology().shards().stream()
        .noneMatch(
            shard ->
                shard.range().equals(expectedRange)
                    && shard.replicas().contains(environment.nodeName()))) {
      throw ServiceException.unavailable(
          "wrong_shard",
          "The node is not a replica of range=" + expectedRange,
          ShardProtocol.RETRY_AFTER_MS);
    }
    return new SnapshotSource(
        environment,
        snapshotSupplier,
        readListener,
        admission,
        request,
        () -> closeSession(request.sessionId()));
  }

  private ShardSession getSession(long sessionId, long snapshotId) {
    ShardSession session = sessionsById.get(sessionId);
    if (session == null || session.getSnapshotId() != snapshotId) {
      throw SessionErrors.createSessionLostError(environment.nodeName(), "the session has ended");
    }
    return session;
  }

  private ShardOperation<?, ?> getOperation(String name) {
    ShardOperation<?, ?> operation = operationsByName.get(name);
    if (operation == null) {
      throw ServiceException.unavailable(
          "endpoint_unavailable",
          "The node does not serve operation=" + name,
          ShardProtocol.RETRY_AFTER_MS);
    }
    return operation;
  }

  /** Closes {@code session} unless {@code keepOpen}, which it returns. */
  private boolean retainSession(ShardSession session, boolean keepOpen) {
    if (!keepOpen) {
      closeSession(session);
    }
    return keepOpen;
  }

  private <T> CompletableFuture<T> closeOnFailure(
      ShardSession session, Callable<CompletableFuture<T>> action) {
    return Futures.invokeSafely(action)
        .whenComplete((_, failure) -> retainSession(session, failure == null));
  }

  private void scheduleExpiry() {
    if (!expiryScheduled) {
      expiryScheduled = true;
      environment.loop().schedule(EXPIRY_INTERVAL_MS, this::closeExpiredSessions);
    }
  }

  private void closeExpiredSessions() {
    expiryScheduled = false;
    long nowMs = environment.clock().getMonotonicMs();
    sessionsById.values().stream()
        .filter(session -> session.isExpired(nowMs))
        .toList()
        .forEach(this::closeSession);
    if (!sessionsById.isEmpty()) {
      scheduleExpiry();
    }
  }
}
