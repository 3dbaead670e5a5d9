package com.caravel.adrollup.transport.netty;

import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Network;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The end of a connection that answers requests. */
final class InboundConnection extends Connection {
  private static final Logger LOGGER = LoggerFactory.getLogger(InboundConnection.class);
  private static final int SILENCE_LIMIT_TICKS = 4 * OutboundConnection.KEEPALIVE_TICKS;

  private final Executor loop;
  private final Network.Receiver receiver;
  private final Consumer<String> peerListener;
  private String peerName = "";
  private int pendingCount;

  InboundConnection(
      NetworkLimits limits,
      PeerDirectory directory,
      Executor loop,
      Network.Receiver receiver,
      Consumer<String> peerListener) {
    super(limits, directory);
    this.loop = loop;
    this.receiver = receiver;
    this.peerListener = peerListener;
  }

  @Override
  void onAuthenticated(String authenticatedName) {
    peerName = authenticatedName;
    peerListener.accept(authenticatedName);
  }

  @Override
  void onFrame(Frame frame) throws IOException {
    switch (frame.type()) {
      case REQUEST -> serveRequest(frame.requestId(), frame.content());
      case PING -> sendSignal(Frame.Type.PONG);
      default -> throw new IOException("A caller sent a frame of type=" + frame.type());
    }
  }

  @Override
  void checkLiveness() throws IOException {
    if (Math.min(ticksSinceRead, ticksSinceWrite) > SILENCE_LIMIT_TICKS) {
      throw new IOException("The caller stopped sending keepalives");
    }
    // A caller's ping may be queued behind a large request, so progress is confirmed unasked.
    if (ticksSinceRead <= 1 && ticksSinceWrite > 1) {
      sendSignal(Frame.Type.PONG);
    }
  }

  @Override
  void onClosed(Throwable cause) {
    LOGGER.debug("Closed the connection from node={}", peerName, cause);
  }

  private void serveRequest(long requestId, ByteBuffer request) throws IOException {
    if (queue.size() > 2 * limits.maxPendingRequests()) {
      throw new IOException("The caller does not read its responses");
    }
    if (pendingCount >= limits.maxPendingRequests()) {
      sendFailure(
          requestId,
          new IOException("The connection has %d unanswered requests".formatted(pendingCount)));
      return;
    }
    pendingCount++;
    var _ =
        Futures.invokeSafely(() -> receiver.receive(peerName, request))
            .whenCompleteAsync(
                (response, failure) -> {
                  pendingCount--;
                  if (failure == null) {
                    sendResponse(requestId, response);
                  } else {
                    sendFailure(requestId, failure);
                  }
                },
                loop);
  }

  private void sendResponse(long requestId, List<ByteBuffer> response) {
    try {
      queue.addMessage(Frame.Type.RESPONSE, requestId, response);
      scheduleFlush();
    } catch (IOException e) {
      sendFailure(requestId, e);
    }
  }

  private void sendFailure(long requestId, Throwable failure) {
    queue.addFrame(
        Frame.Type.FAILURE,
        requestId,
        List.of(
            StandardCharsets.UTF_8.encode(String.valueOf(Futures.unwrap(failure).getMessage()))));
    scheduleFlush();
  }
}
