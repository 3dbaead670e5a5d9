package com.caravel.adrollup.benchmarks.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.schema.Schema;
import com.caravel.adrollup.workload.DeliveryPlan;
import com.caravel.adrollup.workload.EventGenerator;
import com.caravel.adrollup.workload.QueryClass;
import com.caravel.adrollup.workload.QueryGenerator;
import com.caravel.adrollup.workload.reference.ReferenceEvaluator;
import com.caravel.adrollup.workload.reference.RowComparison;
import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

class PeerAnswersTest {
  // The range includes the ends of DST in Europe and North America.
  private static final long START_MS = Instant.parse("2026-10-02T00:00:00Z").toEpochMilli();
  private static final long END_MS = Instant.parse("2026-11-06T00:00:00Z").toEpochMilli();
  private static final EventGenerator HISTORY = new EventGenerator(7, 5_000, START_MS, END_MS);

  @TempDir Path directory;

  @Test
  void duckDbMatchesReference() throws Exception {
    assertMatchesReference(new DuckDbSystem(directory));
  }

  @Test
  @EnabledIfSystemProperty(named = "chdb.library", matches = ".+")
  void clickHouseMatchesReference() throws Exception {
    assertMatchesReference(
        new ClickHouseSystem(
            directory, Path.of(System.getProperty("chdb.library")), Schema.BUILT_IN));
  }

  private static void assertMatchesReference(MeasuredSystem system) throws Exception {
    try (system) {
      system.loadHistory(new DeliveryPlan(HISTORY, 5_000), 0, 1);
      system.waitUntilCompacted();
      system.optimizeHistory();
      assertThat(system.getStorageSize().rawBytes()).isPositive();
      QueryGenerator queries = new QueryGenerator(HISTORY.getCatalog(), START_MS, END_MS);
      List<Event> events = HISTORY.getEvents(0, HISTORY.getEventCount());
      for (int index = 0; index < 60; index++) {
        JsonNode request =
            queries
                .getQuery(index, index % 3 == 0 ? QueryClass.DASHBOARD : QueryClass.AD_HOC)
                .request();
        JsonNode expectedRows = ReferenceEvaluator.evaluateQuery(request, events).getRows();
        JsonNode rows = system.parseRows(request, system.executeQuery(request));
        assertThat(RowComparison.findDifference(expectedRows, rows)).as("%s", request).isEmpty();
      }
    }
  }
}
