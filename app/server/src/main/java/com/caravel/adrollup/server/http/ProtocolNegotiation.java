package com.caravel.adrollup.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerUpgradeHandler;
import io.netty.handler.codec.http2.CleartextHttp2ServerUpgradeHandler;
import io.netty.handler.codec.http2.Http2ServerUpgradeCodec;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sets a new channel up for the HTTP version that its client chooses. */
final class ProtocolNegotiation {
  private static final int MAX_CHUNK_BYTES = 64 << 10;
  private static final int MAX_PIPELINED_REQUESTS = 1024;

  private ProtocolNegotiation() {}

  /** Adds all handlers to the channel of connection, with TLS unless sslContext is null. */
  static void installHandlers(ClientConnection connection, @Nullable SslContext sslContext) {
    ChannelPipeline pipeline = connection.getChannel().pipeline();
    if (sslContext == null) {
      pipeline.addLast(createCleartextSelector(connection), new Http1Handler(connection));
    } else {
      SslHandler tls = sslContext.newHandler(pipeline.channel().alloc());
      // The idle timeout applies instead.
      tls.setHandshakeTimeoutMillis(0);
      pipeline.addLast(tls, createTlsSelector(connection));
    }
    pipeline.addLast(connection);
  }

  private static ChannelHandler createTlsSelector(ClientConnection connection) {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
          selectProtocol(context);
        }
        context.fireUserEventTriggered(event);
      }

      // Decrypted bytes can precede the handshake's event.
      @Override
      public void channelRead(ChannelHandlerContext context, Object message) {
        selectProtocol(context);
        context.fireChannelRead(message);
      }

      private void selectProtocol(ChannelHandlerContext context) {
        ChannelPipeline pipeline = context.pipeline();
        String protocol = pipeline.get(SslHandler.class).applicationProtocol();
        if (ApplicationProtocolNames.HTTP_2.equals(protocol)) {
          pipeline.replace(this, null, Http2Handler.create(connection));
        } else {
          pipeline.addAfter(context.name(), null, new Http1Handler(connection));
          pipeline.replace(this, null, createHttp1Codec());
        }
      }
    };
  }

  /** Accepts HTTP/2 by prior knowledge, and by an upgrade of a request without a body. */
  private static ChannelHandler createCleartextSelector(ClientConnection connection) {
    HttpServerCodec codec = createHttp1Codec();
    HttpServerUpgradeHandler upgradeHandler =
        new HttpServerUpgradeHandler(
            codec, _ -> new Http2ServerUpgradeCodec(Http2Handler.create(connection))) {
          @Override
          protected boolean shouldHandleUpgradeRequest(HttpRequest request) {
            return !connection.hasStreams()
                && Http1Handler.getDeclaredLength(request) == 0
                && request.headers().getAll(HttpHeaderNames.UPGRADE).equals(List.of("h2c"));
          }
        };
    return new CleartextHttp2ServerUpgradeHandler(
        codec,
        upgradeHandler,
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            channel.pipeline().replace(Http1Handler.class, null, Http2Handler.create(connection));
          }
        });
  }

  private static HttpServerCodec createHttp1Codec() {
    return new HttpServerCodec(
        new HttpDecoderConfig()
            .setMaxInitialLineLength(HttpLimits.MAX_HEADER_BYTES)
            .setMaxHeaderSize(HttpLimits.MAX_HEADER_BYTES)
            .setMaxChunkSize(MAX_CHUNK_BYTES),
        MAX_PIPELINED_REQUESTS);
  }
}
