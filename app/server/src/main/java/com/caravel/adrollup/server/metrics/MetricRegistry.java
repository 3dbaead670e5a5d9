package com.caravel.adrollup.server.metrics;

import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.io.OutputStream;
import java.util.function.Consumer;

/**
 * A node's metrics. Sources are read only during a scrape, so an idle node does no work.
 * Thread-safe.
 */
public final class MetricRegistry {
  public static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

  private final PrometheusRegistry registry = new PrometheusRegistry();

  /** Adds a function that reports current values. It is called on the scraping request's thread. */
  public void addSource(Consumer<MetricSink> source) {
    MultiCollector collector =
        () -> {
          MetricSink sink = new MetricSink();
          source.accept(sink);
          return sink.toSnapshots();
        };
    registry.register(collector);
  }

  /** Adds a histogram of durations in seconds. */
  public Histogram addLatencyHistogram(String name, String help, String... labelNames) {
    return Histogram.builder()
        .name(name)
        .help(help)
        .labelNames(labelNames)
        .classicOnly()
        .withoutExemplars()
        .classicUpperBounds(0.001, 0.003, 0.01, 0.03, 0.1, 0.3, 1, 3, 10, 30)
        .register(registry);
  }

  /** Writes all metrics in the Prometheus text format. */
  public void writeText(OutputStream output) throws IOException {
    PrometheusTextFormatWriter.create().write(output, registry.scrape());
  }
}
