package com.caravel.adrollup.client;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** The tuning of an {@link EventProducer}. Do not change it after creating the producer. */
public final class ProducerOptions {
  /** A response lists at most this many errors, and the producer needs a result per event. */
  private static final int MAX_BATCH_EVENTS = 10_000;

  List<URI> failoverUrls = List.of();
  List<String> ignoredFields = List.of();
  Compression compression = Compression.NONE;
  int maxBatchEvents = 8192;
  int maxInFlightBatches = 6;
  long maxBufferedBytes = 64 << 20;
  Duration linger = Duration.ofMillis(10);
  Duration hedgeDelay = Duration.ofMillis(150);
  Duration requestTimeout = Duration.ofSeconds(30);
  Duration deliveryTimeout = Duration.ofMinutes(10);
  Duration maxBlockTime = Duration.ofMinutes(10);

  Consumer<String> warningHandler =
      message ->
          System.getLogger(EventProducer.class.getName()).log(System.Logger.Level.WARNING, message);

  /** Returns options that favor throughput: a busy node is not hedged, which would add load. */
  public static ProducerOptions forBulkTransfer() {
    return new ProducerOptions()
        .setHedgeDelay(Duration.ofSeconds(3))
        .setLinger(Duration.ofMillis(50))
        .setMaxBatchEvents(MAX_BATCH_EVENTS)
        .setMaxBufferedBytes(12 << 20);
  }

  /** Replaces the System.Logger that receives retry warnings, at most one in ten seconds. */
  public ProducerOptions setWarningHandler(Consumer<String> handler) {
    warningHandler = handler;
    return this;
  }

  /** Sets nodes of other sites, which are used while the own site's nodes fail or stall. */
  public ProducerOptions setFailoverUrls(List<URI> urls) {
    failoverUrls = ConnectionConfig.checkUrls(urls);
    return this;
  }

  /** Sets the fields that the server drops from events passed to {@code sendJson}. */
  public ProducerOptions setIgnoredFields(List<String> names) {
    ignoredFields = List.copyOf(names);
    return this;
  }

  /**
   * Sets the compression. It is off by default, because within a site it costs more CPU time than
   * the rest of the client. Turn on ZSTD on a slow or metered link (journal/java-client.md).
   */
  public ProducerOptions setCompression(Compression value) {
    compression = value;
    return this;
  }

  /** Sets the event count at which a batch is sent. A batch is also sent when it reaches 1 MiB. */
  public ProducerOptions setMaxBatchEvents(int count) {
    maxBatchEvents = (int) checkRange("maxBatchEvents", count, 1, MAX_BATCH_EVENTS);
    return this;
  }

  public ProducerOptions setMaxInFlightBatches(int count) {
    maxInFlightBatches = (int) checkRange("maxInFlightBatches", count, 1, 1024);
    return this;
  }

  /** Sets the size of unacknowledged events at which {@code send} blocks. */
  public ProducerOptions setMaxBufferedBytes(long byteCount) {
    maxBufferedBytes = checkRange("maxBufferedBytes", byteCount, 1, Long.MAX_VALUE);
    return this;
  }

  /** Sets how long a batch's first event waits for further events. */
  public ProducerOptions setLinger(Duration duration) {
    linger = checkDuration("linger", duration, 0);
    return this;
  }

  /** Sets the time without a response after which a batch is also sent to another node. */
  public ProducerOptions setHedgeDelay(Duration duration) {
    hedgeDelay = checkDuration("hedgeDelay", duration, 1);
    return this;
  }

  /** Sets the timeout of one attempt. */
  public ProducerOptions setRequestTimeout(Duration duration) {
    requestTimeout = checkDuration("requestTimeout", duration, 1);
    return this;
  }

  /** Sets the time from {@code send} after which retries stop and the event is FAILED. */
  public ProducerOptions setDeliveryTimeout(Duration duration) {
    deliveryTimeout = checkDuration("deliveryTimeout", duration, 1);
    return this;
  }

  /** Sets how long {@code send} waits for buffer space. With zero it never blocks. */
  public ProducerOptions setMaxBlockTime(Duration duration) {
    maxBlockTime = checkDuration("maxBlockTime", duration, 0);
    return this;
  }

  private static Duration checkDuration(String name, Duration duration, long minimumMs) {
    checkRange(
        name + " in milliseconds",
        duration.toMillis(),
        minimumMs,
        Duration.ofDays(3650).toMillis());
    return duration;
  }

  private static long checkRange(String name, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          "%s is %d; expected %d to %d".formatted(name, value, minimum, maximum));
    }
    return value;
  }
}
