package com.caravel.adrollup.benchmarks.fullsize.summary;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.benchmarks.fullsize.plan.Deployment;
import com.caravel.adrollup.benchmarks.fullsize.plan.Fault;
import com.caravel.adrollup.benchmarks.fullsize.plan.Machine;
import com.caravel.adrollup.benchmarks.fullsize.plan.Plan;
import com.caravel.adrollup.benchmarks.fullsize.plan.Schedule;
import com.caravel.adrollup.benchmarks.fullsize.result.Entry;
import com.caravel.adrollup.benchmarks.fullsize.result.Histogram;
import com.caravel.adrollup.benchmarks.fullsize.result.ResultWriter;
import com.caravel.adrollup.benchmarks.fullsize.result.Results;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.workload.QueryClass;
import com.caravel.adrollup.workload.reference.ReferenceEvaluator;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Writes the results of a small run from the reference evaluator, with and without defects. */
class SummaryTest {
  private static final long START_MS = 1_800_000_000_000L;
  private static final long HOUR_MS = 3_600_000;
  private static final long LIVE_START_MS = START_MS + 10_000;
  private static final long WATERMARK_MS = LIVE_START_MS + 5_000;
  private static final long ANSWER_MS = LIVE_START_MS + 6_000;
  private static final String PLAN =
      """
      {"live_batch_size": 100, "bulk_batch_size": 100, "bulk_threads": 1, "probes_per_second": 1,
       "totals_seconds": 1, "phases": [
         {"name": "load", "seconds": 10, "bulk": {"events": 5000, "hours": 120}},
         {"name": "peak", "seconds": 10, "events_per_second": 1000, "reports_per_second": 10,
          "faults": [{"kind": "pause", "target": "central:0", "seconds": 2}]}]}
      """;

  @TempDir Path directory;

  private final Schedule schedule;
  private final Map<String, List<Entry>> entriesByName = new HashMap<>();
  private final StringWriter text = new StringWriter();

  SummaryTest() throws IOException {
    List<Machine> machines = Machine.parseHosts(List.of("east a", "central b", "client c"));
    schedule =
        new Schedule(
            new Deployment(7, "test", machines, Map.of(), "", ""), Plan.parseText(PLAN), START_MS);
    addEntry("east-1", new Entry.Progress(0, START_MS + 4_000, Entry.Progress.COMPLETE));
    for (int second = 1; second <= 10; second++) {
      addEntry("east-1", new Entry.Progress(1, LIVE_START_MS + second * 1_000L, second * 10L));
    }
  }

  private void addEntry(String machineName, Entry entry) {
    entriesByName.computeIfAbsent(machineName, _ -> new ArrayList<>()).add(entry);
  }

  /** Records an answer that counts the history and the first liveCount live events. */
  private ObjectNode addAnswer(String dimension, long toMs, int liveCount, boolean isFinal) {
    ObjectNode request =
        Json.MAPPER.createObjectNode().put("from", START_MS - 200 * HOUR_MS).put("to", toMs);
    request.putArray("group_by").add(dimension);
    List<Event> events =
        new ArrayList<>(schedule.getStreams().get(0).delivery().generator().getEvents(0, 5_000));
    events.addAll(schedule.getStreams().get(1).delivery().generator().getEvents(0, liveCount));
    ObjectNode response = Json.MAPPER.createObjectNode();
    response.set("rows", ReferenceEvaluator.evaluateQuery(request, events).getRows());
    response
        .putObject("completeness")
        .putArray("sites")
        .addObject()
        .put("site", "east")
        .put("watermark", Instant.ofEpochMilli(WATERMARK_MS).toString());
    addEntry("client-1", new Entry.Answer(ANSWER_MS, isFinal, request, response));
    return response;
  }

  private ObjectNode addLiveAnswer(int liveCount) {
    return addAnswer("device", START_MS + HOUR_MS, liveCount, /* isFinal= */ false);
  }

  private ObjectNode addClosedAnswer() {
    return addAnswer("device", START_MS - 49 * HOUR_MS, 0, /* isFinal= */ false);
  }

  private void addFinalAnswers(int liveCount) {
    addAnswer("advertiser", START_MS + HOUR_MS, liveCount, /* isFinal= */ true);
    addAnswer("country", START_MS + HOUR_MS, liveCount, /* isFinal= */ true);
  }

  /** Reads the files while they are open, as during a run. */
  private Summary createSummary() throws IOException {
    Deployment deployment = schedule.getDeployment();
    List<ResultWriter> writers = new ArrayList<>();
    for (Machine machine : deployment.machines()) {
      ResultWriter writer = new ResultWriter(directory, machine.name());
      writers.add(writer);
      writer.writeEntry(
          new Entry.Header(machine.index(), START_MS, 4, deployment, schedule.getPlan()));
      entriesByName.getOrDefault(machine.name(), List.of()).forEach(writer::writeEntry);
      writer.flush();
    }
    Summary summary = new Summary(Results.readDirectory(directory));
    for (ResultWriter writer : writers) {
      writer.close();
    }
    return summary;
  }

