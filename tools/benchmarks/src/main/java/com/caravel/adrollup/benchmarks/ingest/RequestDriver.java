package com.caravel.adrollup.benchmarks.ingest;

import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.workload.EventGenerator;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AsciiString;
import io.netty.util.concurrent.Future;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** The TLS connections and event loops of one {@link RequestLoad}. Not thread-safe. */
final class RequestDriver implements AutoCloseable {
  private static final int MAX_THREAD_COUNT = 8;
  private static final int MAX_PENDING_HANDSHAKES = 64;
  private static final int MAX_CONSOLIDATED_FLUSHES = 256;

  private record Worker(EventLoop loop, RequestSender sender) {}

  private final RequestLoad load;
  private final EventLoopGroup loops;
  private final List<Worker> workers = new ArrayList<>();

  /** The driver sends the events of generator from nextEventIndex on, and advances that index. */
  RequestDriver(RequestLoad load, EventGenerator generator, AtomicLong nextEventIndex) {
    this.load = load;
    int threadCount =
        Math.clamp(
            Runtime.getRuntime().availableProcessors() / 2,
            1,
            Math.min(MAX_THREAD_COUNT, load.connectionCount()));
    loops = new MultiThreadIoEventLoopGroup(threadCount, NioIoHandler.newFactory());
    for (int index = 0; index < threadCount; index++) {
      workers.add(
          new Worker(
              loops.next(), new RequestSender(load, threadCount, generator, nextEventIndex)));
    }
  }

  /** Spreads the connections over nodes, and waits for their handshakes. */
  void openConnections(ClusterFile cluster, List<ClusterFile.Node> nodes)
      throws IOException, InterruptedException {
    SslContext tls =
        SslContextBuilder.forClient()
            .trustManager(new File(Objects.requireNonNull(cluster.caFile())))
            .applicationProtocolConfig(
                new ApplicationProtocolConfig(
                    ApplicationProtocolConfig.Protocol.ALPN,
                    ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                    ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                    load.usesHttp2() ? "h2" : "http/1.1"))
            .build();
    AsciiString authorization = AsciiString.cached("Bearer " + cluster.tokens().ingest());
    Queue<Future<Channel>> handshakes = new ArrayDeque<>();
    for (int index = 0; index < load.connectionCount(); index++) {
      URI url = URI.create(nodes.get(index / workers.size() % nodes.size()).url());
      handshakes.add(openConnection(workers.get(index % workers.size()), url, tls, authorization));
      if (handshakes.size() == MAX_PENDING_HANDSHAKES) {
        var _ = handshakes.remove().sync();
      }
    }
    for (Future<Channel> handshake : handshakes) {
      var _ = handshake.sync();
    }
  }

  CompletableFuture<List<RequestSender.Result>> startSending(RequestSender.Schedule schedule) {
    return Futures.collectAll(
        workers.stream()
            .map(worker -> worker.sender().startSending(worker.loop(), schedule))
            .toList());
  }

  @Override
  public void close() {
    var _ = loops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private Future<Channel> openConnection(
      Worker worker, URI url, SslContext tls, AsciiString authorization)
      throws InterruptedException {
    AsciiString authority = AsciiString.cached(url.getAuthority());
    ChannelInitializer<Channel> initializer =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            channel
                .pipeline()
                .addLast(tls.newHandler(channel.alloc(), url.getHost(), url.getPort()));
            worker
                .sender()
                .addConnection(
                    load.usesHttp2()
                        ? LoadConnection.installHttp2(channel, authority, authorization)
                        : LoadConnection.installHttp1(channel, authority, authorization));
            channel
                .pipeline()
                .addLast(new FlushConsolidationHandler(MAX_CONSOLIDATED_FLUSHES, true));
          }
        };
    return new Bootstrap()
        .group(worker.loop())
        .channel(NioSocketChannel.class)
        .handler(initializer)
        .connect(url.getHost(), url.getPort())
        .sync()
        .channel()
        .pipeline()
        .get(SslHandler.class)
        .handshakeFuture();
  }
}
