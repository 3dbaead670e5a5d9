package com.caravel.adrollup.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.DateFormatter;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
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
  private static final ResponseHeader CONTENT_LENGTH = ResponseHeader.of("Content-Length", "");

  private record DateHeader(long epochSecond, ResponseHeader header) {}

  private static volatile DateHeader currentDate = new DateHeader(0, ResponseHeader.of("Date", ""));

  private final ClientConnection connection;
  private final String method;
  private final String target;
  private final long contentLength;
  private final long startNanos = System.nanoTime();
  private final ReceiveBuffer receiveBuffer = new ReceiveBuffer();
  private final List<ResponseHeader> responseHeaders = new ArrayList<>();
  private int status = 200;
  private int responseLength = -1;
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

  /** Writes and flushes a part of the response. fields is null in all parts but the first. */
  protected abstract ChannelFuture writePart(
      @Nullable List<ResponseHeader> fields, ByteBuf content, boolean isLast);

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
    return status;
  }

  final void setStatus(int status) {
    this.status = status;
  }

  /** Declares the length of the response body, or that it is unknown with -1. */
  final void setResponseLength(int byteCount) {
    responseLength = byteCount;
  }

  final boolean hasResponseLength() {
    return responseLength >= 0;
  }

  final void setHeader(String name, String value) {
    setHeader(ResponseHeader.of(name, value));
  }

  final void setHeader(ResponseHeader header) {
    int index = findHeader(header);
    if (index < 0) {
      responseHeaders.add(header);
    } else {
      responseHeaders.set(index, header);
    }
  }

  final void setHeaderIfAbsent(ResponseHeader header) {
    if (findHeader(header) < 0) {
      responseHeaders.add(header);
    }
  }

  final void removeHeader(String name) {
    responseHeaders.removeIf(header -> header.name().contentEqualsIgnoreCase(name));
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
    List<ResponseHeader> fields = isCommitted ? null : responseHeaders;
    if (!isCommitted) {
      responseHeaders.add(getDateHeader());
      responseLength = isLast ? content.remaining() : responseLength;
      if (hasResponseLength() && status != 204) {
        responseHeaders.add(CONTENT_LENGTH.withValue(Integer.toString(responseLength)));
      }
      isCommitted = true;
    }
    ByteBuf bytes = method.equals("HEAD") ? Unpooled.EMPTY_BUFFER : Unpooled.wrappedBuffer(content);
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    connection.execute(
        () -> {
          connection.startWrite();
          writePart(fields, bytes, isLast)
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
          receiveBuffer.releaseChunks();
          closeStream(isResponseComplete);
          connection.removeStream();
        });
  }

  private int findHeader(ResponseHeader header) {
    for (int index = 0; index < responseHeaders.size(); index++) {
      if (responseHeaders.get(index).lowerCaseName().equals(header.lowerCaseName())) {
        return index;
      }
    }
    return -1;
  }

  private static ResponseHeader getDateHeader() {
    long epochSecond = System.currentTimeMillis() / 1000;
    DateHeader date = currentDate;
    if (date.epochSecond() != epochSecond) {
      String text = DateFormatter.format(Date.from(Instant.ofEpochSecond(epochSecond)));
      date = new DateHeader(epochSecond, date.header().withValue(text));
      currentDate = date;
    }
    return date.header();
  }
}
