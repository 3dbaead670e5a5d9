package com.caravel.adrollup.cli.correct;

import com.caravel.adrollup.cli.input.InputOptions;
import com.caravel.adrollup.cli.input.LoadInputs;
import com.caravel.adrollup.ingest.EventRecord;
import com.caravel.adrollup.ingest.EventSink;
import com.caravel.adrollup.ingest.LineError;
import com.caravel.adrollup.model.error.ServiceException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** Reads all rows of a correction's files, so that an invalid one stops it before any change. */
final class CorrectionFiles {
  /**
   * Receives the rows of one file. It throws IllegalArgumentException for a row that is invalid.
   */
  interface RowVisitor {
    void visitRow(EventRecord row);

    default void finishFile(Path file) {}

    default void finishFiles() {}
  }

  private CorrectionFiles() {}

  /** Reads inputs. Only {@code event_id} is required in a row. */
  static void readRows(LoadInputs inputs, RowVisitor visitor) throws IOException {
    AtomicInteger rowCount = new AtomicInteger();
    for (Path file : inputs.getFiles()) {
      try {
        inputs.readFile(file, new Sink(visitor, rowCount));
        visitor.finishFile(file);
      } catch (ServiceException | IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "Nothing was changed, because %s is invalid: %s"
                .formatted(file, InputOptions.nameOptions(String.valueOf(e.getMessage()))),
            e);
      }
    }
    visitor.finishFiles();
  }

  private record Sink(RowVisitor visitor, AtomicInteger rowCount) implements EventSink {
    @Override
    public boolean acceptsPartialRecords() {
      return true;
    }

    @Override
    public void acceptEvent(long line, EventRecord row) {
      try {
        StoredEvents.checkRowCount(rowCount.incrementAndGet());
        visitor.visitRow(row);
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException("line %d: %s".formatted(line, e.getMessage()), e);
      }
    }

    @Override
    public void rejectRecord(LineError error, Supplier<String> recordText) {
      throw new IllegalArgumentException("line %d: %s".formatted(error.line(), error.detail()));
    }
  }
}
