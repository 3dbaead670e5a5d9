package com.caravel.adrollup.server.sql;

import com.caravel.adrollup.transport.Clock;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/** The buffered socket of one connection. Only its methods that close it are thread-safe. */
final class MessageChannel implements AutoCloseable {
  private static final int BUFFER_BYTES = 8 << 10;
  private static final int READ_TIMEOUT_MS = 500;
  private static final long NO_DEADLINE = Long.MAX_VALUE;

  private final Socket plainSocket;
  private final byte[] buffer = new byte[BUFFER_BYTES];
  private Socket socket;
  private int start;
  private int end;
  private volatile long deadlineMs = NO_DEADLINE;

  MessageChannel(Socket socket) {
    plainSocket = socket;
    this.socket = socket;
  }

  void configureSocket() throws IOException {
    socket.setTcpNoDelay(true);
    socket.setKeepAlive(true);
  }

  InetAddress getClientAddress() {
    return plainSocket.getInetAddress();
  }

  boolean isEncrypted() {
    return socket instanceof SSLSocket;
  }

  /**
   * Bytes that arrived before the handshake would pass for encrypted ones, so there must be none.
   */
  void startTls(SSLContext context) throws IOException {
    if (start != end) {
      throw new IOException("The client sent unencrypted data after its SSL request");
    }
    SSLSocket encrypted =
        (SSLSocket) context.getSocketFactory().createSocket(plainSocket, null, true);
    encrypted.setEnabledProtocols(new String[] {"TLSv1.3", "TLSv1.2"});
    plainSocket.setSoTimeout(0);
    encrypted.startHandshake();
    socket = encrypted;
  }

  /** Reads {@code length} bytes, and runs {@code idleAction} whenever none arrive for a while. */
  ByteBuffer readBytes(int length, Runnable idleAction) throws IOException {
    byte[] target = new byte[length];
    for (int offset = 0; offset < length; ) {
      while (start == end && !fillBuffer(READ_TIMEOUT_MS)) {
        idleAction.run();
      }
      int count = Math.min(length - offset, end - start);
      System.arraycopy(buffer, start, target, offset, count);
      start += count;
      offset += count;
    }
    return ByteBuffer.wrap(target);
  }

  /** Throws if the client has closed the connection. Pending messages stay in the buffer. */
  void checkConnected() throws IOException {
    while (end - start < buffer.length && fillBuffer(1)) {
      // The end of the stream follows the pending messages.
    }
    if (plainSocket.isClosed()) {
      throw new EOFException("The connection is closed");
    }
  }

  void writeBytes(byte[] bytes, int length) throws IOException {
    socket.getOutputStream().write(bytes, 0, length);
  }

  /**
   * Has the connection closed unless this is called again within {@code timeout}; null for never.
   */
  void setTimeout(@Nullable Duration timeout) {
    deadlineMs = timeout == null ? NO_DEADLINE : Clock.SYSTEM.getMonotonicMs() + timeout.toMillis();
  }

  void closeIfOverdue() {
    if (Clock.SYSTEM.getMonotonicMs() > deadlineMs) {
      close();
    }
  }

  /** Closes the plain socket, because closing an encrypted one waits for a blocked write. */
  @Override
  public void close() {
    try {
      plainSocket.close();
    } catch (IOException _) {
      // The socket is closed all the same.
    }
  }

  private boolean fillBuffer(int timeoutMs) throws IOException {
    System.arraycopy(buffer, start, buffer, 0, end - start);
    end -= start;
    start = 0;
    socket.setSoTimeout(timeoutMs);
    try {
      int count = socket.getInputStream().read(buffer, end, buffer.length - end);
      if (count < 0) {
        throw new EOFException("The client closed the connection");
      }
      end += count;
      return true;
    } catch (SocketTimeoutException _) {
      return false;
    }
  }
}
