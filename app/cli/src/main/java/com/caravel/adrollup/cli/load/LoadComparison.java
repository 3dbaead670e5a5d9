package com.caravel.adrollup.cli.load;

import com.caravel.adrollup.cli.correct.Correction;
import com.caravel.adrollup.cli.correct.CorrectionTotals;
import com.caravel.adrollup.cli.correct.EventSpool;
import com.caravel.adrollup.cli.correct.StoredEvents;
import com.caravel.adrollup.cli.input.InputOptions;
import com.caravel.adrollup.cli.input.LoadInputs;
import com.caravel.adrollup.ingest.EventRules;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventIdentity;
import com.caravel.adrollup.model.event.IdentityHash;
import com.caravel.adrollup.model.schema.EventJson;
import com.caravel.adrollup.server.billing.WriteLimits;
import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Compares the rows of a load with the stored events, for {@code --dry-run} and {@code --replace}.
 * Not thread-safe.
 */
final class LoadComparison {
  private static final int LOOKUP_ROW_COUNT = 50_000;
  private static final int MAX_PRINTED_ROW_COUNT = 10;

  private record Row(Path file, long line, Event event) {}

  private final StoredEvents stored;
  private final PrintWriter errorOutput;
  private final String reason;
  private final EventSpool.Visitor<Correction> changeVisitor;
  private final CorrectionTotals totals = new CorrectionTotals();
  private final Map<Long, Long> bodyHashesByIdentityHash = new HashMap<>();
  private final List<Row> pendingRows = new ArrayList<>();
  private long newCount;
  private long equalCount;
  private long differingCount;
  private long correctedCount;
  private long voidCount;
  private long duplicateCount;

  /**
   * Creates a comparison that passes changeVisitor the corrections which make the store equal to
   * the rows.
   */
  LoadComparison(
      StoredEvents stored,
      String reason,
      EventSpool.Visitor<Correction> changeVisitor,
      PrintWriter errorOutput) {
    this.stored = stored;
    this.reason = reason;
    this.changeVisitor = changeVisitor;
    this.errorOutput = errorOutput;
  }

  /** Returns whether the events differ only in their revisions, reasons and times of saving. */
  static boolean haveEqualValues(Event left, Event right) {
    return removeHistory(left).equals(removeHistory(right));
  }

