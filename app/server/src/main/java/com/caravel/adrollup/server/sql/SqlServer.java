package com.caravel.adrollup.server.sql;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Listens for the PostgreSQL protocol. Each connection has one virtual thread, which blocks. */
final class SqlServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SqlServer.class);
  private static final int ACCEPT_QUEUE_SIZE = 1024;
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(200);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(5);

  /** Room for logins and cancel requests while all connections are in use. */
  private static final int MAX_LOGIN_COUNT = 200;

  private final ServerSocket listener = new ServerSocket();
  private final SqlConnection.Services services;
  private final Map<MessageChannel, Thread> threadsByChannel = new ConcurrentHashMap<>();

  SqlServer(InetSocketAddress address, SqlConnection.Services services) throws IOException {
    this.services = services;
    try {
      listener.setReuseAddress(true);
      listener.bind(address, ACCEPT_QUEUE_SIZE);

    } catch (IOException e) {
      listener.close();
      throw new IOException(
          "Cannot listen on sql_bind=%s: %s".formatted(address, e.getMessage()), e);
    }
    Thread.ofPlatform().daemon().name("sql-acceptor").start(this::acceptConnections);
  }

  /** Closes all connections, and waits until their statements have released their resources. */
  @Override
  public void close() throws IOException {
    listener.close();
    threadsByChannel.keySet().forEach(MessageChannel::close);
    long deadlineNanos = System.nanoTime() + STOP_TIMEOUT.toNanos();
    try {
      for (Thread thread : threadsByChannel.values()) {
        thread.join(Math.max(1, TimeUnit.NANOSECONDS.toMillis(deadlineNanos - System.nanoTime())));
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Leaves connections beyond the limit in the accept queue. */
  private void acceptConnections() {
    while (!listener.isClosed()) {
      threadsByChannel.keySet().forEach(MessageChannel::closeIfOverdue);
      try {
        if (threadsByChannel.size() < services.connections().getMaxCount() + MAX_LOGIN_COUNT) {
          // Only this thread adds connections, so without any it has nothing to check.
          listener.setSoTimeout(threadsByChannel.isEmpty() ? 0 : (int) CHECK_INTERVAL.toMillis());
          startConnection(new MessageChannel(listener.accept()));
          continue;
        }
      } catch (SocketTimeoutException _) {
        continue;
      } catch (IOException e) {
        LOGGER.debug("Cannot accept an SQL connection: {}", e.toString());
      }
      LockSupport.parkNanos(CHECK_INTERVAL.toNanos());
    }
  }

  private void startConnection(MessageChannel channel) {
    Thread thread =
        Thread.ofVirtual()
            .name("sql-connection")
            .unstarted(
                () -> {
                  try (channel) {
                    new SqlConnection(channel, services).run();
                  } catch (IOException | UncheckedIOException e) {
                    LOGGER.debug(
                        "The SQL connection of client_address={} ended: {}",
                        channel.getClientAddress(),
                        e.toString());
                  } finally {
                    threadsByChannel.remove(channel);
                  }
                });
    threadsByChannel.put(channel, thread);
    thread.start();
    if (listener.isClosed()) {
      channel.close();
    }
  }
}
