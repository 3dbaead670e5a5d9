package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.query.settings.QuerySettings;
import com.caravel.adrollup.serving.routing.TableProtocol.ScanId;
import com.caravel.adrollup.serving.routing.TableProtocol.ScanResponse;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;

/**
 * One scan on one node. It may take as long as the report, so probes tell whether the node still
 * works on it. Ticks are counted, not timed, so that a pause of this node fails no scan. Confined
 * to the event loop.
 */
final class ScanAttempt {
  static final long TICK_MS = 50;

  private static final int TICKS_PER_PROBE = 4;

  /** A probe that is unanswered for this many ticks justifies a hedge. */
  private static final int SILENT_TICK_COUNT = 2;

  private static final int MIN_FAILURE_TICK_COUNT = 16;

  /** A failure discards the scan's work, so an older scan tolerates a longer silence. */
  private static final int SILENCE_AGE_DIVISOR = 4;

  final String nodeName;
  final CompletableFuture<Message<ScanResponse>> response = new CompletableFuture<>();

  private final NodeEnvironment environment;
  private final ScanId scanId;
  private int tickCount;
  private boolean isProgressing;

  /** The ticks since the oldest probe that has not shown the scan, or -1. */
  private int unconfirmedTickCount = -1;

  /** Sends {@code payload}, which is an encoded scan, to {@code nodeName}. */
  ScanAttempt(NodeEnvironment environment, String nodeName, ByteBuffer payload) {
    this.environment = environment;
    this.nodeName = nodeName;
    scanId = new ScanId(environment.random().nextLong());
    long timeoutMs = environment.settings().getMillis(QuerySettings.BACKGROUND_QUERY_TIMEOUT);
    var _ =
        environment
            .rpc()
            .call(
                nodeName,
                Lane.QUERY,
                TableProtocol.SCAN,
                new Message<>(scanId, payload.duplicate()),
                timeoutMs)
            .handle(
                (message, failure) ->
                    failure == null
                        ? response.complete(message)
                        : response.completeExceptionally(failure));
  }

  /** Probes the node, or fails the attempt if it has been silent for too long. */
  void handleTick() {
    if (unconfirmedTickCount >= 0
        && ++unconfirmedTickCount
            > Math.max(MIN_FAILURE_TICK_COUNT, tickCount / SILENCE_AGE_DIVISOR)) {
      abortScan(
          new TimeoutException(
              "node=%s has not reported the scan for %d ms"
                  .formatted(nodeName, unconfirmedTickCount * TICK_MS)));
    } else if (tickCount++ % TICKS_PER_PROBE == 0) {
      unconfirmedTickCount = Math.max(0, unconfirmedTickCount);
      sendProbe();
    }
  }

  /**
   * Returns whether the scan has worked at half the speed of one thread or more, until its last
   * answered probe. It is then late because of its size, and no other node would end it sooner.
   */
  boolean isProgressing() {
    return isProgressing;
  }

  private void sendProbe() {
    long ageMs = tickCount * TICK_MS;
    var _ =
        environment
            .rpc()
            .call(
                nodeName,
                Lane.CONTROL,
                TableProtocol.PROBE,
                Message.of(scanId),
                TableProtocol.LEASE_MS)
            .thenAccept(
                state -> {
                  if (state.body().running()) {
                    unconfirmedTickCount = -1;
                    isProgressing = 2 * state.body().workMs() >= ageMs;
                  }
                });
  }

  boolean isSilent() {
    return unconfirmedTickCount >= Math.max(SILENT_TICK_COUNT, tickCount / SILENCE_AGE_DIVISOR);
  }

  void abortScan(Throwable cause) {
    if (response.completeExceptionally(cause)) {
      // If this request is lost, the lease ends the scan.
      var _ =
          environment
              .rpc()
              .call(
                  nodeName,
                  Lane.QUERY,
                  TableProtocol.CANCEL,
                  Message.of(scanId),
                  TableProtocol.LEASE_MS);
    }
  }
}
