package com.caravel.adrollup.cli.correct;

import com.caravel.adrollup.model.event.Event;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Sends the next revisions of stored events, and totals their effect on reports. */
final class Corrector implements AutoCloseable {
  private static final int PROGRESS_INTERVAL_EVENTS = 100_000;

  private final @Nullable CorrectionWriter writer;
  private final StoredEvents stored;
  private final String defaultReason;
  private final PrintWriter errorOutput;
  private final CorrectionTotals totals = new CorrectionTotals();

  private long changedCount;

  /** Creates a corrector that owns sender. Without one it is a dry run. */
  Corrector(
      @Nullable EventSender sender,
      StoredEvents stored,
      String defaultReason,
      PrintWriter errorOutput)
      throws IOException {
    writer = sender == null ? null : new CorrectionWriter(sender, stored, totals);
    this.stored = stored;
    this.defaultReason = defaultReason;
    this.errorOutput = errorOutput;
  }

  /** Voids stored, unless it is void. An empty reason selects the default one. */
  void voidEvent(Event stored, String reason) throws IOException {
    correctEvent(stored, stored.toBuilder().setVoid(true).build(), Set.of(), reason);
  }

  /**
   * Sends corrected as the next revision of stored, unless they are equal.
   *
   * @param assignedFields see {@link Correction#assignedFields}
   */
  void correctEvent(Event stored, Event corrected, Set<String> assignedFields, String reason)
      throws IOException {

    String revisionReason = reason.isEmpty() ? defaultReason : reason;
    if (corrected.equals(stored)) {
      if (writer != null && Correction.mayAwaitMerge(stored)) {
        writer.sendCorrection(
            new Correction(
                stored, stored.toBuilder().setReason(revisionReason).build(), assignedFields));
      }
      return;
    }
    totals.addChange(stored, corrected);
    if (++changedCount % PROGRESS_INTERVAL_EVENTS == 0) {
      errorOutput.printf("Events to change so far: %,d%n", changedCount);
    }
    if (writer != null) {
      Event revision =
          corrected.toBuilder()
              .setRevision(stored.revision() + 1)
              .setReason(revisionReason)
              .build();
      writer.sendCorrection(new Correction(stored, revision, assignedFields));
    }
  }

  /** Waits until all corrections so far are saved, and returns whether all took effect. */
  boolean confirmCorrections() throws IOException, InterruptedException {
    if (writer != null) {
      writer.confirmCorrections();
    }
    return getFailureCount() == 0;
  }

  /** Waits until all corrections are saved, prints their effect, and throws if one has none. */
  void finishCorrections(PrintWriter output) throws IOException, InterruptedException {
    confirmCorrections();
    totals.printTable(stored.getEventJson().getSchema(), output);
    output.printf(
        "%s: %,d%n",
        writer == null ? "Dry run. Events that would change" : "Events changed",
        Math.max(0, changedCount - getFailureCount()));
    if (writer != null) {
      writer.checkEffective();
    }
  }

  @Override
  public void close() throws IOException {
    if (writer != null) {
      writer.close();
    }
  }

  private long getFailureCount() {
    return writer == null ? 0 : writer.getFailureCount();
  }
}
