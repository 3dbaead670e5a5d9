package com.caravel.adrollup.benchmarks.ingest;

import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.client.AdEvent;
import com.caravel.adrollup.client.Compression;
import com.caravel.adrollup.client.ConnectionConfig;
import com.caravel.adrollup.client.EventProducer;
import com.caravel.adrollup.client.ProducerOptions;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.topology.NodeRole;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/**
 * Sends the events of an NDJSON file repeatedly to a local cluster through the Java client. For
 * each pass it prints the CPU time of all Java threads, and the longest time from send to result.
 *
 * <p>Arguments: the cluster's data directory, the file, the pass count, events per second, and the
 * compression.
 */
public final class ProducerBenchmark {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final int LATENCY_SAMPLE_INTERVAL = 16;

  private ProducerBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    ClusterFile cluster = ClusterFile.read(Path.of(arguments[0]));
    List<AdEvent> events = new ArrayList<>();
    for (String line : Files.readAllLines(Path.of(arguments[1]))) {
      events.add(parseEvent(Json.MAPPER.readTree(line)));
    }
    ConnectionConfig config =
        ConnectionConfig.of(
            cluster.getNodes(NodeRole.SITE).stream().map(node -> URI.create(node.url())).toList(),
            cluster.tokens().backfill());
    try (EventProducer producer =
        new EventProducer(
            config, new ProducerOptions().setCompression(Compression.valueOf(arguments[4])))) {
      for (int pass = Integer.parseInt(arguments[2]); pass > 0; pass--) {
        sendPass(producer, events, Long.parseLong(arguments[3]));
      }
      System.out.println(producer.getStats());
    }
  }

  private static void sendPass(EventProducer producer, List<AdEvent> events, long eventsPerSecond) {
    long startCpuNanos = sumThreadCpuNanos();
    long startCallerCpuNanos = THREADS.getCurrentThreadCpuTime();
    long startNanos = System.nanoTime();
    AtomicLong maxLatencyNanos = new AtomicLong();
    for (int index = 0; index < events.size(); index++) {
      if (index % LATENCY_SAMPLE_INTERVAL != 0) {
        var _ = producer.send(events.get(index));
        continue;
      }
      LockSupport.parkNanos(
          startNanos + index * 1_000_000_000L / eventsPerSecond - System.nanoTime());
      long sendNanos = System.nanoTime();
      var _ =
          producer
              .send(events.get(index))
              .thenRun(
                  () -> maxLatencyNanos.accumulateAndGet(System.nanoTime() - sendNanos, Math::max));
    }
    producer.flush();
    System.out.printf(
        "%d ns of CPU per event (caller %d), maximum latency %d ms%n",
        (sumThreadCpuNanos() - startCpuNanos) / events.size(),
        (THREADS.getCurrentThreadCpuTime() - startCallerCpuNanos) / events.size(),
        maxLatencyNanos.get() / 1_000_000);
  }

  private static long sumThreadCpuNanos() {

    return Arrays.stream(THREADS.getAllThreadIds()).map(THREADS::getThreadCpuTime).sum();
  }

  private static AdEvent parseEvent(JsonNode json) {
    Function<String, String> text = name -> json.path(name).asText();
    return new AdEvent(
            text.apply("event_id"),
            json.path("event_time").asLong(),
            AdEvent.Type.valueOf(text.apply("type").toUpperCase(Locale.ROOT)),
            json.path("advertiser").asLong())
        .setCampaign(json.path("campaign").asLong())
        .setAdGroup(json.path("ad_group").asLong())
        .setCreative(json.path("creative").asLong())
        .setPublisher(text.apply("publisher"))
        .setPlacement(text.apply("placement"))
        .setCountry(text.apply("country"))
        .setRegion(text.apply("region"))
        .setDevice(text.apply("device"))
        .setOs(text.apply("os"))
        .setBrowser(text.apply("browser"))
        .setAdFormat(text.apply("ad_format"))
        .setCostMicros(json.path("cost_micros").asLong())
        .setRevenueMicros(json.path("revenue_micros").asLong());
  }
}
