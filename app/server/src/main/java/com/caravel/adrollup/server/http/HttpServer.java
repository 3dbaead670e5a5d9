package com.caravel.adrollup.server.http;

import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.server.auth.TokenVerifier;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves a router's routes over HTTP/1.1 and HTTP/2, with or without TLS. */
public final class HttpServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpServer.class);
  private static final int ACCEPT_QUEUE_SIZE = 1024;
  private static final int EVENT_LOOP_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 16);
  private static final long STOP_TIMEOUT_MS = 5_000;

  private final Dispatcher dispatcher;
  private final HttpLimits limits;
  private final EventLoopGroup acceptorLoop = createLoops("http-acceptor", 1);
  private final EventLoopGroup connectionLoops = createLoops("http", EVENT_LOOP_COUNT);
  private final ChannelGroup connections = new DefaultChannelGroup(acceptorLoop.next());
  private Supplier<Settings> settingsSupplier = () -> Settings.DEFAULTS;
  private @Nullable Channel listener;

  /** Creates a stopped server. */
  public HttpServer(
      Router router, TokenVerifier tokenVerifier, HttpLimits limits, RequestListener observer) {
    this.limits = limits;
    dispatcher = new Dispatcher(router, tokenVerifier, limits, observer);
  }

  /** Applies the current CORS origins and trusted proxies to each request. Call it before start. */
  public HttpServer useSettings(Supplier<Settings> supplier) {
    settingsSupplier = supplier;
    return this;
  }

  /** Listens on address, with TLS unless sslContext is null, and returns the bound port. */
  public int start(InetSocketAddress address, @Nullable SslContext sslContext) throws IOException {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(acceptorLoop, connectionLoops)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.SO_BACKLOG, ACCEPT_QUEUE_SIZE)
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new ServerChannelRecvByteBufAllocator().maxMessagesPerRead(1))
            .handler(new ConnectionLimiter())
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    ProtocolNegotiation.installHandlers(
                        new ClientConnection(
                            channel,
                            limits,
                            stream -> dispatcher.dispatchRequest(stream, settingsSupplier.get())),
                        sslContext);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "Cannot listen on http_bind=%s: %s".formatted(address, bound.cause().getMessage()),
          bound.cause());
    }
    listener = bound.channel();
    return ((InetSocketAddress) bound.channel().localAddress()).getPort();
  }

  /**
   * Refuses new requests, lets running ones finish for a few seconds, and closes all connections.
   */
  @Override
  public void close() {
    if (listener != null) {
      var _ = listener.close().awaitUninterruptibly();
      listener = null;
    }
    connections.forEach(
        channel -> channel.pipeline().fireUserEventTriggered(ClientConnection.SHUTDOWN_EVENT));
    if (!connections.newCloseFuture().awaitUninterruptibly(STOP_TIMEOUT_MS)) {
      LOGGER.warn("Some requests did not finish within {} ms of the shutdown", STOP_TIMEOUT_MS);
    }
    for (EventLoopGroup loops : List.of(connectionLoops, acceptorLoop)) {
      loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(STOP_TIMEOUT_MS);
    }
  }

  private static EventLoopGroup createLoops(String name, int threadCount) {
    return new MultiThreadIoEventLoopGroup(
        threadCount, new DefaultThreadFactory(name), NioIoHandler.newFactory());
  }

  /** Leaves connections beyond the limit in the accept queue. */
  private final class ConnectionLimiter extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      Runnable update =
          () ->
              context.channel().config().setAutoRead(connections.size() < limits.maxConnections());
      Channel accepted = (Channel) message;
      // This assigns the event loop that calls the channel's listeners.
      context.fireChannelRead(accepted);
      connections.add(accepted);
      accepted.closeFuture().addListener(_ -> context.executor().execute(update));
      update.run();
    }
  }
}
