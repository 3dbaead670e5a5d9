package com.caravel.adrollup.server.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.util.concurrent.ScheduledFuture;
import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * The last handler of a channel, with what both HTTP versions share: it dispatches requests, and
 * closes the connection when it is idle or has failed. Event loop only, unless stated.
 */
final class ClientConnection extends ChannelInboundHandlerAdapter implements Executor {
  /** The user event that closes a connection as soon as it has no request. */
  static final Object SHUTDOWN_EVENT = new Object();

  private static final Logger LOGGER = LoggerFactory.getLogger(ClientConnection.class);

  private final SocketChannel channel;
  private final InetAddress peerAddress;
  private final long idleTimeoutNanos;
  private final Consumer<HttpStream> dispatcher;
  private final Deque<HttpStream> streamsWithInput = new ArrayDeque<>();
  private int streamCount;
  private int pendingWriteCount;
  private long lastActivityNanos = System.nanoTime();
  private boolean isShuttingDown;
  private @Nullable ScheduledFuture<?> idleTimer;

  ClientConnection(SocketChannel channel, HttpLimits limits, Consumer<HttpStream> dispatcher) {
    this.channel = channel;
    this.dispatcher = dispatcher;
    peerAddress = channel.remoteAddress().getAddress();
    idleTimeoutNanos = limits.idleTimeout().toNanos();
  }

  SocketChannel getChannel() {
    return channel;
  }

  /** Thread-safe. */
  InetAddress getPeerAddress() {
    return peerAddress;
  }

  boolean isShuttingDown() {
    return isShuttingDown;
  }

  boolean hasStreams() {
    return streamCount > 0;
  }

  /** Runs task on the event loop, or drops it if the server has stopped. Thread-safe. */
  @Override
  public void execute(Runnable task) {
    if (channel.eventLoop().inEventLoop()) {
      task.run();
      return;
    }
    try {
      channel.eventLoop().execute(task);
    } catch (RejectedExecutionException e) {
      LOGGER.debug("A request from address={} outlasted the server", peerAddress);
    }
  }

  void addStream(HttpStream stream) {
    streamCount++;
    recordInput(stream);
  }

  /**
   * Notes that bytes of stream have arrived. They are announced once the socket is empty, so that a
   * small request is dispatched with its body, and a large one's reader is woken rarely.
   */
  @SuppressWarnings("ReferenceEquality")
  void recordInput(HttpStream stream) {
    if (streamsWithInput.peekLast() != stream) {
      streamsWithInput.add(stream);
    }
  }

  void announceInput() {
    while (!streamsWithInput.isEmpty()) {
      streamsWithInput.remove().announceInput(dispatcher);
    }
  }

  void removeStream() {
    streamCount--;
    lastActivityNanos = System.nanoTime();
    closeIfDrained();
  }

  /** Each stream has at most one write in progress. */
  void startWrite() {
    pendingWriteCount++;
    lastActivityNanos = System.nanoTime();
  }

  void finishWrite() {
    pendingWriteCount--;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    closeIfIdle();
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    announceInput();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (idleTimer != null) {
      idleTimer.cancel(false);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event.equals(SHUTDOWN_EVENT)) {
      isShuttingDown = true;
      closeIfDrained();
    }
    context.fireUserEventTriggered(event);
  }

  /** Clients cause most failures, such as a reset or a bad handshake, so those are not logged. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    boolean isExpected =
        cause instanceof IOException
            || cause instanceof DecoderException
            || cause instanceof Http2Exception;
    LOGGER
        .atLevel(isExpected ? Level.DEBUG : Level.ERROR)
        .setCause(cause)
        .log("Closing the connection from address={}", peerAddress);
    var _ = channel.close();
  }

  private void closeIfDrained() {
    if (isShuttingDown && streamCount == 0) {
      var _ = channel.close();
    }
  }

  /** The timeout applies to waits for the client, not to a handler that is computing. */
  private void closeIfIdle() {
    long idleNanos = streamCount > pendingWriteCount ? 0 : System.nanoTime() - lastActivityNanos;
    if (idleNanos >= idleTimeoutNanos) {
      var _ = channel.close();
    } else {
      idleTimer =
          channel
              .eventLoop()
              .schedule(this::closeIfIdle, idleTimeoutNanos - idleNanos, TimeUnit.NANOSECONDS);
    }
  }
}
