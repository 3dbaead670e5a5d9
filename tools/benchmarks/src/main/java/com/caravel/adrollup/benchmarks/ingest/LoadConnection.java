package com.caravel.adrollup.benchmarks.ingest;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import io.netty.util.collection.IntObjectHashMap;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.IntConsumer;

/** Posts NDJSON to {@code /v1/events} on one channel. Only the channel's event loop may call it. */
@FunctionalInterface
interface LoadConnection {
  AsciiString PATH = AsciiString.cached("/v1/events");
  AsciiString CONTENT_TYPE = AsciiString.cached("application/x-ndjson");

  void sendRequest(ByteBuf body, IntConsumer statusListener);

  static LoadConnection installHttp1(
      Channel channel, AsciiString authority, AsciiString authorization) {
    Queue<IntConsumer> listeners = new ArrayDeque<>();
    channel
        .pipeline()
        .addLast(
            new HttpClientCodec(),
            new SimpleChannelInboundHandler<HttpObject>() {
              @Override
              protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
                if (message instanceof HttpResponse response) {
                  listeners.remove().accept(response.status().code());
                }
              }
            });
    return (body, statusListener) -> {
      var request =
          new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, PATH.toString(), body);
      request
          .headers()
          .add(HttpHeaderNames.HOST, authority)
          .add(HttpHeaderNames.AUTHORIZATION, authorization)
          .add(HttpHeaderNames.CONTENT_TYPE, CONTENT_TYPE)
          .addInt(HttpHeaderNames.CONTENT_LENGTH, body.readableBytes());
      listeners.add(statusListener);
      var _ = channel.writeAndFlush(request);
    };
  }

  static LoadConnection installHttp2(
      Channel channel, AsciiString authority, AsciiString authorization) {
    IntObjectHashMap<IntConsumer> listenersByStreamId = new IntObjectHashMap<>();
    Http2ConnectionHandler handler =
        new Http2ConnectionHandlerBuilder()
            .server(false)
            .gracefulShutdownTimeoutMillis(0)
            .frameListener(
                new Http2FrameAdapter() {
                  @Override
                  public void onHeadersRead(
                      ChannelHandlerContext context,
                      int streamId,
                      Http2Headers headers,
                      int streamDependency,
                      short weight,
                      boolean exclusive,
                      int padding,
                      boolean endStream) {
                    listenersByStreamId
                        .remove(streamId)
                        .accept(AsciiString.of(headers.status()).parseInt());
                  }
                })
            .build();
    ChannelHandlerContext context = channel.pipeline().addLast(handler).context(handler);
    return (body, statusListener) -> {
      int streamId = handler.connection().local().incrementAndGetNextStreamId();
      Http2Headers headers =
          new DefaultHttp2Headers(false)
              .method(HttpMethod.POST.asciiName())
              .scheme("https")
              .authority(authority)
              .path(PATH)
              .add(HttpHeaderNames.AUTHORIZATION, authorization)
              .add(HttpHeaderNames.CONTENT_TYPE, CONTENT_TYPE)
              .addInt(HttpHeaderNames.CONTENT_LENGTH, body.readableBytes());
      listenersByStreamId.put(streamId, statusListener);
      var _ =
          handler
              .encoder()
              .writeHeaders(context, streamId, headers, 0, false, context.newPromise());
      var _ = handler.encoder().writeData(context, streamId, body, 0, true, context.newPromise());
      channel.flush();
    };
  }
}
