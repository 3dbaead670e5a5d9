package com.caravel.adrollup.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Objects;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** One end of a mutually authenticated connection. Only its Netty event loop calls it. */
abstract sealed class Connection extends SimpleChannelInboundHandler<ByteBuf>
    permits InboundConnection, OutboundConnection {
  private static final long HANDSHAKE_TIMEOUT_MS = 15_000;

  final FrameQueue queue;
  final NetworkLimits limits;
  final PeerDirectory directory;
  int ticksSinceRead;
  int ticksSinceWrite;

  private final FrameDecoder decoder = new FrameDecoder();
  private @Nullable Channel channel;
  private @Nullable X509Certificate peerCertificate;
  private boolean peerReplaced;
  private boolean flushScheduled;
  private boolean closed;

  Connection(NetworkLimits limits, PeerDirectory directory) {
    super(ByteBuf.class);
    this.limits = limits;
    this.directory = directory;
    queue = new FrameQueue(limits.maxQueuedBytes(), limits.queueBudget());
  }

  /** Called before any frame is sent or received. Throwing refuses the peer. */
  abstract void onAuthenticated(String peerName) throws IOException;

  abstract void onFrame(Frame frame) throws IOException;

  /** Called at each tick while the connection is authenticated. Throwing closes it. */
  abstract void checkLiveness() throws IOException;

  abstract void onClosed(Throwable cause);

  /** Builds the pipeline of newChannel. */
  final void attachChannel(Channel newChannel, NodeTls nodeTls) {
    SslHandler tls = nodeTls.createHandler(this instanceof OutboundConnection, newChannel.alloc());
    tls.setHandshakeTimeoutMillis(HANDSHAKE_TIMEOUT_MS);
    channel = newChannel;
    newChannel.pipeline().addLast(tls, this);
  }

  private boolean isAuthenticated() {
    return peerCertificate != null;
  }

  final void handleTick() {
    if (peerCertificate != null && !closed) {
      ticksSinceRead++;
      ticksSinceWrite++;
      try {
        checkNotRevoked(peerCertificate);
        if (directory.isReplaced(peerCertificate) != peerReplaced) {
          throw new SSLPeerUnverifiedException(
              "replaced_certificates has changed for serial=%x"
                  .formatted(peerCertificate.getSerialNumber()));
        }
        checkLiveness();
      } catch (IOException e) {
        close(e);
      }
    }
  }

  /** Sends an empty frame, unless other frames are about to show that this end is alive. */
  final void sendSignal(Frame.Type type) {
    if (queue.size() == 0) {
      queue.addFrame(type, 0, List.of());
      scheduleFlush();
    }
  }

  /** Sends the queue after the loop's pending tasks, so that their frames share a system call. */
  final void scheduleFlush() {
    if (channel != null && isAuthenticated() && !flushScheduled && queue.size() > 0) {
      flushScheduled = true;
      channel.eventLoop().execute(this::flushQueue);
    }
  }

  final void close(Throwable cause) {
    if (!closed) {
      closed = true;
      queue.close();
      if (channel != null) {
        var _ = channel.close();
      }
      onClosed(cause);
    }
  }

  @Override
  public final void userEventTriggered(ChannelHandlerContext context, Object event)
      throws IOException, CertificateException {
    if (event instanceof SslHandshakeCompletionEvent handshake && !closed) {
      if (!handshake.isSuccess()) {
        close(handshake.cause());
        return;
      }
      SSLSession session = context.pipeline().get(SslHandler.class).engine().getSession();
      X509Certificate certificate = (X509Certificate) session.getPeerCertificates()[0];
      checkNotRevoked(certificate);
      peerReplaced = directory.isReplaced(certificate);
      // Under a name that no node has, the peer can only fetch the topology, which makes it stop.
      onAuthenticated(PeerDirectory.getNodeName(certificate) + (peerReplaced ? " (replaced)" : ""));
      peerCertificate = certificate;
      scheduleFlush();
    }
  }

  @Override
  protected final void channelRead0(ChannelHandlerContext context, ByteBuf input)
      throws IOException {
    ticksSinceRead = 0;
    if (!isAuthenticated()) {
      throw new IOException("The peer sent data before it was authenticated");
    }
    while (input.isReadable() && !closed) {
      Frame frame = decoder.decodeNext(input);
      if (frame != null) {
        onFrame(frame);
      }
    }
  }

  @Override
  public final void channelWritabilityChanged(ChannelHandlerContext context) {
    if (context.channel().isWritable()) {
      scheduleFlush();
    }
  }

  @Override
  public final void channelInactive(ChannelHandlerContext context) {
    close(new IOException("The peer closed the connection"));
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    close(cause);
  }

  private void flushQueue() {
    Channel target = Objects.requireNonNull(channel);
    flushScheduled = false;
    while (!closed && queue.size() > 0 && target.isWritable()) {
      var _ = target.write(queue.takeChunk(), target.voidPromise());
      ticksSinceWrite = 0;
    }
    target.flush();
  }

  private void checkNotRevoked(X509Certificate certificate) throws IOException {
    if (directory.isRevoked(certificate)) {
      throw new SSLPeerUnverifiedException(
          "The certificate of %s with serial=%x is revoked"
              .formatted(certificate.getSubjectX500Principal(), certificate.getSerialNumber()));
    }
  }
}
