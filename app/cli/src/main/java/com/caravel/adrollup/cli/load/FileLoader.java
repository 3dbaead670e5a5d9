package com.caravel.adrollup.cli.load;

import com.caravel.adrollup.cli.input.InputOptions;
import com.caravel.adrollup.cli.input.LoadInputs;
import com.caravel.adrollup.client.AdEvent;
import com.caravel.adrollup.client.EventProducer;
import com.caravel.adrollup.client.SendResult;
import com.caravel.adrollup.ingest.EventField;
import com.caravel.adrollup.ingest.EventRecord;
import com.caravel.adrollup.ingest.EventSink;
import com.caravel.adrollup.ingest.LineError;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.query.TimeRange;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Passes the events of input files to a producer, and attributes results to their lines. */
final class FileLoader {
  private static final int PROGRESS_INTERVAL_ROWS = 1024;

  private final LoadInputs inputs;
  private final EventProducer producer;
  private final RejectionLog rejections;
  private final PrintWriter errorOutput;
  private final AtomicReference<@Nullable SendResult> firstFailure = new AtomicReference<>();

  private final LongSummaryStatistics eventTimesMs = new LongSummaryStatistics();

  FileLoader(
      LoadInputs inputs, EventProducer producer, RejectionLog rejections, PrintWriter errorOutput) {
    this.inputs = inputs;
    this.producer = producer;
    this.rejections = rejections;
    this.errorOutput = errorOutput;
  }

  /**
   * Sends all inputs. An unreadable file does not stop the others, but a failed delivery does.
   *
   * @return whether every record was either saved or rejected
   */
  boolean loadInputs() {
    boolean areAllFilesRead = true;
    try {
      for (Path file : inputs.getFiles()) {
        areAllFilesRead &= loadFile(file);
      }
      producer.flush();
    } catch (CancellationException e) {
      producer.close(Duration.ZERO);
    }
    SendResult failure = firstFailure.get();
    if (failure != null) {
      errorOutput.println("adrollup: " + failure.detail() + ". It is safe to repeat the load.");
    }
    return areAllFilesRead && failure == null;
  }

  /** Returns the range of the sent events' times. At least one must have been sent. */
  TimeRange getTimeRange() {
    return new TimeRange(eventTimesMs.getMin(), eventTimesMs.getMax() + 1);
  }

  private boolean loadFile(Path file) {
    try {
      inputs.readFile(file, new ProducerSink(file));
      return true;
    } catch (IOException | ServiceException e) {
      errorOutput.println(
          file
              + ": not read to its end: "
              + InputOptions.nameOptions(Objects.requireNonNullElse(e.getMessage(), e.toString())));
      return false;
    }
  }

  private final class ProducerSink implements EventSink {
    private final Path file;

    private long recordCount;

    ProducerSink(Path file) {
      this.file = file;
    }

    @Override
    public void setRecordCount(long recordCount) {
      this.recordCount = recordCount;
    }

    @Override
    public void acceptEvent(long line, EventRecord record) {
      if (firstFailure.get() != null) {
        throw new CancellationException("An earlier event was not delivered");
      }
      if (recordCount > 0 && line % PROGRESS_INTERVAL_ROWS == 0) {
        inputs.setFractionRead(file, (double) line / recordCount);
      }
      eventTimesMs.accept(record.getLong(EventField.EVENT_TIME));
      AdEvent event = LoadInputs.convertEvent(record);
      var _ = producer.send(event).thenAccept(result -> handleResult(line, event, result));
    }

    @Override
    public void rejectRecord(LineError error, Supplier<String> recordText) {
      rejections.addRejection(file, error, recordText);
    }

    private void handleResult(long line, AdEvent event, SendResult result) {
      switch (result.status()) {
        case SAVED -> {}
        case REJECTED ->
            rejectRecord(new LineError(line, result.code(), result.detail()), event::toJson);
        case FAILED -> firstFailure.compareAndSet(null, result);
      }
    }
  }
}
