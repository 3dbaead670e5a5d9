package com.caravel.adrollup.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One request and its response, in either HTTP version. One thread at a time may build the
 * response. The protected methods run on the connection's event loop.
 */
abstract class HttpStream {
  private static final HttpHeadersFactory HEADERS_FACTORY =
      DefaultHttpHeadersFactory.headersFactory().withValidation(false);

  private record FormattedDate(long epochSecond, String text) {}

  private static volatile FormattedDate currentDate = new FormattedDate(0, "");

  private final ClientConnection connection;
  private final String method;
  private final String target;
  private final long contentLength;
  private final long startNanos = System.nanoTime();
  private final ReceiveBuffer receiveBuffer = new ReceiveBuffer();
  private final HttpResponse responseHead =
      new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK, HEADERS_FACTORY);
  private boolean isDispatched;
  private boolean isCommitted;
  private boolean isResponseComplete;
  private volatile boolean isDisconnected;

  HttpStream(ClientConnection connection, String method, String target, long contentLength) {
    this.connection = connection;
    this.method = method;
    this.target = target;
    this.contentLength = contentLength;
  }

  /** Returns the first value of a request header. */
  abstract @Nullable String getHeader(String name);

  abstract List<? extends CharSequence> getHeaderValues(String name);

  /** Throws if the request's head is invalid. */
  void checkRequest() throws ClientException {}

  /** Returns whether the client can tell an aborted response body from a complete one. */
  boolean canReportTruncation() {
    return true;
  }

  /** Writes and flushes a part of the response. head is null in all parts but the first. */
  protected abstract ChannelFuture writePart(
      @Nullable HttpResponse head, ByteBuf content, boolean isLast);

  protected abstract void writeContinue();

  /** Lets the client send more, because the receive buffer was emptied. */
  protected abstract void resumeInput();

  /** Ends the stream, and aborts it unless hasCompleteResponse is true. */
  protected abstract void closeStream(boolean hasCompleteResponse);

  final ClientConnection getConnection() {
    return connection;
  }

  final String getMethod() {
    return method;
  }

  /** Returns the path and the query, as the client sent them. */
  final String getTarget() {
    return target;
  }

  /** Returns the declared length of the request body, or -1 if it is unknown. */
  final long getContentLength() {
    return contentLength;
  }

  final long getElapsedNanos() {
    return System.nanoTime() - startNanos;
  }

  final ReceiveBuffer getReceiveBuffer() {
    return receiveBuffer;
  }

  final boolean expectsContinue() {
    return !receiveBuffer.isComplete() && "100-continue".equalsIgnoreCase(getHeader("expect"));
  }

  final boolean isDisconnected() {
    return isDisconnected;
  }

  /** Records that the client will send nothing further. Event loop only. */
  final void markDisconnected() {
    isDisconnected = true;
    if (!receiveBuffer.isComplete()) {
      receiveBuffer.failInput(ClientException.malformedBody("the client ended it early"));
      receiveBuffer.wakeReader();
    }
  }

  /** Passes a new stream to dispatcher, and wakes the reader of any other. Event loop only. */
  final void announceInput(Consumer<HttpStream> dispatcher) {
    if (isDispatched) {
      receiveBuffer.wakeReader();
    } else {
      isDispatched = true;
      dispatcher.accept(this);
    }
  }

  final int getStatus() {
    return responseHead.status().code();
  }

  final void setStatus(int status) {
    responseHead.setStatus(HttpResponseStatus.valueOf(status));
  }

  /** Sets a response header. A control character in value could end it, so it becomes a space. */
  final void setHeader(String name, String value) {
    boolean isValid = HttpHeaderValidationUtil.validateValidHeaderValue(value) < 0;
    responseHead.headers().set(name, isValid ? value : value.replaceAll("\\p{Cntrl}", " ").strip());
  }

  final boolean hasResponseHeader(String name) {
    return responseHead.headers().contains(name);
  }

  final void removeHeader(String name) {
    responseHead.headers().remove(name);
  }

  /** Returns whether the status and the headers can no longer change. */
  final boolean isCommitted() {
    return isCommitted;
  }

  final void sendContinue() {
    if (!isCommitted) {
      connection.execute(this::writeContinue);
    }
  }

  final void requestInput() {
    connection.execute(this::resumeInput);
  }

  /** Sends a part of the body. content must not change until the result is complete. */
  final CompletableFuture<Boolean> sendContent(ByteBuffer content, boolean isLast) {
    HttpResponse head = isCommitted ? null : responseHead;
    if (!isCommitted) {
      setHeader("Date", formatCurrentDate());
      if (getStatus() == HttpResponseStatus.NO_CONTENT.code()) {
        removeHeader("Content-Length");
      } else if (isLast && !hasResponseHeader("Content-Length")) {
        setHeader("Content-Length", Integer.toString(content.remaining()));
      }
      isCommitted = true;
    }
    ByteBuf bytes = method.equals("HEAD") ? Unpooled.EMPTY_BUFFER : Unpooled.wrappedBuffer(content);
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    connection.execute(
        () -> {
          connection.startWrite();
          writePart(head, bytes, isLast)
              .addListener(
                  write -> {
                    connection.finishWrite();
                    isResponseComplete = isLast && write.isSuccess();
                    if (write.isSuccess()) {
                      result.complete(true);
                    } else {
                      result.completeExceptionally(ClientException.disconnected());
                    }
                  });
        });
    return result;
  }

  /** Call this once. Aborting is the only way to mark a partly sent body as incomplete. */
  final void finishStream() {
    connection.execute(
        () -> {
          closeStream(isResponseComplete);
          connection.removeStream();
        });
  }

  private static String formatCurrentDate() {
    long epochSecond = System.currentTimeMillis() / 1000;
    FormattedDate date = currentDate;
    if (date.epochSecond() != epochSecond) {
      date =
          new FormattedDate(
              epochSecond, DateFormatter.format(Date.from(Instant.ofEpochSecond(epochSecond))));
      currentDate = date;
    }
    return date.text();
  }
}
