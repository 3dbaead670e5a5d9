package com.caravel.adrollup.testing.history.check;

import static com.caravel.adrollup.testing.history.check.Findings.Violation.DIVERGED_REPLICA;
import static com.caravel.adrollup.testing.history.check.Findings.Violation.WRONG_SUMS;
import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.testing.history.record.Block;
import com.caravel.adrollup.testing.history.record.DeclaredFields;
import com.caravel.adrollup.testing.history.record.Grouping;
import com.caravel.adrollup.testing.history.record.HistoryEntry;
import com.caravel.adrollup.testing.history.record.Part;
import com.caravel.adrollup.testing.history.record.Query;
import com.caravel.adrollup.testing.history.record.Variant;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Adds one defect at a time to the reports of a block that has the wide set of fields. */
class DeclaredFieldChecksTest extends HistoryTestBase {
  private static final List<Grouping> GROUPINGS = DeclaredFields.WIDE.listGroupings();
  private static final Part WIDE_PART =
      new Part(
          new Block(2, 7, 25, START_MS, 1, DeclaredFields.WIDE), Variant.REVISION, Part.ALL_SLICES);

  /** The history is left without an end, so a correct one has only that violation. */
  @BeforeEach
  void recordOneWrite() {
    entries.clear();
    entries.add(new HistoryEntry.Header(List.of("east"), 5000, 0));
    addWrite(10, 200, WIDE_PART);
  }

  @Test
  void acceptsCorrectReportsByEveryDimension() throws IOException {
    addRead(13, formatAnswer(Grouping.CREATIVE, 12, parseEvents(WIDE_PART)));
    for (Grouping grouping : GROUPINGS) {
      addFinalRead(grouping, false, parseEvents(WIDE_PART));
    }
    assertThat(findViolations()).containsExactly(Findings.Violation.INCOMPLETE_HISTORY);
  }

  @Test
  void rejectsEventInWrongGroupOfAnyDimension() throws IOException {
    for (Grouping grouping : GROUPINGS) {
      List<JsonNode> events = parseEvents(WIDE_PART);
      ((ObjectNode) events.getFirst()).put(grouping.fields(), "12345");
      assertRejected(grouping, events);
    }
  }

  @Test
  void rejectsWrongValueOfAnyAmount() throws IOException {
    for (String amount : DeclaredFields.WIDE.listMetrics().subList(0, 8)) {
      List<JsonNode> events = parseEvents(WIDE_PART);
      ((ObjectNode) events.getFirst()).put(amount, events.getFirst().path(amount).asLong() + 1);
      assertRejected(GROUPINGS.getFirst(), events);
    }
  }

  @Test
  void rejectsEventWithAnotherDeclaredType() throws IOException {
    List<JsonNode> events = parseEvents(WIDE_PART);
    JsonNode event =
        events.stream()
            .filter(candidate -> candidate.required("type").asText().matches("type_[1-9]"))
            .findFirst()
            .orElseThrow();
    ((ObjectNode) event).put("type", "type_0");
    assertRejected(GROUPINGS.getFirst(), events);
  }

  private void assertRejected(Grouping grouping, List<JsonNode> events) throws IOException {
    addFinalRead(grouping, false, events);
    assertThat(findViolations()).as("by %s", grouping).contains(DIVERGED_REPLICA);
    entries.removeLast();
    addRead(
        13, false, Query.selectAll(grouping, false, START_MS), formatAnswer(grouping, 12, events));
    assertThat(findViolations()).as("by %s during the load", grouping).contains(WRONG_SUMS);
    entries.removeLast();
  }
}
