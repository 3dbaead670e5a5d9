package com.caravel.adrollup.cli.load;

import com.caravel.adrollup.cli.correct.StoredEvents;
import com.caravel.adrollup.cli.input.LoadInputs;
import com.caravel.adrollup.ingest.EventRules;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventIdentity;
import com.caravel.adrollup.model.query.TimeRange;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Reports the rows of a finished load that lost to differing stored copies. It reads the files
 * again only if the store has recorded conflicts in their time range.
 */
record ConflictCheck(StoredEvents stored, LoadInputs inputs, PrintWriter errorOutput) {
  private static final int MAX_PRINTED_ROW_COUNT = 10;

  private record Row(String location, Event event) {}

  /** Checks the load, whose event times are in range. */
  void printLostRows(TimeRange range) throws IOException, InterruptedException {

    Set<EventIdentity> conflicts = stored.listConflicts(range.fromMs(), range.toMs());
    if (conflicts.isEmpty()) {
      return;
    }
    if (!inputs.getFiles().stream().allMatch(Files::isRegularFile)) {
      errorOutput.printf(
          "warning: %,d events in the input's time range have differing copies, so rows may have lost to stored copies. 'adrollup raw conflicts' lists them, and --replace overwrites them.%n",
          conflicts.size());
      return;
    }
    List<Row> rows = new ArrayList<>();
    for (Path file : inputs.getFiles()) {
      inputs.readFile(
          file,
          new RowSink(
              EventRules.UNRESTRICTED,
              (line, event) -> {
                if (conflicts.contains(event.getIdentity())) {
                  rows.add(new Row(file + ":" + line, event));
                }
              },
              (_, _) -> {}));
    }
    Map<EventIdentity, Event> winners =
        stored.lookUpEvents(
            rows.stream().map(row -> row.event().getIdentity()).distinct().toList());
    long lostCount = 0;
    for (Row row : rows) {
      Event winner = winners.get(row.event().getIdentity());
      if (winner != null
          && !LoadComparison.haveEqualValues(winner, row.event())
          && ++lostCount <= MAX_PRINTED_ROW_COUNT) {
        errorOutput.println(
            row.location() + ": " + LoadComparison.describeDifference(winner, row.event()));
      }
    }
    if (lostCount > 0) {
      errorOutput.printf(
          "warning: %,d rows lost to differing copies that were saved earlier, so reports keep the stored values. Pass --replace to overwrite them.%n",
          lostCount);
    }
  }
}
