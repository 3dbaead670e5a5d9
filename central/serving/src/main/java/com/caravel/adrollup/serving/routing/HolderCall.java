package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.engine.schedule.MemoryQuota;
import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.query.admission.FlowKeys;
import com.caravel.adrollup.query.session.SessionErrors;
import com.caravel.adrollup.serving.exchange.ChunkStore;
import com.caravel.adrollup.serving.exchange.SourceOutput;
import com.caravel.adrollup.serving.placement.TableSlot;
import com.caravel.adrollup.serving.routing.TableProtocol.Action;
import com.caravel.adrollup.serving.routing.TableProtocol.ScanResponse;
import com.caravel.adrollup.serving.routing.TableProtocol.TableInput;
import com.caravel.adrollup.serving.routing.TableProtocol.TableScan;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.Timer;
import com.caravel.adrollup.transport.WorkerPool;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * One scan, on the first of some nodes that can answer it. It tries the next node when one fails,
 * and also, within the session's budget of hedges, when one is silent or late. If all fail, the
 * report starts again. Confined to the event loop.
 */
final class HolderCall {
  private static final String MEMORY_EXCEEDED = "query_memory_exceeded";
  private static final long MIN_RETRY_DELAY_MS = 25;
  private static final long MAX_RETRY_DELAY_MS = 200;
  private static final int MAX_MEMORY_RETRY_COUNT = 25;

  private final ReportRoute route;
  private final NodeEnvironment environment;
  private final ScanRound round;
  private final @Nullable TableSlot slot;
  private final ByteBuffer payload;
  private final List<String> nodeNames;
  private final Queue<String> remainingNodes;
  private final List<ScanAttempt> attempts = new ArrayList<>();
  private final CompletableFuture<ByteBuffer> output = new CompletableFuture<>();

  /** The fewest days that a node could not confirm; empty if none has said so. */
  private List<Long> unconfirmedDays = List.of();

  private @Nullable ServiceException overload;
  private int retryCount;
  private Timer timer = () -> {};

  private HolderCall(
      ReportRoute route,
      ScanRound round,
      List<String> nodeNames,
      @Nullable TableSlot slot,
      ByteBuffer payload) {
    this.route = route;
    this.round = round;
    this.slot = slot;
    this.payload = payload;
    environment = route.context().environment();
    this.nodeNames = nodeNames;
    remainingNodes = new ArrayDeque<>(nodeNames);
  }

  /** Runs a scan of {@code round} on {@code nodeNames}, which is not empty, best first. */
  static CompletableFuture<SourceOutput> runScan(
      ReportRoute route,
      ScanRound round,
      List<String> nodeNames,
      TableInput input,
      List<ByteBuffer> deltas) {
    EventLoop loop = route.context().environment().loop();
    round.timing().addScan();
    long deltaBytes = deltas.stream().mapToLong(ByteBuffer::remaining).sum();
    return TableProtocol.SCAN_CODEC
        .encodeValue(
            loop, WorkerPool.QUERY, new TableScan(round.request(), input, deltas), deltaBytes)
        .thenCompose(
            payload -> new HolderCall(route, round, nodeNames, input.slot(), payload).startCall())
        .thenCompose(encoded -> SourceOutput.CODEC.decodeValue(loop, WorkerPool.QUERY, encoded))
        .thenApply(
            result -> {
              round.timing().recordAnswer();
              route
                  .session()
                  .countResult(
                      route
                          .context()
                          .queries()
                          .getGroupOperation()
                          .estimateResultBytes(result.groups()));
              return result;
            });
  }

  private CompletableFuture<ByteBuffer> startCall() {
    if (route.session().getCancellation().isCancelled()) {
      throw SessionErrors.createCancelledError();
    }
    // The listener lives as long as the session, and must keep neither request nor response.
    AtomicReference<@Nullable HolderCall> pendingCall = new AtomicReference<>(this);
    route
        .session()
        .getCancellation()
        .addListener(
            () ->
                Optional.ofNullable(pendingCall.get())
                    .ifPresent(
                        call ->
                            call.output.completeExceptionally(
                                SessionErrors.createCancelledError())));
    route.session().recordFirstCall();
    scheduleTick();
    startAttempt();
    return output.whenComplete(
        (_, _) -> {
          timer.cancel();
          pendingCall.set(null);
          List.copyOf(attempts)
              .forEach(attempt -> attempt.abortScan(SessionErrors.createCancelledError()));
        });
  }

