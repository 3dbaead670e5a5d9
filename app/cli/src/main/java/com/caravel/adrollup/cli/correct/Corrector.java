package com.caravel.adrollup.cli.correct;

import com.caravel.adrollup.model.event.Event;
import java.io.IOException;
import java.io.PrintWriter;
import org.jspecify.annotations.Nullable;

/** Sends the next revisions of stored events, and totals their effect on reports. */
final class Corrector implements AutoCloseable {
  private static final int PROGRESS_INTERVAL_EVENTS = 100_000;

  private final @Nullable EventSender sender;
  private final String defaultReason;
  private final PrintWriter errorOutput;
  private final CorrectionTotals totals = new CorrectionTotals();

  private long changedCount;

  /** Creates a corrector that owns sender. Without one it is a dry run. */
  Corrector(@Nullable EventSender sender, String defaultReason, PrintWriter errorOutput) {
    this.sender = sender;
    this.defaultReason = defaultReason;
    this.errorOutput = errorOutput;
  }

  /** Voids stored, unless it is void. An empty reason selects the default one. */
  void voidEvent(Event stored, String reason) throws IOException {
    correctEvent(stored, stored.toBuilder().setVoid(true).build(), reason);
  }

  /** Sends corrected as the next revision of stored, unless they are equal. */
  void correctEvent(Event stored, Event corrected, String reason) throws IOException {

    if (corrected.equals(stored)) {
      return;
    }
    totals.addChange(stored, corrected);
    if (++changedCount % PROGRESS_INTERVAL_EVENTS == 0) {
      errorOutput.printf("Events to change so far: %,d%n", changedCount);
    }
    if (sender != null) {
      Event revision =
          corrected.toBuilder()
              .setRevision(stored.revision() + 1)
              .setReason(reason.isEmpty() ? defaultReason : reason)
              .build();
      sender.sendEvent(revision);
    }
  }

  /** Waits until all corrections so far are saved. */
  void flush() throws IOException {
    if (sender != null) {
      sender.flush();
    }
  }

  /** Waits until all corrections are saved, and prints their effect. */
  void finishCorrections(PrintWriter output) throws IOException {
    flush();
    totals.printTable(output);
    output.printf(
        "%s: %,d%n",
        sender == null ? "Dry run. Events that would change" : "Events changed", changedCount);
  }

  @Override
  public void close() {
    if (sender != null) {
      sender.close();
    }
  }
}
