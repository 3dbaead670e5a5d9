package com.caravel.adrollup.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Turns the messages of an HTTP/1 connection into streams, one at a time. Event loop only. */
final class Http1Handler extends ChannelInboundHandlerAdapter {
  /** The size of a receive buffer at which the socket is no longer read. */
  private static final int MAX_BUFFERED_BYTES = 512 << 10;

  /** The same limit until a handler reads the body. */
  private static final int INITIAL_BUFFERED_BYTES = 64 << 10;

  /** The time that a client which is still sending gets to read the response. */
  private static final long LINGER_MS = 2_000;

  private static final HttpHeadersFactory HEADERS_FACTORY =
      DefaultHttpHeadersFactory.headersFactory().withValidation(false);

  private final ClientConnection connection;
  private final SocketChannel channel;

  /** The messages of pipelined requests, which wait for the current response. */
  private final Queue<HttpObject> pendingMessages = new ArrayDeque<>(2);

  private @Nullable Http1Stream current;
  private boolean isInputClosed;
  private boolean isClosing;

  Http1Handler(ClientConnection connection) {
    this.connection = connection;
    channel = connection.getChannel();
  }

  /** A client may close its output, and still wait for the response. */
  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    channel.config().setAllowHalfClosure(true);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    channel.config().setAllowHalfClosure(false);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    pendingMessages.add((HttpObject) message);
    processMessages();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      isInputClosed = true;
      processMessages();
      connection.announceInput();
    }
    context.fireUserEventTriggered(event);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    isInputClosed = true;
    isClosing = true;
    processMessages();
    context.fireChannelInactive();
  }

  private void processMessages() {
    while (!pendingMessages.isEmpty()
        && (isClosing || current == null || !current.getReceiveBuffer().isComplete())) {
      HttpObject message = pendingMessages.remove();
      try {
        if (!isClosing) {
          processMessage(message);
        }
      } finally {
        ReferenceCountUtil.release(message);
      }
    }
    if (!isInputClosed) {
      updateAutoRead();
    } else if (current == null) {
      var _ = channel.close();
    } else {
      current.markDisconnected();
    }
  }

  private void processMessage(HttpObject message) {
    if (message instanceof HttpRequest request) {
      current = new Http1Stream(request);
      connection.addStream(current);
    }
    Http1Stream stream = Objects.requireNonNull(current);
    if (message.decoderResult().isFailure()) {
      String reason = String.valueOf(message.decoderResult().cause().getMessage());
      stream.getReceiveBuffer().failInput(ClientException.malformedBody(reason));
    } else if (message instanceof HttpContent content) {
      stream.getReceiveBuffer().appendBytes(content.content(), content instanceof LastHttpContent);
    }
    connection.recordInput(stream);
  }

  private void updateAutoRead() {
    boolean isFull =
        current != null
            && current.getReceiveBuffer().getBufferedByteCount() >= current.maxBufferedBytes;
    boolean shouldRead = pendingMessages.isEmpty() && !isFull;
    if (shouldRead != channel.config().isAutoRead()) {
      channel.config().setAutoRead(shouldRead);
    }
  }

  /** Closing a socket with unread bytes resets it, which can destroy a response in transit. */
  private void closeAfterLinger() {
    var _ = channel.shutdownOutput();
    var _ =
        channel
            .eventLoop()
            .schedule(() -> channel.close().isDone(), LINGER_MS, TimeUnit.MILLISECONDS);
  }

  /** Returns the length of the body of request, or -1 if it is unknown. */
  static long getDeclaredLength(HttpRequest request) {
    return request.decoderResult().isFailure() || HttpUtil.isTransferEncodingChunked(request)
        ? -1
        : HttpUtil.getContentLength(request, 0L);
  }

  private final class Http1Stream extends HttpStream {
    private final HttpRequest request;
    private int maxBufferedBytes = INITIAL_BUFFERED_BYTES;
    private boolean keepsAlive;
    private boolean hasSentContinue;

    Http1Stream(HttpRequest request) {
      super(connection, request.method().name(), request.uri(), getDeclaredLength(request));
      this.request = request;
    }

    @Override
    @Nullable String getHeader(String name) {
      return request.headers().get(name);
    }

    @Override
    List<String> getHeaderValues(String name) {
      return request.headers().getAll(name);
    }

    /** The connection is reused only after a request that has passed this check. */
    @Override
    void checkRequest() throws ClientException {
      Throwable failure = request.decoderResult().cause();
      if (failure != null) {
        int status =
            switch (failure) {
              case TooLongHttpLineException _ -> 414;
              case TooLongHttpHeaderException _ -> 431;
              default -> 400;
            };
        throw ClientException.malformedHead(status, String.valueOf(failure.getMessage()));
      }
      if (request.protocolVersion().majorVersion() != 1) {
        throw ClientException.malformedHead(505, "unknown version " + request.protocolVersion());
      }
      if (canReportTruncation() && !request.headers().contains(HttpHeaderNames.HOST)) {
        throw ClientException.malformedHead(400, "it has no Host header");
      }
      if (request.headers().contains(HttpHeaderNames.TRANSFER_ENCODING)
          && !String.join(",", getHeaderValues("transfer-encoding")).equalsIgnoreCase("chunked")) {
        throw ClientException.malformedHead(400, "Transfer-Encoding must be chunked");
      }
      keepsAlive = HttpUtil.isKeepAlive(request);
    }

    @Override
    boolean canReportTruncation() {
      return request.protocolVersion().minorVersion() > 0;
    }

    @Override
    protected ChannelFuture writePart(
        @Nullable List<ResponseHeader> fields, ByteBuf content, boolean isLast) {
      if (fields != null) {
        HttpResponse head =
            new DefaultHttpResponse(
                HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(getStatus()), HEADERS_FACTORY);
        for (ResponseHeader field : fields) {
          head.headers().add(field.name(), field.value());
        }
        // In both cases the rest of the body will not be read.
        keepsAlive &= getStatus() != 408 && (hasSentContinue || !expectsContinue());
        addFramingHeaders(head.headers());
        if (isLast) {
          return channel.writeAndFlush(
              new DefaultFullHttpResponse(
                  head.protocolVersion(),
                  head.status(),
                  content,
                  head.headers(),
                  EmptyHttpHeaders.INSTANCE));
        }
        var _ = channel.write(head);
      }
      return channel.writeAndFlush(
          isLast ? new DefaultLastHttpContent(content) : new DefaultHttpContent(content));
    }

    @Override
    protected void writeContinue() {
      hasSentContinue = true;
      if (canReportTruncation()) {
        var _ =
            channel.writeAndFlush(
                new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
      }
    }

    @Override
    protected void resumeInput() {
      maxBufferedBytes = MAX_BUFFERED_BYTES;
      updateAutoRead();
    }

    @Override
    protected void closeStream(boolean hasCompleteResponse) {
      current = null;
      boolean isReceived = getReceiveBuffer().isComplete();
      isClosing |= !hasCompleteResponse || !keepsAlive || !isReceived;
      if (isClosing && hasCompleteResponse && !(isReceived && pendingMessages.isEmpty())) {
        closeAfterLinger();
      } else if (isClosing) {
        var _ = channel.close();
      }
      if (isInputClosed || !channel.config().isAutoRead()) {
        // A task of its own keeps pipelined requests from nesting on the stack.
        channel
            .eventLoop()
            .execute(
                () -> {
                  processMessages();
                  connection.announceInput();
                });
      }
    }

    private void addFramingHeaders(HttpHeaders headers) {
      boolean hasLength = hasResponseLength();
      if (!hasLength && canReportTruncation()) {
        headers.set("Transfer-Encoding", "chunked");
      }
      keepsAlive &= (hasLength || canReportTruncation()) && !connection.isShuttingDown();
      if (!keepsAlive || !canReportTruncation()) {
        headers.set("Connection", keepsAlive ? "keep-alive" : "close");
      }
    }
  }
}
