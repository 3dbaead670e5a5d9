package com.caravel.adrollup.transport.netty;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLPeerUnverifiedException;

/** The end of a connection that sends requests, and matches responses to them in any order. */
final class OutboundConnection extends Connection {
  /** The interval at which an idle connection is pinged. */
  static final int KEEPALIVE_TICKS = 30;

  private static final int PING_AFTER_TICKS = 3;
  private static final int SILENCE_LIMIT_TICKS = 10;

  private record PendingRequest(CompletableFuture<ByteBuffer> result, Future<?> timeout) {}

  private final String peerName;
  private final ScheduledExecutorService loop;
  private final PeerLink link;
  private final Map<Long, PendingRequest> pendingRequests = new LinkedHashMap<>();
  private long lastRequestId;
  private int unansweredTicks;

  OutboundConnection(
      NetworkLimits limits,
      PeerDirectory directory,
      String peerName,
      ScheduledExecutorService loop,
      PeerLink link) {
    super(limits, directory);
    this.peerName = peerName;
    this.loop = loop;
    this.link = link;
  }

  void sendRequest(List<ByteBuffer> request, long timeoutMs, CompletableFuture<ByteBuffer> result)
      throws IOException {
    if (pendingRequests.size() >= limits.maxPendingRequests()) {
      throw new IOException(
          "node=%s has %d unanswered requests".formatted(peerName, pendingRequests.size()));
    }
    long requestId = ++lastRequestId;
    FrameQueue.Entry entry = queue.addMessage(Frame.Type.REQUEST, requestId, request);
    Runnable expireRequest =
        () -> {
          pendingRequests.remove(requestId);
          queue.removeIfUnsent(entry);
          result.completeExceptionally(
              new TimeoutException(
                  "node=%s did not answer within timeoutMs=%d".formatted(peerName, timeoutMs)));
        };
    pendingRequests.put(
        requestId,
        new PendingRequest(result, loop.schedule(expireRequest, timeoutMs, TimeUnit.MILLISECONDS)));
    expectAnswer();
    scheduleFlush();
  }

  @Override
  void onAuthenticated(String authenticatedName) throws IOException {
    if (!authenticatedName.equals(peerName)) {
      throw new SSLPeerUnverifiedException("Its address is served by node=" + authenticatedName);
    }
    link.recordAuthentication();
  }

  @Override
  void onFrame(Frame frame) throws IOException {
    if (frame.type() == Frame.Type.REQUEST || frame.type() == Frame.Type.PING) {
      throw new IOException("The called node sent a frame of type=" + frame.type());
    }
    link.recordSuccess();
    PendingRequest request =
        frame.type() == Frame.Type.PONG ? null : pendingRequests.remove(frame.requestId());
    unansweredTicks = pendingRequests.isEmpty() ? 0 : 1;
    if (request != null) {
      request.timeout().cancel(false);
      if (frame.type() == Frame.Type.RESPONSE) {
        request.result().complete(frame.content());
      } else {
        request
            .result()
            .completeExceptionally(
                new IOException(
                    "Request failed on node=%s: %s"
                        .formatted(peerName, StandardCharsets.UTF_8.decode(frame.content()))));
      }
    }
  }

  @Override
  void checkLiveness() throws IOException {
    // The count outlives requests that time out, so short timeouts cannot hide a dead connection.
    int unresponsiveTicks = unansweredTicks == 0 ? 0 : Math.min(unansweredTicks++, ticksSinceRead);
    if (unresponsiveTicks > SILENCE_LIMIT_TICKS) {
      throw new IOException(
          "It sent nothing for %d ms".formatted(SILENCE_LIMIT_TICKS * limits.tickMs()));
    }
    if (unresponsiveTicks >= PING_AFTER_TICKS || ticksSinceWrite >= KEEPALIVE_TICKS) {
      expectAnswer();
      sendSignal(Frame.Type.PING);
    }
  }

  @Override
  void onClosed(Throwable cause) {
    IOException failure =
        new IOException(
            "node=%s is unreachable: %s"
                .formatted(
                    peerName,
                    Objects.requireNonNullElse(cause.getMessage(), "The connection was closed")),
            cause);
    link.recordFailure(failure);
    List<PendingRequest> failedRequests = List.copyOf(pendingRequests.values());
    pendingRequests.clear();
    for (PendingRequest request : failedRequests) {
      request.timeout().cancel(false);
      request.result().completeExceptionally(failure);
    }
  }

  private void expectAnswer() {
    unansweredTicks = Math.max(1, unansweredTicks);
  }
}
