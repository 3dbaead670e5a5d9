package com.caravel.adrollup.cli.load;

import com.caravel.adrollup.cli.correct.StoredEvents;
import com.caravel.adrollup.cli.input.LoadInputs;
import com.caravel.adrollup.ingest.EventRules;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventIdentity;
import com.caravel.adrollup.model.query.TimeRange;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Reports the rows of a finished load that lost to differing stored copies or to corrections. It
 * reads the files again only if an event in their time range has several bodies. Not thread-safe.
 */
final class ConflictCheck {
  private static final int MAX_PRINTED_ROW_COUNT = 10;
  private static final int MAX_REVISED_EVENT_COUNT = 500_000;
  private static final int LOOKUP_ROW_COUNT = 50_000;
  private static final int MIN_ANNOUNCED_ROW_COUNT = 1_000_000;

  private record Row(String location, Event event) {}

  private final StoredEvents stored;
  private final LoadInputs inputs;
  private final PrintWriter errorOutput;
  private final List<Row> pendingRows = new ArrayList<>();
  private long lostCount;

  ConflictCheck(StoredEvents stored, LoadInputs inputs, PrintWriter errorOutput) {
    this.stored = stored;
    this.inputs = inputs;
    this.errorOutput = errorOutput;
  }

  /** Checks the load, which has rowCount rows with event times in range. */
  void printLostRows(TimeRange range, long rowCount) throws IOException, InterruptedException {
    // Looking up every row is cheaper than listing more revised events than there are rows.
    Set<EventIdentity> revised =
        stored.listRevisedIdentities(
            range.fromMs(), range.toMs(), Math.min(rowCount, MAX_REVISED_EVENT_COUNT));
    if (revised != null && revised.isEmpty()) {
      return;
    }
    if (!inputs.getFiles().stream().allMatch(Files::isRegularFile)) {
      errorOutput.println(
          "warning: Events in the input's time range have differing copies or corrections, so rows may have lost to them. 'adrollup raw revisions' lists them, and --replace overwrites them.");
      return;
    }
    if (rowCount >= MIN_ANNOUNCED_ROW_COUNT) {
      errorOutput.println(
          "The rows are saved. Events in their time range have differing copies or corrections, so the input is read again to compare them.");
    }
    // Building an event takes several times as long as reading its row.
    Set<Long> revisedTimesMs =
        revised == null
            ? null
            : revised.stream().map(EventIdentity::eventTimeMs).collect(Collectors.toSet());
    try {
      for (Path file : inputs.getFiles()) {
        inputs.readFile(
            file,
            new RowSink(
                    EventRules.UNRESTRICTED,
                    (line, event) -> {
                      if (revised == null || revised.contains(event.getIdentity())) {
                        addRow(new Row(file + ":" + line, event));
                      }
                    },
                    (_, _) -> {})
                .selectTimes(timeMs -> revisedTimesMs == null || revisedTimesMs.contains(timeMs)));
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    comparePendingRows();
    if (lostCount > 0) {
      errorOutput.printf(
          "warning: %,d rows lost to differing copies that were saved earlier or to corrections, so reports keep the stored values. Pass --replace to overwrite those that are not void.%n",
          lostCount);
    }
  }

  private void addRow(Row row) throws IOException, InterruptedException {
    pendingRows.add(row);
    if (pendingRows.size() == LOOKUP_ROW_COUNT) {
      comparePendingRows();
    }
  }

  private void comparePendingRows() throws IOException, InterruptedException {
    Map<EventIdentity, Event> winners =
        stored.lookUpEvents(
            pendingRows.stream().map(row -> row.event().getIdentity()).distinct().toList());
    for (Row row : pendingRows) {
      Event winner = winners.get(row.event().getIdentity());
      if (winner != null
          && !LoadComparison.haveEqualValues(winner, row.event())
          && ++lostCount <= MAX_PRINTED_ROW_COUNT) {
        errorOutput.println(
            row.location()
                + ": "
                + LoadComparison.describeDifference(winner, row.event(), stored.getEventJson()));
      }
    }
    pendingRows.clear();
  }
}