  private void startAttempt() {
    ScanAttempt attempt = new ScanAttempt(environment, remainingNodes.remove(), payload);
    attempts.add(attempt);
    environment
        .loop()
        .haltOnFailure(
            attempt.response.handle(
                (response, failure) -> {
                  attempts.remove(attempt);
                  if (output.isDone()) {
                    return false;
                  }
                  if (failure == null) {
                    handleResponse(attempt.nodeName, response);
                  } else {
                    handleFailure(attempt.nodeName, Futures.unwrap(failure));
                  }
                  return true;
                }));
  }

  private void handleResponse(String nodeName, Message<ScanResponse> response) {
    List<Long> days = response.body().unconfirmedDays();
    if (days.isEmpty()) {
      output.complete(response.payload());
      return;
    }
    route.context().directory().removeEntry(nodeName, Objects.requireNonNull(slot));
    if (unconfirmedDays.isEmpty() || days.size() < unconfirmedDays.size()) {
      unconfirmedDays = days;
    }
    tryNextNode("node=%s lacks tables".formatted(nodeName));
  }

  private void handleFailure(String nodeName, Throwable failure) {
    String reason = "the scan on node=%s failed: %s".formatted(nodeName, failure);
    if (!(failure instanceof ServiceException error)) {
      route.context().state().recordTimeout(nodeName);
      route.exclusions().nodes.add(nodeName);
      tryNextNode(reason);
    } else if (error.getCode().equals(ChunkStore.CHUNK_UNAVAILABLE)) {
      output.completeExceptionally(route.restartReport(reason));
    } else if (error.getCategory() == ErrorCategory.UNAVAILABLE) {
      route.exclusions().nodes.add(nodeName);
      tryNextNode(reason);
    } else if (error.getCategory() == ErrorCategory.OVERLOADED) {
      overload = error;
      tryNextNode(reason);
    } else if (error.getCategory() == ErrorCategory.TOO_LARGE
        && !error.getCode().equals(MEMORY_EXCEEDED)) {
      failReport(error);
    } else {
      route.exclusions().allTables = true;
      output.completeExceptionally(route.restartReport(reason));
    }
  }

  /** An overload is passed on, because the shards would need more time than the holder. */
  private void tryNextNode(String reason) {
    if (!attempts.isEmpty()) {
      return;
    }
    if (!remainingNodes.isEmpty()) {
      route.session().recordFailover();
      startAttempt();
    } else if (overload != null && canRetryAfter(overload)) {
      overload = null;
      remainingNodes.addAll(nodeNames);
      environment
          .loop()
          .schedule(Math.min(MAX_RETRY_DELAY_MS, MIN_RETRY_DELAY_MS * retryCount), this::retryScan);
    } else if (overload != null) {
      failReport(overload);
    } else if (unconfirmedDays.isEmpty()) {
      output.completeExceptionally(route.restartReport(reason));
    } else {
      output.completeExceptionally(route.rejectDays(round.request().query(), unconfirmedDays));
    }
  }

  /** Other scans soon free memory, and a refusal would discard an exchange's earlier passes. */
  private boolean canRetryAfter(ServiceException error) {
    return (error.getCode().equals(MemoryQuota.EXHAUSTED)
            || round.request().parameters().priorCostMs() > 0)
        && retryCount++ < MAX_MEMORY_RETRY_COUNT;
  }

  private void retryScan() {
    if (!output.isDone()) {
      startAttempt();
    }
  }

  private void failReport(ServiceException error) {
    route.session().closeTargets(error);
    output.completeExceptionally(error);
  }

  private void scheduleTick() {
    timer = environment.loop().schedule(ScanAttempt.TICK_MS, this::handleTick);
  }

  private void handleTick() {
    scheduleTick();
    List.copyOf(attempts).forEach(ScanAttempt::handleTick);
    // The chunks of a second output would take memory until they expire.
    if (!output.isDone()
        && attempts.size() == 1
        && !remainingNodes.isEmpty()
        && round.request().parameters().action() != Action.STORE
        && needsHedge(attempts.getFirst(), remainingNodes.element())
        && route.session().tryAcquireHedge()) {
      startAttempt();
    }
  }

  /**
   * Partitions differ in size, so a late scan may be on a fast node. A costly one is repeated only
   * on a node that is known to be faster, and a cheap one on any that is not known to be slower.
   */
  private boolean needsHedge(ScanAttempt attempt, String candidate) {
    if (route.context().isSuspect(candidate)) {
      return false;
    }
    ReportQuery query = round.request().query();
    List<String> tieOrder =
        FlowKeys.isSimpleFlow(FlowKeys.getFlowKey(query))
            ? List.of(candidate, attempt.nodeName)
            : List.of(attempt.nodeName, candidate);
    return attempt.isSilent()
        || (round.timing().isLate()
            && !attempt.isProgressing()
            && route.context().queries().rankNodes(tieOrder, query).getFirst().equals(candidate));
  }
}
