package com.caravel.adrollup.testing.history.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.testing.history.record.Grouping;
import com.caravel.adrollup.testing.history.record.HistoryEntry;
import com.caravel.adrollup.testing.history.record.Query;
import com.caravel.adrollup.testing.history.record.Ranking;
import com.caravel.adrollup.testing.history.record.Response;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RankingCheckerTest {
  /** In the order that the API promises for ties, which differs from that of the text. */
  private static final List<String> KEYS =
      List.of("9 2026-01-01T00:00:00Z", "9 2026-01-01T01:00:00Z", "10 2026-01-01T00:00:00Z");

  private static final Sums SUMS = new Sums(1, 0, 0, 0, 5, 0, 0, 0);

  @ParameterizedTest
  @CsvSource({"0, 1, true", "1, 0, false", "2, 0, false", "0, 2, false", "1, 2, false"})
  void acceptsOnlyTiesInTheOrderOfTheirKeys(int firstIndex, int secondIndex, boolean valid) {
    Ranking ranking = new Ranking(Ranking.Metric.COST_MICROS, true, 2, 0);
    Query query = Query.selectRanked(Grouping.ADVERTISER_HOUR, ranking, null);
    var read = new HistoryEntry.Read(0, "central-1", true, query, new Response(0, 200, null, "{}"));
    Map<String, Sums> rows = new LinkedHashMap<>();
    rows.put(KEYS.get(firstIndex), SUMS);
    rows.put(KEYS.get(secondIndex), SUMS);
    Answer answer = new Answer(read, rows, 2, Json.MAPPER.createObjectNode(), Map.of(), 1);
    Findings findings = new Findings();

    new RankingChecker(answer, ranking, findings)
        .checkRanking(KEYS.stream().collect(Collectors.toMap(key -> key, _ -> SUMS)));

    assertThat(findings.getViolations().isEmpty()).isEqualTo(valid);
  }
}
