package com.caravel.adrollup.benchmarks.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.workload.EventGenerator;
import com.caravel.adrollup.workload.reference.ReferenceEvaluator;
import com.caravel.adrollup.workload.reference.ReferenceReport;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AnswerCheckerTest {
  private static final long START_MS = Instant.parse("2026-01-10T00:00:00Z").toEpochMilli();
  private static final EventGenerator HISTORY = new EventGenerator(1, 100, START_MS, START_MS);
  private static final List<Event> LIVE_EVENTS =
      new EventGenerator(1, 10, START_MS, START_MS).getEvents(0, 10);

  @ParameterizedTest
  @CsvSource({
    // Watermark relative to the delivery, copies of the delivery in the answer, exact, wrong.
    "1000, 0, 1, 1", "1000, 1, 1, 0", "1000, 2, 1, 1",
    "-1000, 0, 0, 0", "-1000, 1, 0, 0", "-1000, 2, 0, 1"
  })
  void detectsLossAndDoubleCounting(
      long watermarkOffsetMs, int copyCount, int expectedExactCount, int expectedWrongCount)
      throws IOException {
    JsonNode request = Json.MAPPER.createObjectNode().put("from", 0).put("to", START_MS + 1);
    ReferenceReport report = ReferenceEvaluator.evaluateQuery(request, HISTORY.getEvents(0, 100));
    Collections.nCopies(copyCount, LIVE_EVENTS).forEach(events -> events.forEach(report::addEvent));
    ObjectNode answer = Json.MAPPER.createObjectNode().set("rows", report.getRows());
    answer
        .putObject("completeness")
        .put("watermark", Instant.ofEpochMilli(START_MS + watermarkOffsetMs).toString());
    AnswerChecker checker = new AnswerChecker();
    checker.addAnswer(request, answer.toString());

    AnswerChecker.Result result =
        checker.checkAnswers(
            HISTORY,
            List.of(new AnswerChecker.Delivery(new Timing(START_MS, 5), () -> LIVE_EVENTS)));

    assertThat(result.exactCount()).isEqualTo(expectedExactCount);
    assertThat(result.differences()).hasSize(expectedWrongCount);
  }
}
