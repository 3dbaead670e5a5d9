package com.caravel.adrollup.testing.history.check;

import com.caravel.adrollup.testing.history.record.Ranking;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Checks the selection and order of a top-N report's rows. Other checkers verify their sums. */
final class RankingChecker {
  private final Answer answer;
  private final Ranking ranking;
  private final Findings findings;
  private final List<Map.Entry<String, Sums>> actual;
  private final Comparator<Map.Entry<String, Sums>> order;

  RankingChecker(Answer answer, Ranking ranking, Findings findings) {
    this.answer = answer;
    this.ranking = ranking;
    this.findings = findings;
    this.actual = List.copyOf(answer.rows().entrySet());
    boolean startsWithInteger = answer.read().query().grouping().startsWithInteger();
    // A null ratio is NaN, which sorts last with either sign.
    order =
        Comparator.<Map.Entry<String, Sums>>comparingDouble(
                row -> (ranking.descending() ? -1 : 1) * computeMetric(row.getValue()))
            .thenComparingInt(row -> startsWithInteger ? (row.getKey() + ' ').indexOf(' ') : 0)
            .thenComparing(Map.Entry::getKey);
  }

  /** Checks the answer against knownRows, the groups whose sums the history determines. */
  void checkRanking(Map<String, Sums> knownRows) {

    // Groups after the last row of a full answer cannot matter, and there can be millions.
    Stream<Map.Entry<String, Sums>> omitted =
        knownRows.entrySet().parallelStream()
            .filter(this::ranksBeforeEnd)
            .filter(row -> !answer.rows().containsKey(row.getKey()));
    List<Map.Entry<String, Sums>> expected =
        Stream.concat(omitted, actual.stream())
            .filter(row -> row.getValue().impressions() >= ranking.minImpressions())
            .sorted(order)
            .limit(ranking.limit())
            .toList();
    int index = Arrays.mismatch(actual.toArray(), expected.toArray());
    if (index >= 0) {
      findings.addViolation(
          Findings.Violation.WRONG_RANKING,
          "%s with %s, row %d: %s, expected %s"
              .formatted(
                  answer.describeRead(),
                  ranking,
                  index,
                  actual.stream().skip(index).findFirst(),
                  expected.stream().skip(index).findFirst()));
    }
    findings.addCount(
        "top-N reports checked " + (answer.read().isolated() ? "at the end" : "during the load"),
        1);
  }

  /** Returns whether the answer has room for row, or a last row that ranks after it. */
  boolean ranksBeforeEnd(Map.Entry<String, Sums> row) {
    return actual.size() < ranking.limit() || order.compare(row, actual.getLast()) < 0;
  }

  private double computeMetric(Sums sums) {
    return switch (ranking.metric()) {
      case IMPRESSIONS -> (double) sums.impressions();
      case CLICKS -> (double) sums.clicks();
      case CONVERSIONS -> (double) sums.conversions();
      case COST_MICROS -> (double) sums.cost();
      case EVENTS -> (double) sums.getEventCount();
      case CTR -> computeRatio(sums.clicks(), sums.impressions());
      case CPC_MICROS -> computeRatio(sums.cost(), sums.clicks());
      case CPM_MICROS -> 1000 * computeRatio(sums.cost(), sums.impressions());
      case CONVERSION_RATE -> computeRatio(sums.conversions(), sums.clicks());
      case ROAS -> sums.cost() == 0 ? Double.NaN : sums.getApproximateRevenue() / sums.cost();
    };
  }

  private static double computeRatio(long dividend, long divisor) {
    return divisor == 0 ? Double.NaN : (double) dividend / divisor;
  }
}