  private void assertCheckFails(String expectedText) throws Exception {
    assertThat(createSummary().checkRun(new PrintWriter(text))).isFalse();
    assertThat(text.toString()).contains(expectedText);
  }

  @Test
  void rightAnswersPass() throws Exception {
    addClosedAnswer();
    addLiveAnswer(4_000);
    addLiveAnswer(6_000);
    addFinalAnswers(10_000);
    assertThat(createSummary().checkRun(new PrintWriter(text))).as(text::toString).isTrue();
    assertThat(text.toString()).contains("{EXACT=1, BOUNDS=2}");
  }

  @Test
  void closedRangeThatIsOffByOneFails() throws Exception {
    ObjectNode row = (ObjectNode) addClosedAnswer().at("/rows/0");
    row.put("cost_micros", row.get("cost_micros").asLong() + 1);
    addFinalAnswers(10_000);
    assertCheckFails("Row index=0 differs");
  }

  @Test
  void answerThatLacksAnEventBeforeItsWatermarkFails() throws Exception {
    addLiveAnswer(3_999);
    addFinalAnswers(10_000);
    assertCheckFails("is not between");
  }

  @Test
  void answerThatCountsMoreThanWasSentFails() throws Exception {
    addLiveAnswer(6_201);
    addFinalAnswers(10_000);
    assertCheckFails("is not between");
  }

  @Test
  void liveAnswerThatOmitsRowFails() throws Exception {
    addLiveAnswer(5_000).withArrayProperty("rows").remove(0);
    addFinalAnswers(10_000);
    assertCheckFails("rowCount=3 is not in [4, 4]");
  }

  @Test
  void totalsThatLackOneEventFail() throws Exception {
    addFinalAnswers(9_999);
    assertCheckFails("Final totals");
  }

  @Test
  void missingTotalsFail() throws Exception {
    addClosedAnswer();
    assertCheckFails("Only 0 of the final answers");
  }

  @Test
  void tablesShowTailsMissesAndRecovery() throws Exception {
    for (int second = 2; second <= 20; second += 2) {
      double lagSeconds = second < 8 ? second : second == 14 ? 9 : 1;
      if (second != 12) {
        addEntry(
            "central-1",
            new Entry.Sample(
                START_MS + second * 1_000L,
                2_000,
                Map.of("cpu.computing", 2_000L, "cpu.idle", 6_000L, "node_cpu_ms", 1_000L),
                Map.of("lag.east", lagSeconds, "ready", 1.0)));
      }
    }
    addEntry(
        "central-1",
        new Entry.AppliedFault(1, Fault.Kind.PAUSE, LIVE_START_MS, LIVE_START_MS + 2_000, 0));
    addEntry("east-1", new Entry.ProbeSaved(LIVE_START_MS + 1_010, 11));
    addEntry("client-1", new Entry.ProbesVisible(LIVE_START_MS + 1_050, List.of(11)));
    List<Entry.Latencies> latencies =
        List.of(
            createLatencies(/* isHealthy= */ true, Entry.Outcome.ANSWERED, 20, 97),
            createLatencies(/* isHealthy= */ true, Entry.Outcome.PARTIAL, 50, 1),
            createLatencies(/* isHealthy= */ false, Entry.Outcome.REFUSED, 3, 2));
    addEntry(
        "client-1",
        new Entry.Reports(
            1,
            latencies,
            Histogram.createEmpty(),
            List.of(),
            List.of(),
            Map.of(),
            Map.of(),
            Map.of(),
            Map.of(Entry.Reports.TABLE_READERS, 7L)));
    createSummary().printTables(new PrintWriter(text));
    assertThat(text.toString())
        .contains(
            "**Missing or incomplete results:** east-1, central-1, client-1",
            "| load: 5,000 events, until acknowledged | 4 s |",
            "| load: 5,000 events, until visible | 8 s |",
            "25% computing, 75% idle",
            "| peak | 100 | 20 / inf | 20 / inf | - |",
            "| peak, to healthy nodes | 98 | 20 / 50 |",
            "| peak | 3% | 3% / - / - | 2 | 0 | 0 | 1 | 9.8 | 3 / 3 |",
            "| peak | 7.1% |",
            "| 40 / 40 |",
            "| peak | pause central-1 | 2 | - | 9 | 4 |",
            "| 0.50 | 0 | 500 |");
  }

  private static Entry.Latencies createLatencies(
      boolean isHealthy, Entry.Outcome outcome, long latencyMs, long count) {
    Histogram histogram = Histogram.createEmpty();
    histogram.addValues(latencyMs, count);
    return new Entry.Latencies(
        new Entry.Category(
            QueryClass.DASHBOARD, /* isLargeAdvertiser= */ false, isHealthy, outcome),
        histogram);
  }
}
