package com.caravel.adrollup.cli.load;

import com.caravel.adrollup.cli.input.LoadInputs;
import com.caravel.adrollup.client.EventProducer;
import java.io.PrintWriter;
import java.util.Locale;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Prints a load's progress periodically, until it is closed. */
final class LoadProgress implements AutoCloseable {
  private static final long INTERVAL_SECONDS = 2;

  private final LoadInputs inputs;
  private final EventProducer producer;
  private final RejectionLog rejections;
  private final long startTimeNanos = System.nanoTime();
  private final ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor();

  LoadProgress(LoadInputs inputs, EventProducer producer, RejectionLog rejections) {
    this.inputs = inputs;
    this.producer = producer;
    this.rejections = rejections;
  }

  void startPrinting(PrintWriter output) {
    var _ =
        scheduler.scheduleWithFixedDelay(
            () -> printProgress(output), INTERVAL_SECONDS, INTERVAL_SECONDS, TimeUnit.SECONDS);
  }

  String formatCounts() {
    double elapsedSeconds = (System.nanoTime() - startTimeNanos) / 1e9;
    long savedCount = producer.getStats().savedCount();
    return String.format(
        Locale.ROOT,
        "%,d events saved, %,d rejected in %.1f s (%,.0f events/s)",
        savedCount,
        rejections.getCount(),
        elapsedSeconds,
        savedCount / elapsedSeconds);
  }

  @Override
  public void close() {
    scheduler.close();
  }

  private void printProgress(PrintWriter output) {
    StringBuilder line = new StringBuilder(formatCounts());
    inputs
        .getPercentRead()
        .ifPresent(percent -> line.append(", ").append(percent).append("% read"));
    output.println(line);
  }
}