  /** Reads all inputs, and throws if one is unreadable or if two rows of one identity differ. */
  void compareInputs(LoadInputs inputs, RejectionLog rejections)
      throws IOException, InterruptedException {
    WriteLimits limits = stored.fetchWriteLimits();
    EventRules rules =
        new EventRules(
            System.currentTimeMillis(),
            /* maxLatenessMs= */ 0,
            /* hasBackfillScope= */ true,
            limits.floorMs(),
            limits.purgedAdvertisers(),
            /* canSaveReasons= */ false);
    for (Path file : inputs.getFiles()) {
      try {
        inputs.readFile(
            file,
            new RowSink(
                rules,
                (line, event) -> addRow(new Row(file, line, event)),
                (error, text) -> rejections.addRejection(file, error, text)));
      } catch (UncheckedIOException e) {
        throw e.getCause();
      } catch (ServiceException | IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "Nothing was saved, because %s is invalid: %s"
                .formatted(file, InputOptions.nameOptions(String.valueOf(e.getMessage()))),
            e);
      }
    }
    comparePendingRows();
  }

  void printResult(PrintWriter output, long rejectedCount) {
    totals.printTable(stored.getEventJson().getSchema(), output);
    output.printf(
        Locale.ROOT,
        "%,d new, %,d equal, %,d differing, %,d rejected%n",
        newCount,
        equalCount,
        differingCount,
        rejectedCount);
    printCount(output, "Differing rows that would overwrite a correction", correctedCount);
    printCount(output, "Differing rows whose events are void, and stay void", voidCount);
    printCount(output, "Further rows that repeat an earlier row", duplicateCount);
  }

  long getChangedCount() {
    return newCount + differingCount - voidCount;
  }

  /** Throws if saving would do more than repair uncorrected events. */
  void checkOnlyRepairs() {
    if (newCount > 0 || correctedCount > 0) {
      throw new IllegalArgumentException(
          "Nothing was saved, because %,d rows are new and %,d would overwrite a correction. If a new row is a stored event with another time, type, advertiser or id, both would count; void the stored one. Pass --proceed to save all rows."
              .formatted(newCount, correctedCount));
    }
  }

  private void addRow(Row row) throws IOException, InterruptedException {
    long bodyHash = Hashing.komihash5_0().hashBytesToLong(Json.toBytes(removeHistory(row.event())));
    Long earlierHash =
        bodyHashesByIdentityHash.putIfAbsent(IdentityHash.compute(row.event()), bodyHash);
    StoredEvents.checkRowCount(bodyHashesByIdentityHash.size());
    if (earlierHash == null) {
      pendingRows.add(row);
    } else if (earlierHash == bodyHash) {
      duplicateCount++;
    } else {
      throw new IllegalArgumentException(
          "line %d differs from an earlier row with the same advertiser, type, event_time and event_id"
              .formatted(row.line()));
    }
    if (pendingRows.size() == LOOKUP_ROW_COUNT) {
      comparePendingRows();
    }
  }

  private void comparePendingRows() throws IOException, InterruptedException {
    Map<EventIdentity, Event> storedEvents =
        stored.lookUpEvents(pendingRows.stream().map(row -> row.event().getIdentity()).toList());
    for (Row row : pendingRows) {
      Event storedEvent = storedEvents.get(row.event().getIdentity());
      if (storedEvent == null) {
        newCount++;
        totals.addChange(null, row.event());
        changeVisitor.visitEvent(Correction.fromRow(null, row.event()));
      } else if (haveEqualValues(storedEvent, row.event())) {
        equalCount++;
        if (Correction.mayAwaitMerge(storedEvent)) {
          changeVisitor.visitEvent(
              Correction.fromRow(storedEvent, storedEvent.toBuilder().setReason(reason).build()));
        }
      } else {
        replaceEvent(storedEvent, row);
      }
    }
    pendingRows.clear();
  }

  private void replaceEvent(Event storedEvent, Row row) throws IOException, InterruptedException {
    Event event = row.event();
    if (++differingCount <= MAX_PRINTED_ROW_COUNT) {
      errorOutput.printf(
          "%s:%d: %s%n",
          row.file(), row.line(), describeDifference(storedEvent, event, stored.getEventJson()));
    }
    if (storedEvent.isVoid()) {
      voidCount++;
      return;
    }
    if (storedEvent.revision() > 0 && storedEvent.revision() >= event.revision()) {
      correctedCount++;
    }
    totals.addChange(storedEvent, event);
    changeVisitor.visitEvent(
        Correction.fromRow(
            storedEvent,
            event.toBuilder()
                .setRevision(Math.max(storedEvent.revision() + 1, event.revision()))
                .setReason(event.reason().isEmpty() ? reason : event.reason())
                .build()));
  }

  static String describeDifference(Event storedEvent, Event rowEvent, EventJson json) {
    JsonNode storedFields = json.writeEvent(removeHistory(storedEvent));
    return json.writeEvent(removeHistory(rowEvent))
        .propertyStream()
        .filter(field -> !field.getValue().equals(storedFields.get(field.getKey())))
        .map(
            field ->
                "%s is %s, but stored as %s"
                    .formatted(field.getKey(), field.getValue(), storedFields.get(field.getKey())))
        .collect(Collectors.joining("; "));
  }

  private static Event removeHistory(Event event) {
    return event.getBody().toBuilder().setRevision(0).setReason("").build();
  }

  private static void printCount(PrintWriter output, String label, long count) {
    if (count > 0) {
      output.printf(Locale.ROOT, "%s: %,d%n", label, count);
    }
  }
}
